#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "server/context.hpp"
#include "server/worker.hpp"
#include "store/recovery.hpp"

namespace holdfast::server {

// Brings a store's sessions back a few at a time, those whose peers are waiting first, so that they
// are served while the rest wait.
class Resumer {
 public:
  // Makes a link for each sound session and judges it as it was loaded. Resets the lost.
  // If the store was `handed_over`, few peers are waiting yet, and none has a backlog.
  Resumer(Context& context, store::Recovered found, Clock::time_point started, bool handed_over,
          const Role& role);
  // Tells the handler of the sessions that have been judged.
  void announce();

  [[nodiscard]] Clock::time_point due() const;
  void step();
  // Those that were waiting at the start have been tried.
  [[nodiscard]] bool waiting_presented() const { return waiting_presented_; }
  // Every ticket has been shown to the shim, though some sessions may still be retried.
  [[nodiscard]] bool all_presented() const { return all_presented_; }

 private:
  static constexpr std::size_t kNone = SIZE_MAX;

  // The sessions for which these fields of Judged were set.
  struct Findings {
    std::vector<std::uint64_t> unanswered;
    std::vector<std::uint64_t> waiting;
  };

  [[nodiscard]] Clock::time_point step_due() const;
  bool keeps_foreign(const Link& link);
  void reset_former_upstreams();
  void distrust_store();
  void doubt_records();
  void reset_lost(const store::Recovered& found);
  void report_lost_rows(const store::Recovered& found, std::size_t lost_rows);
  Findings judge(std::span<const std::uint64_t> ids);
  std::vector<std::uint64_t> waiting_among(std::span<const std::uint64_t> ids);
  void move_up(std::span<const std::uint64_t> ids);
  std::size_t put_speakers_first();
  void put_waiting_first();
  void finish_waiting();
  void end_priority();
  // Gives those that have failed, and keep their place in the round.
  std::vector<std::uint64_t> resume(std::span<const std::uint64_t> ids);
  void retry(std::uint64_t id, const std::string& cause);
  void resume_detached();
  void end_round();

  Context& context_;
  Clock::time_point started_;
  bool handed_over_;
  Siblings siblings_;
  std::vector<std::uint64_t> round_;
  std::vector<std::uint64_t> unannounced_;
  std::vector<ResumeRequest> to_reset_;  // Upstreams' sessions from an address that the host lacks.
  Clock::time_point reset_at_ = kNever;
  bool store_is_stale_;
  bool distrusted_ = false;
  std::size_t next_ = 0;
  std::size_t waiting_end_ = kNone;            // Of the sessions that were waiting at the start.
  Clock::time_point priority_until_ = kNever;  // Of Agenda::first_replies_only.
  Clock::time_point pause_until_ = kAtOnce;    // At the latest, while another worker is behind.
  std::size_t ask_again_at_ = 0;
  std::vector<std::uint64_t> first_;       // Those that judging has found to be wanted first.
  std::map<std::uint64_t, int> failures_;  // By session, in the first round.
  std::size_t asked_up_to_ = 0;
  std::size_t silent_in_a_step_;
  std::vector<std::uint64_t> retries_;
  Clock::time_point round_at_ = kAtOnce;
  Clock::duration retry_delay_{};
  bool waiting_presented_ = false;
  bool all_presented_ = false;
  std::size_t resumed_ = 0;
  std::map<std::string, std::size_t> setbacks_;  // Counts by cause, for the summary.
};

}  // namespace holdfast::server
