// How a transaction takes effect.
#include <algorithm>

#include "engine/engine.hpp"

namespace holdfast::engine {

bool Engine::commit(const EventId& event, const Transaction& transaction, Time now) {
  if (conflicts(event, come_back(event), transaction)) {
    take_back(event);
    return false;
  }
  blame_.forget(event);
  Slot* const slot = slot_of(event.subject);
  if (event.kind == Kind::due) rows_.erase(rows_.find(event.subject.id)->key);
  if (slot != nullptr) slot->finish(event);
  for (const Transaction::Entry& entry : transaction.entries_) apply(transaction, entry, now);
  // Only now, since a session that settles may end its output.
  for (Slot* const each : applied_to_) sessions_.changed(*each);
  applied_to_.clear();

  if (event.kind == Kind::records) {
    const bool has_effects = !transaction.entries_.empty();
    journal_.release_records(transaction.released_, has_effects);
    turns_.add(event.subject);
  } else if (slot != nullptr) {
    event.kind == Kind::closed ? sessions_.forget(*slot) : sessions_.changed(*slot);
  }
  return true;
}

bool Engine::conflicts(const EventId& event, const Out& out, const Transaction& transaction) const {
  const Slot* const slot = slot_of(event.subject);
  if (event.kind == Kind::due && rows_.find(event.subject.id) == nullptr) return true;
  if (event.kind == Kind::timer && !slot->timer_is_due()) return true;
  const bool has_new_state = slot != nullptr && slot->state_changes() != out.state_changes;
  return std::ranges::any_of(transaction.entries_, [&](const Transaction::Entry& entry) {
    if (entry.op == Transaction::Op::set_state) return has_new_state && entry.id == slot->id();
    if (entry.op != Transaction::Op::rely_on) return false;
    const Rows::Row* const row = rows_.find(transaction.key_of(entry));
    return entry.id != (row != nullptr ? row->id : 0);
  });
}

void Engine::apply(const Transaction& transaction, const Transaction::Entry& entry, Time now) {
  using Op = Transaction::Op;
  const std::string_view bytes = transaction.bytes_of(entry);
  const Time deadline = entry.delay ? now + *entry.delay : kNever;
  switch (entry.op) {
    case Op::put:
      return rows_.put(transaction.key_of(entry), bytes, deadline, now);
    case Op::erase:
      return rows_.erase(transaction.key_of(entry));
    case Op::append_record:
      return journal_.append_record(entry.id, bytes);
    case Op::rely_on:
      return;
    default:
      break;
  }
  Slot* const slot = sessions_.find(entry.id);
  if (slot == nullptr || !slot->is_current()) return;
  applied_to_.push_back(slot);
  switch (entry.op) {
    case Op::send:
      if (slot->can_send()) slot->line().send(bytes);
      break;
    case Op::set_timer:
      slot->set_timer(deadline);
      deadlines_.set(Subject::session(entry.id), deadline, now);
      break;
    case Op::set_state:
      slot->set_state(bytes);
      break;
    case Op::end_output:
      slot->end_output();
      break;
    case Op::close:
      slot->close();
      break;
    case Op::abort:
      slot->abort();
      break;
    default:
      break;
  }
}

}  // namespace holdfast::engine
