#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <system_error>

#include "client/release.hpp"
#include "client/stream_core.hpp"
#include "holdfast/connection.hpp"
#include "holdfast/owner.hpp"
#include "order/arrivals.hpp"
#include "order/peer_backlog.hpp"
#include "server/context.hpp"
#include "server/moment.hpp"
#include "store/saved_session.hpp"

namespace holdfast::server {

// What to present to the shim for a stored session. Throws Errc::damaged_ticket.
ResumeRequest resume_request(const store::SavedSession& saved);
// Resets a stored session that has no socket. If the shim cannot be told, its hold time does that.
void abandon(Owner& owner, const store::SavedSession& saved);

// Empty unless the session is inside TLS.
tls::SavedChannel tls_state_of(const store::SavedSession& saved);

// The handler's callbacks around one session's StreamCore, whose buffers the store saves in place.
// The handler can use a link as soon as its store has been judged, with or without a socket.
class Link final : public Connection, public Watcher, private client::StreamCore::Observer {
 public:
  using Phase = client::StreamCore::Phase;

  // Whoever keeps a section of its own in the session, and the link after its end.
  class Keeper {
   public:
    // The peer has the output below `offset`. Returns how much of that may be dropped.
    virtual std::uint64_t acknowledged(std::uint64_t offset) = 0;

   protected:
    ~Keeper() = default;
  };

  // Both add the link to context.links. load() takes `saved`, or throws Errc::damaged_ticket.
  static Link& open(Context& context, Session session, std::uint16_t upstream_place = 0);
  static Link& load(Context& context, store::SavedSession& saved);
  Link(Context& context, store::SavedSession saved, const Ticket& ticket);

  // link.cpp: life, turns and output.
  [[nodiscard]] const client::StreamCore& core() const { return core_; }
  [[nodiscard]] const store::SavedSession& saved() const { return saved_; }
  void judged(Judged verdict);
  // Calls on_resume, once the store has been judged.
  void announce();
  void resumed(const ResumeRequest& request, Resumed result);
  // Resets the session now. The handler hears of it on the link's next turn.
  void end(std::error_code reason, std::optional<ResetCause> cause = {});
  // The same, for the exception that had it set aside.
  void end_for_exception();
  // The same, to free its memory. Its input then no longer waits for the reader of records.
  void end_for_memory();
  [[nodiscard]] bool last_input_waits_for_records() const;
  [[nodiscard]] std::uint64_t output_in_budget() const;
  // Destroys the link without a word to the handler. Input that was waiting for it is kept
  // as a row.
  void discard();
  [[nodiscard]] bool ending() const { return aborting_ || core_.is(Phase::ended); }
  [[nodiscard]] bool is_set_aside() const { return standing_ == Standing::set_aside; }
  [[nodiscard]] bool has_event_set_aside() const { return is_set_aside() || step_is_set_aside_; }
  [[nodiscard]] bool usable() const {
    return core_.admitted() && !ending() && !core_.handshaking();
  }

  void on_events(std::uint32_t events) override;
  void wake();
  void backlog_changed();
  // May destroy the link.
  void take_quick_turn();
  void take_bulk_turn();

  void synced(const store::Durable& durable, client::Release& release);
  void flush();
  void trim_when_due();
  void trim();

  // Returns the keeper's section. From now on on_close may be repeated, and may come ahead of
  // the last input, and the keeper must discard() the link.
  std::string& keep(Keeper& keeper);
  [[nodiscard]] bool can_offer() const { return unoffered_ && !blocked(); }
  // Of an ended link that can offer no more: input that the handler is owed, and never got.
  [[nodiscard]] bool has_stranded_input() const;
  // Another section of the keeper's, which is removed if it is empty.
  void set_section(std::uint32_t tag, std::string_view bytes);
  // Even a session that has ended is saved again.
  void kept_section_changed();

  // link_unjudged.cpp: of a session that is still as it was loaded.
  void note_stale_store();
  [[nodiscard]] bool may_repeat() const override { return saved_.has(kMayRepeat); }
  // With no new version, so also for a session that has ended.
  void save_flag(std::uint32_t flag);

  // link_tls.cpp: brings the saved session up to date, ahead of a batch.
  void seal();
  // The TCP offset that all which was sent reaches.
  std::uint64_t output_end() { return core_.seal(); }

  // link_timer.cpp
  void set_timer(std::chrono::milliseconds delay) override;
  void cancel_timer() override;
  // False if it stays first in the agenda, because input holds it and all later timers back.
  bool timer_expired();
  [[nodiscard]] Clock::time_point timer_passes_at() const;

  // link_order.cpp
  [[nodiscard]] std::chrono::milliseconds input_age() const override;
  [[nodiscard]] bool peer_closed() const override;
  // Of the message that is being offered, or else of the input's first byte.
  [[nodiscard]] Clock::time_point arrival() const;
  WaitingInput::Status ask_filter();
  // It has just been resumed, and its peer was waiting.
  [[nodiscard]] bool reads_backlog() const {
    return had_backlog_ && context_.now - resumed_at_ < order::kCatchUp;
  }
  // The keeper has consumed messages that it has yet to handle, of which the first came at
  // `oldest`.
  void note_steps(Clock::time_point oldest, bool set_aside);
  void note_steps_paused(bool paused);
  void note_absence(Clock::time_point began);
  // Brings the horizon up to date, and lists a change of the debt.
  void review_input();
  [[nodiscard]] WaitingInput::Debt debt() const;
  void declare_debt();
  void grant_turn();

  // link_connection.cpp: what a callback can do, and the undoing of it.
  [[nodiscard]] std::uint64_t id() const override { return saved_.id; }
  [[nodiscard]] Address peer() const override;
  [[nodiscard]] std::optional<ClientCertificate> client_certificate() const override;
  [[nodiscard]] bool outbound() const override { return outbound_; }
  [[nodiscard]] Server& server() const override { return context_.server; }
  [[nodiscard]] std::string_view input() const override {
    return is_current() ? core_.stored_input() : std::string_view();
  }
  void pause_input(bool paused) override;
  void send(std::string_view bytes) override;
  [[nodiscard]] bool can_send() const override { return usable() && !core_.output_ended(); }
  [[nodiscard]] std::size_t room() const override;
  [[nodiscard]] std::string_view state() const override { return saved_.state.view(); }
  void set_state(std::string_view state) override;
  void append_record(std::string_view bytes) override;
  void end_output() override;
  void close() override;
  void abort() override;
  void keep_changes();
  void undo_changes(const Before& before, std::string_view state);

 private:
  static constexpr std::uint32_t kLeastAllowance = std::uint32_t{64} << 10;

  enum class Standing : std::uint8_t {
    opened,     // By this process.
    inherited,  // From a predecessor.
    set_aside,  // The handler threw, or aborted it. Only on_close is still called.
  };
  enum class Timer : std::uint8_t {
    off,  // Or stored, and waiting for a socket.
    running,
    due,
  };
  // For its first input, among the connections of its peer's address.
  enum class Turn : std::uint8_t { unasked, waiting, granted };
  // The agenda's lists that have the link, as bits.
  enum Listed : std::uint8_t { kQuick = 1, kBulk = 2, kTrims = 4, kUnsealed = 8, kDebts = 16 };

  // link.cpp
  static Link& add(Context& context, store::SavedSession saved, const Ticket& ticket);
  // Runs `body` as this session's callback, and undoes it if it throws.
  template <typename Body>
  void call(Event event, Body body);
  [[nodiscard]] bool gets_callbacks() const { return usable() && standing_ != Standing::set_aside; }
  // The store was not refused for this session, so it may be shown and changed.
  [[nodiscard]] bool is_current() const { return core_.admitted() || announced_; }
  void greet();
  void deliver_close();
  void keep_input_as_row();
  void passed(Event event);
  void handler_threw(Event event, std::string_view what);
  void reset_if_poisonous();
  void watch_socket();
  void on_closing(int fd) override;
  void on_closed() override;
  std::uint64_t may_drop(std::uint64_t offset) override;
  void on_reply_due() override { write(); }
  bool enlist(Listed list);
  void queue_for_bulk();
  bool put_off();
  void take_turn(std::size_t quantum);
  [[nodiscard]] bool can_drain() const;
  void drain();
  void write();

  // link_input.cpp
  [[nodiscard]] bool owes_last_input() const;
  [[nodiscard]] bool blocked() const;
  [[nodiscard]] bool waits_for_records() const;
  [[nodiscard]] bool is_left_unread() const {
    return unread_ && !core_.handshaking() && !saved_.has(store::kDiscardsInput);
  }
  [[nodiscard]] bool wants_window_closed() const;
  [[nodiscard]] bool can_read() const;
  void read(std::size_t quantum);
  void offer(std::size_t quantum);
  std::size_t offer_bytes(std::string_view bytes);
  std::size_t offer_message(std::string_view bytes);
  void deliver_end();

  // link_unjudged.cpp
  void settle_notes();

  // link_tls.cpp
  [[nodiscard]] const Tls* tls_to_begin() const;
  void log_tls_failure();

  // link_order.cpp
  [[nodiscard]] WaitingInput::Name name() const { return WaitingInput::Name::of(core_.ticket()); }
  [[nodiscard]] bool input_is_set_aside() const;
  void date_read(std::uint64_t from);
  [[nodiscard]] bool awaits_fin() const { return awaits_fin_until_ != kAtOnce; }
  void review_wait_for_fin();
  void load_arrival(bool unanswered);
  void save_arrival();
  void declare(const WaitingInput::Debt& owed);
  void ask_for_turn();

  // link_timer.cpp
  void start_timer();
  void run_timer(const order::Deadline& deadline);
  void save_timer(const order::Deadline& deadline);
  void timer_is_durable();
  void run_timer_until(Timer state, Clock::time_point deadline);
  void fire_timer();

  // link_connection.cpp
  Before* will_change();
  void changed();
  void set_flags(std::uint32_t flags);
  void note_room();

  Context& context_;
  store::SavedSession saved_;
  client::StreamCore core_;
  std::uint32_t durable_flags_;
  std::uint64_t version_batch_ = 0;      // The batch for which saved_.version was drawn.
  std::uint64_t late_record_bytes_ = 0;  // Appended since the backlog was last low.
  std::uint64_t loaded_output_end_ = 0;  // Until it has a socket.
  Keeper* keeper_ = nullptr;
  std::uint32_t undo_hint_ = 0;
  std::uint32_t searched_ = 0;  // How much of the input the framing has found no message in.
  // How far the handler may run ahead of the socket. It grows while the socket keeps up.
  std::uint32_t allowance_ = kLeastAllowance;
  order::Deadline deadline_;
  Clock::time_point timer_deadline_ = kNever;  // In the agenda. It is later if it was postponed.
  std::uint64_t timer_batch_ = 0;              // The batch that has the timer's setting.

  order::InputHorizon::Source waiting_{context_.horizon, core_.ticket().outbound()};
  order::Arrivals arrivals_;
  std::unique_ptr<order::PeerBacklog> peer_backlog_;  // Of an upstream.
  Clock::time_point saved_arrival_ = kNever;
  Clock::time_point resumed_at_ = kAtOnce;
  Clock::time_point awaits_fin_until_ = kAtOnce;
  Clock::time_point oldest_step_ = kNever;
  Clock::time_point records_since_ = kNever;    // See Debts::add().
  std::optional<WaitingInput::Debt> declared_;  // By this process.
  std::uint32_t offered_size_ = 0;              // Of the message that on_message has.
  Turn turn_ = Turn::granted;
  bool expects_input_ = false;  // The filter has some, for when there is a socket.
  bool was_polled_ = false;
  bool step_is_set_aside_ = false;
  bool steps_are_paused_ = false;
  bool drops_if_closed_ = false;
  bool peer_closed_ = false;

  Standing standing_ = Standing::opened;
  Timer timer_ = Timer::off;
  std::uint8_t listed_ = 0;
  std::uint8_t passed_ = 0;  // The callbacks that have returned for it, as bits.
  const bool outbound_;
  // It came while the backlog of records was full. What is acknowledged is owed, and terminals that
  // give up and dial again would add to that without end.
  bool unread_ = false;
  bool had_backlog_ = false;
  bool in_framing_ = false;  // The framing's function is running, or has thrown.
  bool announced_ = false;   // By on_open or on_resume, even if it had ended and so has no record.
  bool aborting_ = false;    // The running callback has called abort().
  bool answered_ = false;    // Output has been made since the socket was attached.
  bool unoffered_ = false;   // The handler may want some of the input.
  bool offering_late_ = false;  // The running callback has input of a session that has ended.
  bool paused_ = false;
  bool frees_memory_ = false;
  bool threw_while_input_waited_ = false;
};

template <typename Body>
void Link::call(Event event, Body body) {
  const auto failure =
      context_.undo.attempt(this, [&] { context_.guard.watch(id(), event, body); });
  if (failure) {
    handler_threw(event, *failure);
  } else if (event != Event::input) {  // Returning zero from on_input shows nothing.
    passed(event);
  }
}

}  // namespace holdfast::server
