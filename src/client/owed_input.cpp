#include "client/owed_input.hpp"

#include <vector>

namespace holdfast::client {

using protocol::Call;
using protocol::Op;
using protocol::Status;

bool OwedInput::declare(std::span<Call> debts) {
  const std::scoped_lock lock(mutex_);
  has_declared_ = true;
  for (const Call& debt : debts) {
    if (debt.input != 0) {
      owed_[debt.id] = debt;
    } else {
      owed_.erase(debt.id);
    }
  }
  return send(debts);
}

bool OwedInput::repeat_for(std::span<const control::DetailedCall> adoptions) {
  const std::scoped_lock lock(mutex_);
  // An owner of bare Sessions would never say that it is done with one that was reset.
  const std::uint16_t flags = has_declared_ ? 0 : protocol::kInputEnded;
  std::vector<Call> debts;
  for (const auto& [call, detail] : adoptions) {
    if (call.status != Status::ok) continue;
    const auto owed = owed_.find(call.id);
    debts.push_back(owed != owed_.end() ? owed->second
                                        : Call{.flow = call.flow, .flags = flags, .id = call.id});
  }
  return send(debts);
}

bool OwedInput::keep_ended(std::span<const Call> updates) {
  constexpr protocol::Millis kLongAgo = 1;
  const std::scoped_lock lock(mutex_);
  std::vector<Call> debts;
  for (const Call& each : updates) {
    if (has_declared_ && each.status == Status::ended && !owed_.contains(each.id)) {
      debts.push_back({.flow = each.flow, .id = each.id, .input = kLongAgo});
    }
  }
  return send(debts);
}

bool OwedInput::repeat_all() {
  const std::scoped_lock lock(mutex_);
  std::vector<Call> debts;
  debts.reserve(owed_.size() + 1);
  for (const auto& [id, debt] : owed_) debts.push_back(debt);
  debts.emplace_back();
  return send(debts);
}

// Only the second waits for a table that is being moved.
bool OwedInput::send(std::span<Call> debts) {
  return calls_.call_quietly(Op::owe, debts) != Status::busy ||
         calls_.call(Op::owe, debts) != Status::busy;
}

}  // namespace holdfast::client
