#include "host/debts.hpp"

#include "host/line.hpp"

namespace holdfast::host {

void Debts::add(const WaitingInput::Name& session, const WaitingInput::Debt& debt,
                Time records_since, Time was_since) {
  next_.push_back({{session, debt}, records_since});
  if (const auto held = after_reader_.find(session.id); held != after_reader_.end()) {
    was_since = std::min(was_since, held->second.records_since);
  }
  const Time since = std::min(debt.since, records_since);
  if (since < was_since) watch(session, since);
}

void Debts::batch_starts(Exchange& exchange) {
  for (const std::uint64_t id : changed_) {
    if (Line* const line = exchange.find(id)) line->declare_debt();
  }
  changed_.clear();
  syncing_.insert(syncing_.end(), next_.begin(), next_.end());
  next_.clear();
  send(exchange.owner);
}

void Debts::batch_is_durable(Owner& owner) {
  for (Change& change : syncing_) {
    const std::uint64_t id = change.declaration.first.id;
    if (const auto held = after_reader_.find(id); held != after_reader_.end()) {
      change.records_since = held->second.records_since;
    }
    WaitingInput::Debt& debt = unsent_.emplace_back(change.declaration).second;
    if (change.records_since == kNever) continue;
    debt.since = std::min(debt.since, change.records_since);
    after_reader_[id] = change;
  }
  syncing_.clear();
  send(owner);
}

void Debts::declare_now(Exchange& exchange) {
  batch_starts(exchange);
  batch_is_durable(exchange.owner);
}

void Debts::reader_rests(Owner& owner) {
  if (after_reader_.empty()) return;
  for (const auto& [id, change] : std::exchange(after_reader_, {})) {
    unsent_.push_back(change.declaration);
  }
  send(owner);
}

void Debts::send(Owner& owner) {
  WaitingInput(owner).declare(unsent_);
  unsent_.clear();
}

}  // namespace holdfast::host
