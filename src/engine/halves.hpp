#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "engine/event.hpp"
#include "engine/isolation.hpp"

namespace holdfast::engine {

// Lets suspects out a group at a time, beside the events that are not suspected. A death then
// narrows the suspicion to that group. The next group waits until this one's commits are durable,
// or its own death would undo them.
class Halves {
 public:
  // `company` is as in BlameTrace. Only suspects with the same one share a group.
  [[nodiscard]] bool has_place(unsigned company) const {
    return !is_on() || (company == company_ && places_ > 0);
  }
  [[nodiscard]] bool is_on() const { return ends_ != kNever; }
  [[nodiscard]] Time ends() const { return ends_; }

  void begin(unsigned company, std::size_t places, unsigned deaths, Time now) {
    company_ = company;
    places_ = places;
    ends_ = now + Isolation::patience(deaths);
  }
  void join(const Claim& suspect) {
    --places_;
    out_.insert(suspect.note);
  }
  void wait(unsigned company, const EventId& suspect) { waiting_.emplace(company, suspect); }

  void come_back(const Claim& claim, bool commits) {
    if (out_.empty() || out_.erase(claim.note) == 0) return;
    has_unsaved_ |= commits;
    end_if_done(claim.given_at);
  }
  void batch_has_started() { is_syncing_ = std::exchange(has_unsaved_, false); }
  // The loop needs one more turn, to wake the threads.
  void batch_is_durable(Time now) {
    if (std::exchange(is_syncing_, false)) end_if_done(now + Duration(1));
  }

  // Gives those that have waited. The narrowest suspicion comes first, as it is the nearest to a
  // verdict.
  std::vector<EventId> end() {
    std::vector<EventId> waited;
    waited.reserve(waiting_.size());
    for (const auto& [company, suspect] : waiting_) waited.push_back(suspect);
    *this = {};
    return waited;
  }

 private:
  void end_if_done(Time at) {
    if (out_.empty() && !has_unsaved_ && !is_syncing_) ends_ = std::min(ends_, at);
  }

  unsigned company_ = 0;
  std::size_t places_ = 0;
  Time ends_ = kNever;
  bool has_unsaved_ = false;
  bool is_syncing_ = false;
  std::unordered_set<std::uint32_t> out_;  // Their notes.
  std::multimap<unsigned, EventId> waiting_;
};

}  // namespace holdfast::engine
