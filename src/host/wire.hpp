#pragma once

#include <memory>
#include <vector>

#include "client/release.hpp"
#include "host/acceptor.hpp"
#include "host/exchange.hpp"
#include "host/judge.hpp"
#include "host/line.hpp"
#include "host/resumer.hpp"
#include "host/tls_choice.hpp"
#include "host/upstreams.hpp"
#include "ports/wire.hpp"

namespace holdfast::host {

// The engine's way to the kernel and the filter. journal/real-wire.md has the design.
class Wire final : public ports::Wire {
 public:
  struct Syncs {
    Time began = kNever;  // The one in flight.
    // Those that have finished.
    Clock::duration time{};
    std::uint64_t count = 0;
  };

  Wire(const ServerOptions& options, const server::Log& log, Owner& owner, Poller& poller,
       store::Store& store, Resumer::Start start);
  Wire(const Wire&) = delete;
  Wire& operator=(const Wire&) = delete;
  ~Wire() override = default;

  // For the shard, at its start and its end.

  // Has the loaded lines judged. False if any is left without a verdict.
  bool begin();
  // Listens ahead of its time, after the most urgent splices.
  void take_over();
  // Takes the connections that are queued, stops listening, and drops all acknowledged output.
  void wind_down();
  void close_listeners() { acceptor_.close_listeners(); }

  // For the shard, in each turn and in this order.

  // Ahead of Poller::dispatch(). `was_away` says that the turn is much later than it was due.
  void begin_turn(Time now, bool was_away);
  // Gathers the engine's news and new lines.
  void receive();
  // Lets in the new connections for which the engine has handled all earlier input. False if
  // there were none.
  bool grant_turns();
  // Splices a few lines, which blocks.
  void resume();
  [[nodiscard]] Time due() const;
  [[nodiscard]] Time round_ends() const { return exchange_.rounds.ends(); }

  [[nodiscard]] Line* find(std::uint64_t id) const { return exchange_.find(id); }
  [[nodiscard]] const Newcomers& newcomers() const { return exchange_.newcomers; }
  [[nodiscard]] Acceptor& acceptor() { return acceptor_; }
  [[nodiscard]] const Upstreams& upstreams() const { return upstreams_; }
  [[nodiscard]] const Syncs& syncs() const { return syncs_; }
  // The length of all stalls of the process and its disk, or nothing during one.
  [[nodiscard]] std::optional<Clock::duration> stalled_for(Time now) const;
  void set_admission(std::function<bool(const Address&)> admits) {
    exchange_.admits = std::move(admits);
  }
  void make_long_calls_by(Aside aside) { exchange_.aside = std::move(aside); }
  // Every stored session has been presented, and the hold times run again.
  void start_serving();
  [[nodiscard]] bool is_serving() const { return stage_ == Stage::serving; }

  // For the engine.

  std::unique_ptr<ports::Line> load(store::SavedSession& session) override;
  bool let_sleep(const store::SavedSession& session, ports::Waker& waker) override {
    return exchange_.sleepers.add(session, waker);
  }
  void judge_woken(std::span<const std::uint64_t> sessions) override;
  std::unique_ptr<ports::Line> take_new(store::SavedSession& session) override;
  void take_news(std::vector<std::uint64_t>& sessions) override;
  [[nodiscard]] bool found_stale_store() const override { return judge_.found_store_stale(); }
  [[nodiscard]] bool has_presented_all() const override {
    return resumer_.stage() == Resumer::Stage::retrying;
  }
  bool may_have_dropped_input() override;
  void note_hold_up(Time ended) override { WaitingInput(exchange_.owner).note_hold_up(ended); }
  [[nodiscard]] Time doubt_until() const override {
    return WaitingInput(exchange_.owner).doubt_until();
  }
  void batch_starts() override;
  void batch_is_durable() override;
  void release(std::size_t most_room) override;
  void all_is_durable() override { exchange_.debts.declare_now(exchange_); }
  void reader_rests() override { exchange_.debts.reader_rests(exchange_.owner); }

 private:
  enum class Stage : std::uint8_t { recovering, accepting, serving };

  void listen_for_witnesses();
  void start_accepting();
  void process_owner_events();
  void run_reviews();
  void send_delayed_acks();
  [[nodiscard]] Time handshake_due() const;
  void end_slow_handshakes();
  void note_absence(Time began);

  Exchange exchange_;
  TlsChoice tls_{exchange_.options, exchange_.log};
  Judge judge_{exchange_};
  Resumer resumer_;
  Acceptor acceptor_{exchange_};
  Upstreams upstreams_{exchange_};
  Stage stage_ = Stage::recovering;
  std::uint32_t table_ = 0;
  ReadyFlag owner_ready_;
  Clock::duration stalled_for_{};
  Syncs syncs_;

  // Kept between batches for their memory.
  std::vector<Saving> durable_;
  std::vector<Line*> released_;
  client::Release release_;
};

}  // namespace holdfast::host
