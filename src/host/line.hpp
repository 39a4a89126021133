#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <system_error>
#include <utility>

#include "client/release.hpp"
#include "client/stream_core.hpp"
#include "host/exchange.hpp"
#include "order/arrivals.hpp"
#include "order/peer_backlog.hpp"
#include "ports/wire.hpp"

namespace holdfast::host {

// One session's StreamCore on a polled socket. The store saves its buffers in place.
class Line final : public ports::Line, public Watcher, private client::StreamCore::Observer {
 public:
  static constexpr std::uint32_t kLeastAllowance = std::uint32_t{64} << 10;

  // It is in exchange.lines until it is forgotten or destroyed.
  Line(Exchange& exchange, store::SavedSession& saved, const Ticket& ticket);
  Line(const Line&) = delete;
  Line& operator=(const Line&) = delete;
  ~Line() override;

  // line.cpp: its life, and its place in a batch.

  [[nodiscard]] std::uint64_t id() const { return saved_.id; }
  [[nodiscard]] const store::SavedSession& saved() const { return saved_; }
  [[nodiscard]] const Ticket& ticket() const { return core_.ticket(); }
  [[nodiscard]] Address peer() const { return {saved_.origin.peer_ip, saved_.origin.peer_port}; }
  [[nodiscard]] Address local() const { return ticket().local(); }
  [[nodiscard]] std::optional<ClientCertificate> client_certificate() const {
    return core_.client_certificate();
  }
  [[nodiscard]] Phase phase() const override;
  [[nodiscard]] bool has_ended() const { return core_.is(Core::Phase::ended); }
  [[nodiscard]] std::error_code error() const override { return core_.error(); }
  [[nodiscard]] bool was_admitted() const override { return core_.admitted(); }
  [[nodiscard]] bool is_established() const override { return is_established_; }
  [[nodiscard]] bool is_upstream() const override { return is_upstream_; }
  [[nodiscard]] bool is_protected() const override { return is_protected_; }
  [[nodiscard]] bool encrypts() const override { return core_.encrypts(); }

  // It is negative unless the phase is `open`.
  [[nodiscard]] int socket();

  // For a session that was just accepted or dialled.
  void open(Session session, const Tls* tls);
  [[nodiscard]] ResumeRequest request() const { return core_.request(); }
  void judged(Judged verdict);
  void resumed(const ResumeRequest& request, Resumed result);
  void abort(std::error_code reason, std::optional<ResetCause> cause) override;
  void forget() override;
  // Its time to be established is over.
  void end_handshake();

  void on_events(std::uint32_t events) override;
  // The Wire calls each of these as it takes the line off that list of the agenda.
  void prepare_news();
  void review();
  void stop_putting_off();
  void give_time();

  void save() override;
  void confirm(const Saving& saved, client::Release& release);
  void end_ack_delay(client::Release& release);

  // line_input.cpp: reading, when the input came, and who has to wait for it.

  [[nodiscard]] bool peer_closed() const override;
  [[nodiscard]] Turn turn() const override { return turn_; }
  [[nodiscard]] Time overtaken_before() const override;
  [[nodiscard]] bool readable() const override;
  Time read(std::size_t most) override;
  [[nodiscard]] Time unread_since() const override;
  Unread ask_unread(bool waits) override;
  [[nodiscard]] Time backlog_until() const override;
  [[nodiscard]] std::string_view input() const override { return core_.stored_input(); }
  [[nodiscard]] Offer offer() const override;
  [[nodiscard]] bool input_ended() const override { return core_.input_ended(); }
  [[nodiscard]] bool is_bloated() const override { return core_.is_bloated(); }
  [[nodiscard]] std::uint64_t consumed() const override { return core_.now().consumed; }
  void consume(std::size_t size) override;
  void refuse_input() override;
  void set_standing(const Standing& standing) override;
  void owe_records(Time arrived) override;

  // For Lookups. The second takes the line off its list, and is true if it still needs an answer.
  [[nodiscard]] bool awaits_lookup() const { return (listed_ & kLookup) != 0; }
  bool join_lookup() { return delist(kLookup) && readable(); }

  // When its last input came, if the filter knows and that was before its resume. Otherwise kNever.
  Time silent_since_before_resume(const WaitingInput::Status& status);
  [[nodiscard]] WaitingInput::Debt debt() const;
  void declare_debt();
  void watch_for_splice();
  [[nodiscard]] WaitingInput::Name name() const { return WaitingInput::Name::of(ticket()); }
  void grant_turn();
  // Its wait for its turn ends unfinished.
  void go_ahead();
  // For the workers that have the earlier input.
  void tell_of_overtaking();

  // line_output.cpp: writing, and trimming what is acknowledged.

  [[nodiscard]] bool output_ended() const override { return core_.output_ended(); }
  [[nodiscard]] std::size_t room() const override;
  // Waiting for half keeps a slow reader from costing a callback for each few bytes.
  [[nodiscard]] bool has_room_again() const override { return core_.unwritten() <= allowance_ / 2; }
  [[nodiscard]] std::uint64_t output_in_budget() const override;
  [[nodiscard]] std::uint64_t unacknowledged() const override;
  void send(std::string_view bytes) override;
  void end_output() override { core_.end_output(); }
  void set_keeper(Keeper& keeper) override { keeper_ = &keeper; }
  std::uint64_t output_end() override;
  void trim() override;

  [[nodiscard]] std::uint64_t writable() const { return core_.writable(); }
  // Writes what is durable, and closes the socket if that was the last.
  void flush();

  // line_early.cpp: for EarlyReplies.

  enum class EarlyStage : std::uint8_t { quiet, listed, over };
  EarlyStage early_stage = EarlyStage::quiet;

  [[nodiscard]] client::StreamCore& core() { return core_; }
  [[nodiscard]] bool is_early() const { return core_.early() != nullptr; }
  [[nodiscard]] bool may_be_early() const;
  [[nodiscard]] bool is_put_off() const { return (listed_ & kPutOff) != 0; }
  // It has durable output, or a FIN, that it was not loaded with.
  [[nodiscard]] bool has_new_output() const;
  void began_early();
  void peeked();
  void end_early();

 private:
  using Core = client::StreamCore;

  // The agenda's lists that have the line, as bits.
  enum Listed : std::uint8_t {
    kNews = 1,
    kReviews = 2,
    kDebts = 4,
    kPutOff = 8,
    kOutOfTime = 16,
    kLookup = 32,
    kAcks = 64
  };
  // What is known of a FIN that the socket has not delivered.
  enum class Fin : std::uint8_t {
    none,
    awaited,          // The filter may be hiding one from an outage, and the input waits to see.
    awaited_to_drop,  // The same, and the input is dropped if there is one.
    seen,
    dropped_input,
  };

  enum class FirstRead : std::uint8_t { over, due, late };  // After its turn has come.

  [[nodiscard]] bool is_served() const { return phase() == Phase::open || is_early(); }
  // Its peer has waited through the outage, and a batch has had all that it has asked.
  [[nodiscard]] bool has_stored_request() const {
    return peer_waited_ && consumed() <= saved_input_end_;
  }

  // line.cpp
  void unlist();
  bool enlist(Listed list);
  bool delist(Listed list) { return (std::exchange(listed_, listed_ & ~list) & list) != 0; }
  void tell_engine();
  void watch_socket();
  void end_if_closed_in_vain();
  void on_closing(int fd) override;
  void on_closed() override;
  bool read_records(std::span<char> buffer);
  void put_hello_off();
  void save_tls();
  void take_header();
  void log_missing_header();
  void log_tls_failure();

  // line_input.cpp
  [[nodiscard]] bool will_be_read() const {
    return core_.readable() && has_turn() && standing_.reads;
  }
  [[nodiscard]] bool awaits_hello() const { return encrypts() && saved_.output.end() == 0; }
  // A header says whose turn to wait for, and no request can come before our answer to a hello.
  [[nodiscard]] bool needs_turn() const { return !core_.awaits_header() && !awaits_hello(); }
  [[nodiscard]] bool has_turn() const { return turn_ >= Turn::ahead || !needs_turn(); }
  WaitingInput::Status ask_filter();
  void expect_lookup();
  Time date_read(std::uint64_t from, bool was_expected);
  void date_by_filter(std::uint64_t from, const WaitingInput::Status& status, Time seen_at);
  void await_fin(bool drops_abandoned);
  void note_fin();
  void review_wait_for_fin();
  void list_debt();
  void declare(const WaitingInput::Debt& owed);
  void ask_for_turn();
  void line_up();
  // Returns when the input of the last read was first sent, if its peer has had to repeat it.
  Time date_late_input(const WaitingInput::Status& status);
  // Null unless it is an unprotected upstream.
  order::PeerBacklog* estimate();
  // When the latest connection opened that has gone ahead, unless it is this one.
  [[nodiscard]] Time overtaking() const;

  // line_output.cpp
  std::uint64_t may_drop(std::uint64_t offset) override;
  std::uint64_t ask_acknowledged() override;
  void on_reply_due() override { write(); }
  void write();
  void plan_review();

  Exchange& exchange_;
  store::SavedSession& saved_;
  Core core_;
  Keeper* keeper_ = nullptr;
  Standing standing_;

  order::Arrivals arrivals_;
  std::unique_ptr<order::PeerBacklog> estimate_;
  Time estimated_at_ = Clock::now();
  Time opened_at_ = kAtOnce;  // If this process has accepted it, or has asked for its turn.
  std::uint64_t saved_input_end_ = saved_.input.end();  // At the start of the latest batch.
  Time saved_at_ = exchange_.now;
  Time late_until_ = Time::min();  // What had come by then, its peer had kept for too long.
  Time ask_if_late_at_ = kAtOnce;
  Time resumed_at_ = kAtOnce;
  Time awaits_fin_until_;
  Time closed_at_ = kNever;                     // Of an upstream, by the application.
  Time records_since_ = kNever;                 // See Debts::add().
  std::optional<WaitingInput::Debt> declared_;  // By this process.

  // How far the application may run ahead of the socket. It grows while the socket keeps up.
  std::uint32_t allowance_ = kLeastAllowance;
  std::uint64_t loaded_output_end_;  // Until it has a socket.

  std::uint8_t listed_ = 0;
  Turn turn_ = Turn::granted;
  Fin fin_ = Fin::none;
  FirstRead first_read_ = FirstRead::over;
  const bool is_upstream_;
  const bool is_protected_;
  bool is_established_;  // Not if the read that finished the handshake also ended the session.
  bool input_is_over_ = false;  // As in the standing, but durably.
  // What judging has found.
  bool peer_waited_ = false;
  bool filter_has_input_ = false;
  bool hello_waits_ = false;  // It has been put off, and has yet to be read.
  bool was_polled_ = false;   // Before that, an empty socket shows nothing.
};

}  // namespace holdfast::host
