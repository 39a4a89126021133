#include "client/owed_input.hpp"

#include <array>
#include <chrono>

namespace holdfast::client {

using protocol::Call;
using protocol::Op;
using protocol::Status;

void OwedInput::declare(std::span<Call> debts) {
  const std::scoped_lock lock(mutex_);
  has_declared_ = true;
  const bool had_inherited = !inherited_.empty();
  for (Call& debt : debts) {
    if (debt.input != 0 || has_flag(debt, protocol::kPeerIsDeaf)) {
      debt.flags |= protocol::kWhileServed;
      owed_[debt.id] = debt;
    } else {
      owed_.erase(debt.id);
    }
    if (debt.input <= 0 || debt.input > recovered_at_) inherited_.erase(debt.id);
  }
  send(debts);
  if (had_inherited && inherited_.empty()) send(std::array{end_of_list()});
}

void OwedInput::note_recovery() {
  const std::scoped_lock lock(mutex_);
  if (recovered_at_ != 0) return;
  recovered_at_ =
      std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  for (const auto& [id, debt] : owed_) {
    if (debt.input > 0) inherited_.insert(id);
  }
}

void OwedInput::leave_to_store(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto owed = owed_.find(id);
  if (owed == owed_.end()) return;
  owed->second.flags = (owed->second.flags & protocol::kInputEnded) | protocol::kLeftToStore;
  send(std::span(&owed->second, 1));
}

void OwedInput::repeat_for(std::span<const control::DetailedCall> adoptions) {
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
  send(debts);
}

void OwedInput::keep_ended(std::span<const Call> updates) {
  constexpr protocol::Millis kLongAgo = 1;
  const std::scoped_lock lock(mutex_);
  std::vector<Call> debts;
  for (const Call& each : updates) {
    if (has_declared_ && each.status == Status::ended && !owed_.contains(each.id)) {
      debts.push_back({.flow = each.flow, .id = each.id, .input = kLongAgo});
    }
  }
  send(debts);
}

bool OwedInput::repeat_all() {
  const std::scoped_lock lock(mutex_);
  if (!send({})) return false;
  std::vector<Call> debts;
  debts.reserve(owed_.size() + 1);
  for (const auto& [id, debt] : owed_) debts.push_back(debt);
  debts.push_back(end_of_list());
  return send(debts);
}

bool OwedInput::is_told() {
  if (!has_untaken_) return true;
  const std::scoped_lock lock(mutex_);
  return send({});
}

bool OwedInput::send(std::span<const Call> debts) {
  untaken_.insert(untaken_.end(), debts.begin(), debts.end());
  Status status = calls_.call_quietly(Op::owe, untaken_);
  // Only the first word that is missed waits for a table that is being moved.
  if (status == Status::busy && !has_untaken_) status = calls_.call(Op::owe, std::span(untaken_));
  has_untaken_ = status == Status::busy || status == Status::unknown_caller;
  has_untaken_ ? on_missed_() : untaken_.clear();
  return !has_untaken_;
}

}  // namespace holdfast::client
