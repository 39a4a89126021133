// How an event that keeps failing is left to a person: after its time for a rollback, or at an
// operator's word. What it carried is kept as an undelivered row.
#include <algorithm>

#include "engine/engine.hpp"
#include "holdfast/error.hpp"
#include "ports/undelivered.hpp"

namespace holdfast::engine {
namespace {

constexpr std::chrono::milliseconds kBetweenLooksForResets{100};

}  // namespace

void Engine::heed_operator(const std::vector<std::uint64_t>& requests, Time now) {
  std::vector<EventId> ending = blame_.discard(requests);
  if (!deadly_.empty() && now >= look_for_resets_at_) {
    look_for_resets_at_ = now + kBetweenLooksForResets;
    std::ranges::copy_if(deadly_, std::back_inserter(ending),
                         [this](const EventId& event) { return is_disowned(event); });
  }
  if (ending.empty()) return;
  std::ranges::sort(ending);
  std::vector<EventId> waiting;
  std::erase_if(retries_, [&](const auto& retry) {
    if (!std::ranges::binary_search(ending, retry.second)) return false;
    waiting.push_back(retry.second);
    return true;
  });
  for (const EventId& event : waiting) retries_.emplace(order::kLongAgo, event);
}

// Nobody else's reset counts, since a rollback could still handle what the peer has sent.
bool Engine::is_disowned(const EventId& event) const {
  const Slot* const slot = slot_of(event.subject);
  return slot != nullptr && event.kind != Kind::closed && slot->is(Slot::Phase::ended) &&
         slot->line().error() == Errc::reset_by_operator && blame_.strikes(event) >= Blame::kGuilty;
}

void Engine::give_up(const EventId& event, std::string_view why, Time now) {
  end_setting_aside(event);
  if (Slot* const slot = slot_of(event.subject)) {
    return event.kind == Kind::closed ? give_up_close(*slot, why) : give_up(*slot, event, why);
  }
  blame_.give_up(event);
  if (is_visit(event)) return give_up_visit(event, why, now);
  const std::string prefix = ports::undelivered_prefix(0);
  if (event.kind == Kind::due) {
    const Rows::Row& row = *shared_.rows.find(event.subject.id);
    const std::string key(row.key);
    const std::string kept = fmt::format("{}due-{:016x}", prefix, row.id);
    options().log("a due row {}, and is kept as {}", why, kept);
    shared_.rows.put(kept, fmt::format("{}\n{}", key, row.value));
    return shared_.rows.erase(key);
  }
  const std::string kept = fmt::format("{}record-{:020}", prefix, event.sequence);
  options().log("a record {}, and is kept as {}", why, kept);
  shared_.rows.put(kept, shared_.journal.records().front().bytes);
  shared_.journal.release_records(1, true);
  backlog_has_changed_ = true;
}

// Unless its session goes on, its note stays until that is gone, in case a crash undoes this.
void Engine::give_up(Slot& slot, const EventId& event, std::string_view why) {
  stop_waiting_for(slot);
  const std::string peer = slot.peer().to_string();
  const bool is_message = event.kind == Kind::message;
  const bool goes_on = is_message && slot.is_upstream();
  const std::string key = ports::undelivered_key(slot.handle(), event.sequence);
  if (goes_on) {
    options().log("a message from {} {}, and is kept as {}", peer, why, key);
    blame_.give_up(event);
  } else {
    options().log("resetting {}: its {} {}; its messages are kept under {}", peer,
                  options().has_steps() ? "step" : "callback", why,
                  ports::undelivered_prefix(slot.handle()));
  }
  // A handler's message is kept with the rest of its input.
  const bool is_kept_alone = goes_on || (is_message && options().has_steps());
  if (is_kept_alone) shared_.rows.put(key, slot.inbox().message(event.sequence).bytes);
  if (event.kind == Kind::input) {
    slot.halt(true);
  } else if (!is_message || is_kept_alone) {
    slot.give(event);
    slot.finish(event);
  }
  if (!goes_on) slot.break_off(Errc::crashes_application);
  sessions_.changed(slot);
}

void Engine::give_up_close(Slot& slot, std::string_view why) {
  options().log("the close of {} {}; what it would have shown is kept under {}",
                slot.peer().to_string(), why, ports::undelivered_prefix(slot.handle()));
  if (!gateway_) {  // There they come back as steps.
    std::uint64_t count = 0;
    for (const std::string& message : slot.unacknowledged()) {
      shared_.rows.put(ports::undelivered_output_key(slot.id(), ++count), message);
    }
  }
  slot.keep_input_as_row();
  forget(slot, true);
}

// As its step would if it left the message to a person, which also lets its connection go on.
void Engine::give_up_visit(const EventId& event, std::string_view why, Time now) {
  const Event moved = gateway_->visits().event(event.subject.id);
  const Visit& visit = *moved.visit;
  options().log("a step from another worker {}; its messages are kept under {}", why,
                ports::undelivered_prefix(visit.connection));
  Transaction transaction;
  if (visit.kind == Kind::message) {
    transaction.put(ports::undelivered_key(visit.connection, visit.sequence), visit.bytes);
  } else if (visit.kind == Kind::undelivered) {
    transaction.put(ports::undelivered_output_key(visit.connection, visit.sequence), visit.bytes);
  } else if (!visit.bytes.empty()) {
    transaction.put(ports::undelivered_input_key(visit.connection), visit.bytes);
  }
  if (visit.holds_connection()) {
    transaction.add(Transaction::Op::break_off, visit.connection, {}, kForDeaths);
  }
  gateway_->visits().finish(event.subject.id);
  apply_in_gateway(moved, transaction, nullptr, now);
  for (Slot* const each : applied_to_) sessions_.changed(*each);
  applied_to_.clear();
}

}  // namespace holdfast::engine
