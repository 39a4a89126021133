// How the engine chooses the next event.
#include <algorithm>

#include "engine/engine.hpp"
#include "engine/invariant.hpp"
#include "engine/undelivered.hpp"

namespace holdfast::engine {

std::optional<Event> Engine::take(Time now) {
  expire_deadlines(now);
  while (out_.size() < blame_.capacity()) {
    const std::optional<Subject> subject = turns_.first(now);
    if (!subject) break;
    std::optional<Event> event = next_of(*subject);
    if (!event) {
      turns_.drop_first();
      continue;
    }
    const Treatment treatment = blame_.treatment(*event);
    if (treatment == Treatment::give_up) {
      give_up(*event);
    } else if (const Time until = blame_.not_before(event->id); until > now) {
      set_aside(*subject, until);
    } else if (must_wait(treatment == Treatment::run_alone, now)) {
      break;
    } else {
      give(*event, treatment == Treatment::run_alone && out_.empty(), now);
      return event;
    }
  }
  return std::nullopt;
}

void Engine::roll_back(const EventId& event, Time now) {
  using namespace std::chrono_literals;
  const unsigned doublings = std::min(come_back(event).deliveries, 10U);
  take_back(event);
  turns_.pause(event.subject, now + std::min(1ms * (1 << doublings), 1000ms));
}

std::optional<Event> Engine::next_of(Subject subject) {
  if (const Slot* const slot = slot_of(subject)) return slot->next();
  const auto out = out_.lower_bound({subject});
  if (out != out_.end() && out->first.subject == subject) return std::nullopt;
  if (subject.type == Subject::Type::records) {
    const std::span<const Record> records = journal_.records();
    if (records.empty()) return std::nullopt;
    return Event{.id = {subject, Kind::records, records.front().number}, .records = records};
  }
  const Rows::Row* const row =
      subject.type == Subject::Type::row ? rows_.find(subject.id) : nullptr;
  if (row == nullptr) return std::nullopt;
  return Event{.id = {subject, Kind::due},
               .since = row->due,
               .bytes = row->value,
               .key = row->key,
               .stale = row->stale};
}

bool Engine::must_wait(bool alone, Time now) {
  if (out_.empty() || !(alone || alone_)) return false;
  isolation_ends_ = std::min(isolation_ends_, now + kLongestIsolation);
  return now < isolation_ends_;
}

void Engine::set_aside(Subject subject, Time until) {
  turns_.drop_first();
  turns_.pause(subject, until);
  if (Slot* const slot = slot_of(subject)) {
    slot->set_aside(true);
    sessions_.touched(*slot);
  }
}

void Engine::give_up(const Event& event) {
  Slot& slot = *slot_of(event.id.subject);
  const bool is_message = event.id.kind == Kind::message;
  if (is_message) rows_.put(undelivered_key(slot.id(), event.id.sequence), event.bytes);
  // Its note stays, in case a crash undoes this.
  slot.give(event.id);
  slot.finish(event.id);
  if (!(is_message && event.from_upstream)) slot.give_up(rows_);
  event.id.kind == Kind::closed ? sessions_.forget(slot) : sessions_.changed(slot);
}

void Engine::give(Event& event, bool alone, Time now) {
  turns_.drop_first();
  if (alone_) blame_.has_company(*alone_);
  alone_ = alone ? std::optional(event.id) : std::nullopt;
  if (alone && event.id.kind == Kind::records) event.records = event.records.first(1);
  event.deliveries = blame_.give(event.id, alone);
  isolation_ends_ = alone ? now + kLongestIsolation * event.deliveries : kNever;

  Slot* const slot = slot_of(event.id.subject);
  const Out out{event.deliveries, slot != nullptr ? slot->state_changes() : 0};
  invariant(out_.emplace(event.id, out).second, "no event is out twice at a time");
  if (slot == nullptr) return;
  slot->set_aside(false);
  slot->give(event.id);
  sessions_.touched(*slot);
}

Engine::Out Engine::come_back(const EventId& event) {
  const auto entry = out_.extract(event);
  invariant(!entry.empty(), "only an event that is out is committed or rolled back");
  if (alone_ == event) alone_.reset();
  return entry.mapped();
}

void Engine::take_back(const EventId& event) {
  blame_.take_back(event);
  turns_.add(event.subject);
  if (Slot* const slot = slot_of(event.subject)) {
    slot->take_back(event);
    sessions_.touched(*slot);
  }
}

}  // namespace holdfast::engine
