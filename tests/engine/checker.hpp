// Judges what the application committed against what the peers sent and got. It shares no logic
// with the engine, and throws Violation.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "engine/event.hpp"
#include "engine/options.hpp"
#include "engine/rows.hpp"
#include "network.hpp"

namespace holdfast::simulated {

// Each transaction puts its own number in this row, which shows how many a crash has spared.
constexpr std::string_view kCommitsRow = "commits";
constexpr std::string_view kCounterRow = "counter";
constexpr std::string_view kPaymentRows = "payment/";
constexpr Duration kPaymentTimeOut = 2s;

struct Commit {
  engine::EventId event;
  std::string text;  // The message, or the key of a due row.
  Time deadline = kNever;
  bool stale = false;
  bool may_overtake = false;
  std::vector<std::pair<std::uint64_t, std::string>> sent;
  std::uint64_t closed = 0;        // A session that it has closed or aborted,
  std::set<std::uint64_t> spared;  // those of its messages that were out,
  std::size_t owed = 0;            // and how many had been acknowledged.
  std::string began_payment;
  std::vector<std::string> appended;
  std::vector<std::string> forwarded;
  bool counted = false;
};

using History = std::vector<Commit>;

class Checker {
 public:
  Checker(const Network& network, const engine::Options& options)
      : network_(network), options_(options) {}

  [[nodiscard]] const History& history() const { return history_; }
  void committed(Commit commit);
  void crashed(const engine::EventId& cause);
  // The process has ended by no fault, so its successor may be mended and gets one try more.
  void may_be_mended() {
    for (const auto& [event, count] : crashes_) early_tries_.insert(event);
  }
  void threw(std::uint64_t session);
  // The process has ended because it takes its release for unfit.
  void gave_up() const;
  void given(const engine::Event& event) const;
  // These two are for steps alone.
  void delivered(const engine::Event& event);
  void listed(std::uint64_t session, const std::vector<std::string>& unacknowledged) const;
  // Of the message that starts at that offset.
  [[nodiscard]] std::uint64_t sequence_at(std::uint64_t session, std::uint64_t offset) const;
  [[nodiscard]] bool has_lost() const { return lost_through_ > 0; }
  void rebooted() {
    crashes_.clear();
    deliveries_.clear();
  }
  void back_end_has(std::string record) { back_end_.insert(std::move(record)); }

  void batch_has_started();
  void batch_is_released();
  // A process has loaded a store, of which that had been committed before.
  void started(const History& before, const engine::Rows& rows, bool loss_was_accepted);

  // Every peer has left, and the engine has nothing more to do.
  void ended(const engine::Rows& rows) const;

 private:
  void check_order(const Commit& commit) const;
  void check_redials(const Connection& peer, std::uint64_t end) const;
  [[nodiscard]] bool is_stalled() const { return batch_started_at_ < machine::now() - 250ms; }
  [[nodiscard]] bool may_be_in_doubt(Time deadline) const;
  [[nodiscard]] bool has_outwaited_a_terminal() const;
  void check_time_out(const Commit& commit) const;
  [[nodiscard]] bool has_overrun_a_close(const Connection& peer, const engine::Rows& rows) const;
  void check_messages(const Connection& peer, const engine::Rows& rows) const;
  [[nodiscard]] std::string committed_for(std::uint64_t session) const;
  void check_output(const Connection& peer) const;
  void check_records() const;
  [[nodiscard]] bool has(std::uint64_t session, engine::Kind kind,
                         std::uint64_t sequence = 0) const;

  const Network& network_;
  const engine::Options& options_;
  History history_;
  std::size_t batched_ = 0;
  std::size_t released_ = 0;
  Time batch_started_at_ = kNever;           // Of the one in flight.
  Time started_at_ = kNever;                 // Of the latest process.
  Time held_up_at_ = Time::min();            // The latest restart, or the end of the latest stall.
  std::set<engine::EventId> ever_released_;  // By any copy of the store.
  std::map<std::string, Time> requests_left_;  // Those of this process, by payment.
  std::set<std::string> back_end_;
  std::map<engine::EventId, int> crashes_;
  std::set<engine::EventId> early_tries_;
  std::map<std::uint64_t, Time> first_crashes_;  // By session.
  std::map<engine::EventId, unsigned> deliveries_;
  std::set<std::uint64_t> throwers_;
  struct {
    std::size_t first_commit = 0;
    std::uint64_t newest_session = 0;   // At its start.
    std::set<std::uint64_t> witnesses;  // Those up to that one which have thrown in it.
  } process_;
  std::set<std::uint64_t> aborted_;
  // An accepted loss may have touched the sessions up to this one.
  std::uint64_t lost_through_ = 0;
};

}  // namespace holdfast::simulated
