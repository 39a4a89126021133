#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "host/exchange.hpp"

namespace holdfast::host {

// Asks the version records whether loaded sessions are current. That needs no socket and no daemon.
class Judge {
 public:
  struct Findings {
    // The sessions for which these fields of Judged were set.
    std::vector<std::uint64_t> unanswered;
    std::vector<std::uint64_t> waiting;
    std::map<std::string, std::size_t> ended;  // Counts by cause.
  };

  explicit Judge(Exchange& exchange) : exchange_(exchange) {}

  // Skips those that have a verdict. Some may stay loaded. Throws Errc::fenced and no_daemon.
  Findings judge(std::span<const std::uint64_t> ids, bool have_slept);
  // A verdict has shown that another copy of the store got further.
  [[nodiscard]] bool found_store_stale() const { return found_store_stale_; }

  [[nodiscard]] Time due() const { return reset_at_; }
  void step();

 private:
  void judge_some(std::span<const std::uint64_t> ids, bool have_slept, Findings& findings);
  bool keeps_foreign(const Line& line);
  [[nodiscard]] bool hold_has_ended() const;

  Exchange& exchange_;
  Time started_ = exchange_.now;
  bool found_store_stale_ = false;
  std::vector<ResumeRequest> to_reset_;  // Upstreams' sessions from an address that the host lacks.
  Time reset_at_ = kNever;
};

}  // namespace holdfast::host
