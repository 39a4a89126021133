// The engine's turn: the wire, the journal and the deadlines.
#include "engine/engine.hpp"

#include <algorithm>
#include <utility>

namespace holdfast::engine {

Engine::Engine(Options options, ports::Wire& wire, ports::Journal& journal, Start start)
    : options_(std::move(options)),
      journal_(journal),
      blame_(start.notes, start.last_death, start.now),
      rows_(journal, deadlines_, start.loaded),
      sessions_({options_, wire, journal, horizon_, deadlines_, rows_, turns_}, start.loaded) {
  horizon_.note_absence(order::kLongAgo, start.now);
  turns_.add(Subject::records());
}

void Engine::receive(Time now) {
  if (batch_started_ != kNever && journal_.finish_batch()) {
    const Time started = std::exchange(batch_started_, kNever);
    if (now - started > order::kAway) horizon_.note_absence(started, now);
    sessions_.release();
    turns_.add(Subject::records());
    for (const auto& [deadline, subject] : deadlines_.batch_is_durable(now)) {
      if (Slot* const slot = slot_of(subject)) {
        slot->set_timer(deadline);
        sessions_.changed(*slot);
      } else {
        rows_.deadline_has_moved(subject.id, deadline);
      }
    }
  }
  sessions_.receive(now);
  received_ = now;
}

void Engine::save(Time now) {
  if (batch_started_ != kNever || journal_.due() > now) return;
  sessions_.save();
  deadlines_.batch_has_started();
  journal_.start_batch(now);
  batch_started_ = now;
}

Time Engine::due() const {
  const Time turn = isolation_ends_ != kNever && !out_.empty() ? isolation_ends_ : Time();
  return std::min({journal_.due(), sessions_.due(), next_expiry(), std::max(turn, turns_.due())});
}

bool Engine::can_send(std::uint64_t session) const {
  const Slot* const slot = sessions_.find(session);
  return slot != nullptr && slot->can_send();
}

Slot* Engine::slot_of(Subject subject) const {
  return subject.type == Subject::Type::session ? sessions_.find(subject.id) : nullptr;
}

Time Engine::next_expiry() const {
  // In a stall of the disk, peers get no ACK and no reply, so their silence means nothing.
  const bool is_stalled = batch_started_ != kNever && received_ - batch_started_ > order::kAway;
  if (is_stalled || deadlines_.first() == kNever) return kNever;
  return horizon_.passes_at({.due = deadlines_.first()});
}

void Engine::expire_deadlines(Time now) {
  while (next_expiry() <= std::min(now, received_)) {
    const Subject subject = deadlines_.take_first();
    if (Slot* const slot = slot_of(subject)) slot->timer_has_expired();
    turns_.add(subject);
  }
}

}  // namespace holdfast::engine
