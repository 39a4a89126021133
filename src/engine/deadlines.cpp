#include "engine/deadlines.hpp"

#include <algorithm>

namespace holdfast::engine {

void Deadlines::load(Subject subject, Time deadline, Time back_at) {
  if (deadline == kNever) return;
  entries_[subject.id] = {.deadline = {.due = deadline, .back_at = back_at}, .place = deadline};
  running_.emplace(deadline, subject.id);
}

void Deadlines::set(Subject subject, Time deadline, Time now) {
  cancel(subject);
  if (deadline == kNever) return;
  entries_[subject.id] = {{.due = deadline, .set_at = now}, kNever, next_batch_};
  unbatched_.push_back(subject.id);
}

void Deadlines::cancel(Subject subject) {
  if (const auto old = entries_.extract(subject.id)) {
    running_.erase({old.mapped().place, subject.id});
  }
}

bool Deadlines::postpone(Subject subject, Duration by) {
  const auto found = entries_.find(subject.id);
  if (found == entries_.end() || found->second.batch != 0) return false;
  auto& [deadline, place, batch] = found->second;
  running_.erase({place, subject.id});
  running_.emplace(place = deadline.due += by, subject.id);
  return true;
}

void Deadlines::batch_has_started() {
  syncing_.swap(unbatched_);
  ++next_batch_;
}

std::vector<std::pair<Time, std::uint64_t>> Deadlines::batch_is_durable(Time now) {
  std::vector<std::pair<Time, std::uint64_t>> moved;
  for (const std::uint64_t id : syncing_) {
    const auto found = entries_.find(id);
    if (found == entries_.end() || found->second.batch != next_batch_ - 1) continue;
    auto& [deadline, place, batch] = found->second;
    batch = 0;
    if (now - deadline.set_at > order::kAway) {
      deadline = {.due = deadline.due + (now - deadline.set_at), .set_at = now};
      moved.emplace_back(deadline.due, id);
    }
    running_.emplace(place = deadline.due, id);
  }
  syncing_.clear();
  return moved;
}

order::Deadline Deadlines::deadline_of(std::uint64_t id) const {
  order::Deadline deadline = entries_.at(id).deadline;
  deadline.back_at = std::max(deadline.back_at, back_at_);
  return deadline;
}

Time Deadlines::due() const {
  if (running_.empty() || !has_started()) return kNever;
  const auto [place, id] = *running_.begin();
  const order::Deadline deadline = deadline_of(id);
  return horizon_.earliest(deadline) > place ? place
                                             : std::max(place, horizon_.passes_at(deadline));
}

std::optional<std::uint64_t> Deadlines::take_passed(
    Time now, const std::function<bool(std::uint64_t)>& waits) {
  while (due() <= now) {
    const auto [place, id] = running_.extract(running_.begin()).value();
    Time later = horizon_.earliest(deadline_of(id));
    if (later <= place && waits && waits(id)) {
      later = now + std::clamp<Duration>((now - later) / 4, kAskAgain, order::kAway);
    }
    if (later <= place) {
      entries_.erase(id);
      return id;
    }
    running_.emplace(entries_.at(id).place = later, id);
  }
  return std::nullopt;
}

}  // namespace holdfast::engine
