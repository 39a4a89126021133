#include "host/newcomers.hpp"

#include <algorithm>

#include "host/line.hpp"

namespace holdfast::host {
namespace {

using namespace std::chrono_literals;

// An address with many sessions gets no more than this part of the loop's time for its surveys.
constexpr int kRestAfterSurvey = 8;
// A survey that was slow because the process was held up says nothing of the next.
constexpr Clock::duration kLongestRest = 100ms;
// No event comes from another worker, so the filter is asked again, ever less often.
constexpr Clock::duration kShortestGap = 50us;
constexpr Clock::duration kLongestGap = 50ms;
constexpr int kGapsInAWait = 4;
constexpr std::size_t kMostRememberedSurveys = 16'384;

// A session of this store need not be durable first, since its batches are in order.
order::Standing standing_of(const Exchange& exchange, const WaitingInput::Status& status) {
  const Line* const line = exchange.find(status.session.id);
  WaitingInput::Debt debt = status.is_ours ? WaitingInput::Debt{} : status.debt;
  if (line != nullptr) debt = line->debt();
  return {.id = status.session.id,
          .opening = {status.opened_at, status.number},
          .seen_at = Clock::now(),
          .waits_since = status.waits_since,
          .arrived = debt.ended ? 0 : status.arrived,
          .taken = line != nullptr ? line->saved().input.end() : status.committed,
          .owed_since = debt.since,
          .set_aside = debt.set_aside,
          .is_queued = status.committed == 0 && !status.had_outage && !status.peer_closed};
}

}  // namespace

void Newcomers::add(const WaitingInput::Name& session) {
  Arrived& arrived = arrived_[{session.peer.ip}];
  arrived.sessions.push_back(session);
  due_ = std::min(due_, arrived.survey_at);
}

void Newcomers::step(Exchange& exchange) {
  if (exchange.now < due_) return;
  due_ = kNever;
  std::erase_if(arrived_, [&](const auto& each) {
    return each.second.sessions.empty() && each.second.survey_at <= exchange.now;
  });
  for (auto& [address, arrived] : arrived_) {
    pass_the_early(exchange, address, arrived);
    if (arrived.sessions.empty()) continue;
    if (arrived.survey_at <= exchange.now) survey(exchange, address, arrived);
    if (!arrived.sessions.empty()) due_ = std::min(due_, arrived.survey_at);
  }
  for (Group& group : groups_) {
    if (group.look_at <= exchange.now) advance(exchange, group);
    if (!group.order.done()) due_ = std::min(due_, group.look_at);
  }
  exchange.debts.send(exchange.owner);
  groups_.remove_if([](const Group& group) { return group.order.done(); });
}

// A survey costs as much as the address has sessions, so those that have long been silent share
// one.
void Newcomers::pass_the_early(Exchange& exchange, const Address& address, Arrived& arrived) const {
  const auto handled = handled_before_.find(address);
  if (handled == handled_before_.end() || arrived.survey_at > exchange.now) return;
  std::erase_if(arrived.sessions, [&](const WaitingInput::Name& session) {
    const auto own = WaitingInput(exchange.owner).look(session);
    if (!own || own->opened_at >= handled->second) return false;
    if (Line* const line = exchange.find(session.id)) line->grant_turn();
    return true;
  });
}

void Newcomers::survey(Exchange& exchange, const Address& address, Arrived& arrived) {
  const WaitingInput filter(exchange.owner);
  const Time began = Clock::now();
  const auto found = filter.survey(address);
  const Time ended = Clock::now();
  arrived.survey_at = ended + std::min(kRestAfterSurvey * (ended - began), kLongestRest);
  if (!found) return;
  std::vector<order::OpeningOrder::Newcomer> newcomers;
  for (const WaitingInput::Name& session : arrived.sessions) {
    const auto own = filter.look(session);
    if (!own) return;
    newcomers.push_back({session.id, {own->opened_at, own->number}});
  }
  arrived.sessions.clear();
  std::vector<order::Standing> waiting;
  std::unordered_map<std::uint64_t, WaitingInput::Name> earlier;
  Time oldest = began - order::kAway;  // The filter's clock is coarser than ours.
  for (const WaitingInput::Status& status : *found) {
    oldest = std::min(oldest, status.waits_since);
    waiting.push_back(standing_of(exchange, status));
    earlier.emplace(status.session.id, status.session);
  }
  if (handled_before_.size() >= kMostRememberedSurveys) handled_before_.clear();
  handled_before_[address] = oldest;
  groups_.push_back({{waiting, std::move(newcomers)}, std::move(earlier), exchange.now});
}

void Newcomers::advance(Exchange& exchange, Group& group) {
  const auto released = group.order.advance([&](std::uint64_t id) {
    const auto status = WaitingInput(exchange.owner).look(group.earlier.at(id));
    if (!status) return order::Standing{.seen_at = kNever, .owed_since = kAtOnce};
    // A line outlives its entry, if its steps take long enough.
    return standing_of(exchange, status->session.id == id ? *status : WaitingInput::Status{{id}});
  });
  for (const std::uint64_t id : released) {
    if (Line* const line = exchange.find(id)) line->grant_turn();
  }
  if (!released.empty()) group.moved_at = exchange.now;
  const Clock::duration gap = (exchange.now - group.moved_at) / kGapsInAWait;
  group.look_at = exchange.now + std::clamp(gap, kShortestGap, kLongestGap);
}

}  // namespace holdfast::host
