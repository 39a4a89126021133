// Whether a service's workers are still coming back, one by one. A connection stays with the worker
// that first takes it, so the first to listen must not be given all that have waited.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <unordered_map>
#include <unordered_set>

#include "daemon/sys/common.hpp"
#include "filter/tables.hpp"

namespace holdfast::daemon {

class Muster {
 public:
  // The service may come back with fewer workers, and nothing says so.
  static constexpr Millis kPatienceMs = 500;

  // Call it whenever the number of workers that listen may have changed, and at ends_at().
  void note(std::size_t listening, Millis time) {
    if (listening > listening_ && !is_under_way()) ends_at_ = time + kPatienceMs;
    listening_ = listening;
    if (listening >= expected_ || (listening > 0 && time >= ends_at_)) expected_ = listening;
    if (listening == expected_ || listening == 0) ends_at_ = protocol::kNever;
    if (is_under_way()) return;
    dealt_.clear();
    counts_.clear();
  }

  [[nodiscard]] bool is_under_way() const { return ends_at_ != protocol::kNever; }
  [[nodiscard]] bool is_complete() const { return listening_ > 0 && !is_under_way(); }
  [[nodiscard]] Millis ends_at() const { return ends_at_; }

  // How many more connections that owner may have for now, when so many are still to be dealt.
  [[nodiscard]] std::size_t room_of(u64 owner, std::size_t undealt) const {
    // So few unbalance nobody, and are not worth a delay.
    constexpr std::size_t kLeastShare = 128;
    if (!is_under_way()) return SIZE_MAX;
    const std::size_t all = dealt_.size() + undealt;
    const std::size_t share = std::max(kLeastShare, (all + expected_ - 1) / expected_);
    const auto count = counts_.find(owner);
    return share - std::min(share, count != counts_.end() ? count->second : 0);
  }
  void deal(u64 session, u64 owner) {
    if (is_under_way() && dealt_.insert(session).second) ++counts_[owner];
  }
  // A session stays on offer until its worker has come to it.
  [[nodiscard]] bool has_dealt(u64 session) const { return dealt_.contains(session); }

 private:
  std::size_t listening_ = 0;
  std::size_t expected_ = 0;
  Millis ends_at_ = protocol::kNever;
  std::unordered_set<u64> dealt_;
  std::unordered_map<u64, std::size_t> counts_;  // By owner.
};

using Musters = std::array<Muster, filter::kMaxServices>;

}  // namespace holdfast::daemon
