#include "engine/deadlines.hpp"

namespace holdfast::engine {

void Deadlines::load(Subject subject, Time deadline) {
  if (deadline == kNever) return;
  entries_[subject] = {.deadline = deadline};
  running_.emplace(deadline, subject);
}

void Deadlines::set(Subject subject, Time deadline, Time now) {
  cancel(subject);
  if (deadline == kNever) return;
  entries_[subject] = {deadline, now, next_batch_};
  unbatched_.push_back(subject);
}

void Deadlines::cancel(Subject subject) {
  if (const auto old = entries_.extract(subject)) running_.erase({old.mapped().deadline, subject});
}

void Deadlines::batch_has_started() {
  syncing_.swap(unbatched_);
  ++next_batch_;
}

std::vector<std::pair<Time, Subject>> Deadlines::batch_is_durable(Time now) {
  std::vector<std::pair<Time, Subject>> moved;
  for (const Subject& subject : syncing_) {
    const auto found = entries_.find(subject);
    if (found == entries_.end() || found->second.batch != next_batch_ - 1) continue;
    Entry& entry = found->second;
    entry.batch = 0;
    if (now - entry.set_at > order::kAway) {
      entry.deadline += now - entry.set_at;
      moved.emplace_back(entry.deadline, subject);
    }
    running_.emplace(entry.deadline, subject);
  }
  syncing_.clear();
  return moved;
}

Subject Deadlines::take_first() {
  const Subject subject = running_.begin()->second;
  cancel(subject);
  return subject;
}

}  // namespace holdfast::engine
