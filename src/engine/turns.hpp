#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "engine/event.hpp"

namespace holdfast::engine {

// The subjects that may have an event, in the order in which they are asked. Each is listed once,
// so a busy session cannot crowd out the others.
class Turns {
 public:
  // This does not shorten a pause.
  void add(Subject subject) {
    if (listed_.insert(subject).second) ready_.push_back(subject);
  }

  // The subject is not asked before that time.
  void pause(Subject subject, Time until) {
    listed_.insert(subject);
    if (until_.emplace(subject, until).second) paused_.emplace(until, subject);
  }

  std::optional<Subject> first(Time now) {
    while (!ready_.empty() && until_.contains(ready_.front())) ready_.pop_front();
    while (!paused_.empty() && paused_.begin()->first <= now) {
      ready_.push_back(paused_.extract(paused_.begin()).value().second);
      until_.erase(ready_.back());
    }
    return ready_.empty() ? std::nullopt : std::optional(ready_.front());
  }

  void drop_first() {
    listed_.erase(ready_.front());
    ready_.pop_front();
  }

  // When first() may next give one.
  [[nodiscard]] Time due() const {
    if (!ready_.empty()) return {};
    return paused_.empty() ? kNever : paused_.begin()->first;
  }

 private:
  std::set<Subject> listed_;
  std::deque<Subject> ready_;
  std::map<Subject, Time> until_;
  std::set<std::pair<Time, Subject>> paused_;
};

}  // namespace holdfast::engine
