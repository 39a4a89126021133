#include "order/turnstile.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

namespace holdfast::order {
namespace {

using namespace std::chrono_literals;

// An address with much input gets no more than this part of the time for its surveys.
constexpr int kRestAfterWork = 3;
// A survey that was slow because the process was held up says nothing of the next.
constexpr Time::duration kLongestRest = 100ms;
// Surveys follow each other at once until they are owed this much rest.
constexpr Time::duration kRestOwed = 200ms;
// The worker's other sessions wait meanwhile.
constexpr Time::duration kLongestStep = 10ms;
// No event comes from another worker, so the filter is asked again, ever less often.
constexpr Time::duration kShortestGap = 50us;
constexpr Time::duration kLongestGap = 50ms;
constexpr int kGapsInAWait = 4;
// No worker serves a connection in less, so one that is far back in a queue can sleep.
constexpr Time::duration kShortestTurn = 10us;
constexpr Time::duration kGapWithoutFilter = 10ms;
// The filter's clock can be this far behind ours.
constexpr Time::duration kClockTick = 20ms;
// Linux answers only one probe in this time.
constexpr Time::duration kBetweenProbes = 500ms;
constexpr std::size_t kMostRememberedSurveys = 16'384;

static_assert(Standing::kUnknown == Turnstile::Status::kUnknown);

Time::duration rest_after(Time::duration work) {
  return std::min(kRestAfterWork * work, kLongestRest);
}

Opening opening_of(const Turnstile::Status& status) { return {status.opened_at, status.number}; }

Time oldest_of(const Turnstile::Status& status) {
  return status.backlog_since < status.waits_since ? status.backlog_since
                                                   : status.waits_since + status.waits_from;
}

}  // namespace

Standing Turnstile::Host::standing_of(const Status& status) {
  return {.id = status.session.id,
          .opening = opening_of(status),
          .seen_at = now(),
          .waits_since = oldest_of(status),
          .arrived = status.arrived,
          .taken = status.committed,
          .owed_since = status.debt.since,
          .set_aside = status.debt.set_aside,
          .backlog_since = status.backlog_since,
          .hidden_since = status.hidden_since,
          .unheard_since = status.unheard_since};
}

std::vector<std::optional<Turnstile::Status>> Turnstile::Host::look_at_all(
    std::span<const Name> all) {
  std::vector<std::optional<Status>> answers;
  for (const Name& session : all) answers.push_back(look(session));
  return answers;
}

Time Turnstile::Queue::due() const {
  return std::min({arrived.empty() ? kNever : line_up_at, needs_survey() ? survey_at : kNever,
                   waiting.empty() ? kNever : look_at});
}

// The last survey serves for those that opened before the one that now waits first.
bool Turnstile::Queue::admit_earlier() {
  if (waiting.empty() || has_lost_one) return false;
  const auto end = behind.lower_bound(order.first());
  std::vector<OpeningOrder::Newcomer> admitted;
  for (const auto& [opening, seen] : std::ranges::subrange(behind.begin(), end)) {
    if (waiting.emplace(seen.name.id, seen).second) {
      admitted.push_back({seen.name.id, opening, seen.opened_by});
    }
  }
  behind.erase(behind.begin(), end);
  if (admitted.empty()) return false;
  order.admit(admitted);
  look_at = kLongAgo;
  return true;
}

void Turnstile::add(const Name& session) {
  Queue& queue = queues_[Source::first_of(session)];
  queue.arrived.push_back(session);
  due_ = std::min(due_, queue.line_up_at);
}

// Those that have had their survey stay, since no more join them while they wait.
void Turnstile::forget(const Name& session) {
  for (const Source& source : {Source::first_of(session), Source::last_of(session)}) {
    const auto queue = queues_.find(source);
    if (queue == queues_.end()) continue;
    std::erase_if(queue->second.arrived, [&](const Name& each) { return each.id == session.id; });
    std::erase_if(queue->second.behind,
                  [&](const auto& each) { return each.second.name.id == session.id; });
  }
}

void Turnstile::hurry() {
  for (auto& [source, queue] : queues_) {
    if (queue.waiting.empty()) continue;
    queue.look_at = std::min(queue.look_at, hurry_at_);
    due_ = std::min(due_, queue.look_at);
  }
}

bool Turnstile::step(Host& host) {
  if (due_ == kNever) return false;
  const Time now = host.now();
  if (now < due_) return false;
  due_ = kNever;
  // A step that has run out of time leaves the next to begin where it stopped.
  const auto first = queues_.lower_bound(std::exchange(next_source_, {}));
  if (serve_from(host, first, queues_.end(), now)) serve_from(host, queues_.begin(), first, now);
  waiting_queues_ = 0;
  std::erase_if(queues_, [&](const auto& each) {
    const Queue& queue = each.second;
    due_ = std::min(due_, queue.due());
    if (!queue.waiting.empty()) ++waiting_queues_;
    return queue.arrived.empty() && queue.behind.empty() && queue.waiting.empty() &&
           queue.survey_at <= now;
  });
  balancers_.clear();
  hurry_at_ = now + rest_after(host.now() - now);
  return std::exchange(has_granted_, false);
}

bool Turnstile::serve_from(Host& host, Queues::iterator next, Queues::iterator end, Time now) {
  while (next != end) {
    auto& [source, queue] = *next;
    const bool is_due = queue.due() <= now;
    if (is_due) serve(host, source, queue, now);
    if (++next != end && is_due && host.now() >= now + kLongestStep) {
      next_source_ = next->first;
      return false;
    }
  }
  return true;
}

void Turnstile::serve(Host& host, const Source& source, Queue& queue, Time now) {
  advance(host, source, queue, now);
  if (queue.line_up_at <= now) line_up(host, source, queue);
  if (queue.admit_earlier()) advance(host, source, queue, now);
  if (queue.survey_at <= now && queue.needs_survey()) {
    reorder(host, source, queue);
    advance(host, source, queue, now);
  }
}

void Turnstile::grant(Host& host, std::uint64_t id, bool may_overtake) {
  has_granted_ = true;
  may_overtake || has_unlisted_debts_ ? host.grant_in_doubt(id) : host.grant(id);
}

// A survey costs as much as the address has active sessions, so those that have long been silent do
// without.
void Turnstile::line_up(Host& host, const Source& source, Queue& queue) {
  const auto handled =
      source.is_balancer ? handled_before_.end() : handled_before_.find(source.address);
  const Time handled_before = handled != handled_before_.end() ? handled->second : kLongAgo;
  if (queue.arrived.empty()) return;
  const std::vector<Name> arrived = std::exchange(queue.arrived, {});
  const auto answers = host.look_at_all(arrived);
  for (std::size_t i = 0; i < arrived.size(); ++i) {
    const Name& session = arrived[i];
    const auto own = queue.arrived.empty() ? answers[i] : std::nullopt;
    if (own) has_unlisted_debts_ = own->has_unlisted_debts;
    if (!own) {
      queue.arrived.push_back(session);
      queue.line_up_at = queue.survey_at = host.now() + kGapWithoutFilter;
    } else if (own->opened_at < std::max(handled_before, own->all_handled_before)) {
      grant(host, session.id, false);
    } else {
      queue.behind.emplace(opening_of(*own), Seen{session, opening_of(*own), own->opened_by});
    }
  }
}

void Turnstile::reorder(Host& host, const Source& source, Queue& queue) {
  const auto found = survey(host, source, queue);
  if (!found) {
    queue.survey_at = host.now() + kGapWithoutFilter;
    return;
  }
  std::vector<Standing> standings;
  queue.earlier.clear();
  for (const Status& status : *found) {
    standings.push_back(host.standing_of(status));
    queue.earlier[status.session.id] = {status.session, opening_of(status), status.opened_by};
  }
  for (const auto& [opening, own] : std::exchange(queue.behind, {})) {
    queue.waiting[own.name.id] = {own.name, opening};
  }
  std::vector<OpeningOrder::Newcomer> newcomers;
  for (const auto& [id, own] : queue.waiting) {
    const auto seen = queue.earlier.find(id);  // The table may have been replaced since the look.
    const Seen& latest = seen != queue.earlier.end() ? seen->second : own;
    newcomers.push_back({id, latest.opening, latest.opened_by});
  }
  const OpeningOrder last = std::exchange(queue.order, {standings, std::move(newcomers)});
  queue.order.follow(last);
  queue.has_lost_one = false;
  queue.moved_at = host.now();
  queue.look_at = kLongAgo;
}

std::optional<std::vector<Turnstile::Status>> Turnstile::survey(Host& host, const Source& source,
                                                                Queue& queue) {
  const Time began = host.now();
  auto found =
      source.is_balancer ? survey_balancers(host, source, queue) : host.survey(source.address);
  const Time ended = queue.surveyed_at = host.now();
  rested_at_ = std::max(rested_at_, ended) + rest_after(ended - began);
  if (rested_at_ > ended + kRestOwed) {
    rested_at_ = ended + kRestOwed;
    queue.survey_at = ended + rest_after(ended - began);
  }
  if (!found || source.is_balancer) return found;
  Time oldest = began - kClockTick;
  for (const Status& status : *found)
    oldest = std::min({oldest, status.waits_since, status.backlog_since});
  note_handled(source.address, oldest);
  return found;
}

// A terminal that dials again may be given to another balancer.
std::optional<std::vector<Turnstile::Status>> Turnstile::survey_balancers(Host& host,
                                                                          const Source& source,
                                                                          const Queue& queue) {
  Time opened_by = queue.behind.empty() ? kLongAgo : queue.behind.rbegin()->first.at;
  for (const auto& [id, own] : queue.waiting) opened_by = std::max(opened_by, own.opening.at);
  std::set<Address> addresses{source.address};
  for (const Address& each : host.balancers()) addresses.insert(each);
  std::vector<Status> found;
  for (const Address& address : addresses) {
    const auto [known, is_new] = balancers_.try_emplace(address);
    if (const auto all = is_new ? host.survey(address) : std::nullopt) known->second.emplace(*all);
    if (!known->second) return std::nullopt;
    known->second->select(source.terminal_tag, opened_by, found);
  }
  return found;
}

void Turnstile::note_handled(const Address& address, Time before) {
  if (handled_before_.size() >= kMostRememberedSurveys) handled_before_.clear();
  handled_before_[address] = before;
}

// A queue moves only as fast as it notices that it may, so it looks often while anything ahead
// moves.
void Turnstile::advance(Host& host, const Source& source, Queue& queue, Time now) {
  if (queue.waiting.empty() || now < queue.look_at) return;
  const std::size_t ahead = queue.order.ahead();
  bool is_renumbered = false;
  bool awaits_peer = false;
  const auto standing_from = [&](std::uint64_t id, const std::optional<Status>& status) {
    if (!status) {
      return Standing{.seen_at = kNever, .arrived = Standing::kUnknown, .owed_since = kLongAgo};
    }
    queue.has_lost_one = queue.has_lost_one || status->session.id != id;
    // Its worker can outlive its entry, if its steps take long enough.
    if (status->session.id != id) return host.standing_of({{id}});
    if (source.is_balancer && status->terminal_tag != 0 &&
        status->terminal_tag != source.terminal_tag) {
      balancers_.clear();  // They would have each later queue look at it again.
      return Standing{.id = id};
    }
    is_renumbered = is_renumbered || opening_of(*status) != queue.earlier.at(id).opening;
    awaits_peer = awaits_peer || status->hidden_since != kNever;
    return host.standing_of(*status);
  };
  const Time began = host.now();
  const auto released = queue.order.advance([&](std::span<const std::uint64_t> ids) {
    std::vector<Name> names;
    for (const std::uint64_t id : ids) names.push_back(queue.earlier.at(id).name);
    const auto answers = host.look_at_all(names);
    std::vector<Standing> standings;
    standings.reserve(ids.size());
    for (std::size_t i = 0; i < ids.size(); ++i) {
      standings.push_back(standing_from(ids[i], answers[i]));
    }
    return standings;
  });
  const Time::duration looked_for = host.now() - began;
  for (const std::uint64_t id : released) {
    const Seen& own = queue.waiting.at(id);
    if (queue.has_lost_one) {
      queue.arrived.push_back(own.name);
    } else if (const Source last = Source::last_of(own.name); last != source) {
      queues_[last].behind.emplace(own.opening, own);  // It comes later in this step.
    } else {
      const bool may_overtake = queue.order.may_overtake(own.opening);
      if (!may_overtake && !source.is_balancer &&
          own.opening.at > handled_before_[source.address]) {
        note_handled(source.address, own.opening.at);
      }
      grant(host, id, may_overtake);
    }
    queue.waiting.erase(id);
  }
  // A new table may break a tie the other way. Two workers would then wait for each other.
  if (is_renumbered) {
    for (const auto& [id, own] : std::exchange(queue.waiting, {}))
      queue.arrived.push_back(own.name);
  }
  if (queue.order.ahead() != ahead) queue.moved_at = now;
  // A look probes only the first peer, and a survey all of them. Silent ones would otherwise be
  // waited for in turn.
  if (awaits_peer && queue.order.ahead() > 1 && queue.survey_at <= now &&
      now - std::max(queue.moved_at, queue.surveyed_at) >= kBetweenProbes) {
    survey(host, source, queue);
  }
  queue.look_at = kLongAgo;
  if (!released.empty()) return;
  const auto queued = static_cast<int>(queue.order.queued_ahead());
  const Time::duration gap =
      std::max({(now - queue.moved_at) / kGapsInAWait, queued * kShortestTurn,
                rest_after(std::max(waiting_queues_, 1) * looked_for)});
  queue.look_at = now + std::clamp(gap, kShortestGap, kLongestGap);
}

}  // namespace holdfast::order
