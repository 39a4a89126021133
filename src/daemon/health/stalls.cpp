#include "daemon/health/stalls.hpp"

namespace holdfast::daemon {

std::vector<Stall> Stalls::update(const Waits& waits, Millis time) {
  std::vector<Stall> changes;
  if (waits.heard_at != 0 && !std::exchange(is_heard_, true)) {
    counts_from_.fill(std::max(waits.heard_at, time - kShortestMs));
  }
  follow(EventKind::frozen, waits.heard_at, time, changes);
  if (!changes.empty() && changes[0].is_over) counts_from_.fill(changes[0].until);
  const Millis seen_at = waits.heard_at != 0 ? waits.heard_at : time;
  follow(EventKind::slow_sync, waits.sync_since, seen_at, changes);
  follow(EventKind::slow_handling, waits.unhandled_since, seen_at, changes);
  follow(EventKind::no_commits, waits.uncommitted_since, time, changes);
  follow(EventKind::held_back, waits.held_back_since, seen_at, changes);
  follow(EventKind::set_aside, waits.suspects_since, seen_at, changes);
  return changes;
}

void Stalls::follow(EventKind kind, Millis since, Millis seen_at, std::vector<Stall>& changes) {
  std::optional<Stall>& stall = open_.at(static_cast<u8>(kind));
  Millis& counts_from = counts_from_.at(static_cast<u8>(kind));
  const Millis began = since == 0 ? seen_at : std::max(since, counts_from);
  const bool is_long = seen_at - began >= kShortestMs;
  // A backlog of messages is one stall for as long as its oldest is late. Each sync is its own.
  const bool is_queue = kind == EventKind::slow_handling || kind == EventKind::held_back;
  const bool is_another = stall && !is_queue && began > stall->began;
  if (stall && (!is_long || is_another)) {
    counts_from = std::max(stall->until, is_another ? began : seen_at);
    changes.push_back({kind, stall->began, counts_from, true});
    stall.reset();
  } else if (stall) {
    stall->until = std::max(stall->until, seen_at);
  } else if (is_long) {
    changes.push_back(stall.emplace(Stall{kind, began, seen_at}));
  } else if (kind == EventKind::slow_handling) {
    counts_from = std::max(counts_from, began);  // An owner can take its next input for too old.
  }
}

std::vector<Stall> Stalls::open() const {
  std::vector<Stall> found;
  for (const auto& each : open_) {
    if (each) found.push_back(*each);
  }
  return found;
}

}  // namespace holdfast::daemon
