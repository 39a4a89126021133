#include "client/waiting_input.hpp"

#include "client/owner_impl.hpp"
#include "client/runs.hpp"
#include "control/convert.hpp"
#include "control/doubt.hpp"
#include "protocol/waiting.hpp"

namespace holdfast {
namespace {

using protocol::BacklogState;
using protocol::Op;
using protocol::Term;
using protocol::Wait;
using std::chrono::milliseconds;
using CallStatus = protocol::Status;
using Status = WaitingInput::Status;

struct WaitingCall {
  protocol::Call call;
  protocol::Waiting waiting;
};

// A word of a ruined file of version records may hold anything.
WaitingInput::Time time_of(protocol::Millis time) {
  constexpr protocol::Millis kFarthest = protocol::Millis{1} << 42;
  return WaitingInput::Time(milliseconds(std::clamp(time, -kFarthest, kFarthest)));
}

template <typename Number>
void raise(std::atomic_ref<Number> word, Number least) {
  for (Number seen = word; seen < least && !word.compare_exchange_weak(seen, least);) {
  }
}

// The time near the present that has this low half.
WaitingInput::Time recent_time(std::uint32_t low) {
  const protocol::Millis now =
      WaitingInput::Time::clock::now().time_since_epoch() / milliseconds(1);
  return time_of(now + static_cast<std::int32_t>(low - static_cast<std::uint32_t>(now)));
}

Status status_of(const WaitingCall& entry, std::uint64_t id, const Wait& wait) {
  Status status{
      .session = {id, control::local_of(entry.call.flow), control::peer_of(entry.call.flow)},
      .opened_at = time_of(wait.opened_at),
      .number = protocol::place_in_tie(wait, entry.waiting.line),
      .waits_since = time_of(wait.began_at),
      .debt = {.set_aside = wait.owed_since == Wait::kSetAside},
      .peer_closed = true};
  if (wait.opened_micro != 0) status.opened_by = std::chrono::microseconds(wait.opened_micro - 1);
  if (wait.began_micro != 0) status.waits_from = std::chrono::microseconds(wait.began_micro - 1);
  if (wait.owed_since > 0) status.debt.since = time_of(wait.owed_since);
  if (wait.term == Term::lapsed) status.unheard_since = status.waits_since;
  return status;
}

Status forerunner_of(const WaitingCall& entry) {
  return status_of(entry, entry.waiting.forerunner.id, entry.waiting.forerunner.wait);
}

Status session_of(const WaitingCall& entry) {
  const protocol::Waiting& waiting = entry.waiting;
  Status status = status_of(entry, waiting.id, waiting.wait);
  status.uncommitted_since = time_of(waiting.uncommitted_since);
  status.arrived = static_cast<std::uint64_t>(waiting.arrived);
  status.committed = static_cast<std::uint64_t>(waiting.committed);
  status.may_hide_close = waiting.may_hide_fin;
  if (waiting.may_hide_input) {
    status.arrived = Status::kUnknown;
    status.uncommitted_since = status.waits_since;
  }
  if (waiting.backlog >= BacklogState::arrived) {
    status.backlog_since = recent_time(waiting.backlog_began_at);
    status.resent_end = waiting.resent_bytes != 0 ? status.committed + waiting.resent_bytes : 0;
    status.resent_since = recent_time(waiting.resent_since);
  }
  if (waiting.backlog >= BacklogState::hidden) {
    status.hidden_since = recent_time(waiting.hidden_since);
  }
  if (waiting.is_unheard) status.unheard_since = status.backlog_since;
  if (waiting.wait.peer_is_deaf &&
      (waiting.wait.owed_since > 0 || waiting.backlog >= BacklogState::hidden)) {
    status.unheard_since = std::min(status.waits_since, status.backlog_since);
    status.debt.since = status.hidden_since = WaitingInput::Time::max();
    status.arrived = status.committed;
  }
  status.terminal_tag = entry.call.terminal_tag;
  status.had_outage = waiting.had_outage;
  status.drops_abandoned = waiting.abandoned == protocol::Abandoned::drop;
  status.is_ours = waiting.is_callers;
  status.peer_closed = waiting.peer_closed;
  return status;
}

protocol::Call call_for(const WaitingInput::Name& session) {
  return {.flow = control::flow_of(session.local, session.peer), .id = session.id};
}

// An owner that has been fenced, or whose host has no filter any more, will never have an answer.
bool is_to_be_repeated(client::Shim& shim, CallStatus result) {
  if (result == CallStatus::untouched) return !shim.is_detached();
  if (result != CallStatus::unknown_caller) return result == CallStatus::busy;
  shim.link().pump();
  return !shim.refusal();
}

// See daemon/sessions/strays.hpp.
bool may_have_strays(client::Shim& shim, const Address& peer) {
  const auto records = shim.link().records();
  const auto strays =
      static_cast<std::uint64_t>(records->word(control::HeaderWord::stray_addresses));
  return (strays & control::stray_bit(call_for({.peer = peer}).flow.peer)) != 0 &&
         !records->is_ruined() &&
         WaitingInput::Time::clock::now() <
             time_of(records->word(control::HeaderWord::strays_until));
}

WaitingInput::Time handled_before(const control::RecordMap& records) {
  return time_of(records.is_ruined() ? 0
                                     : records.word(control::HeaderWord::handled_before).load());
}

// A new connection is about to pass input that a store which is away has yet to handle.
void note_if_lapsed(client::Shim& shim, const protocol::Waiting& waiting) {
  if (waiting.wait.term == Term::lapsed) {
    client::note_overtaking(&shim, time_of(waiting.uncommitted_since));
  } else if (waiting.forerunner.wait.term == Term::lapsed) {
    client::note_overtaking(&shim, time_of(waiting.wait.opened_at));
  }
}

// What the next table is going to presume: that input is owed, and that the peer has kept more
// back. See protocol::refill().
std::optional<Status> presumed(client::Shim& shim, const WaitingInput::Name& session) {
  const auto records = shim.link().records();
  const auto record = records->find(session.id);
  if (!record) return std::nullopt;
  const WaitingInput::Time opened_at = floor<milliseconds>(
      WaitingInput::Time(std::chrono::nanoseconds(record->origin().made_at_ns)));
  const WaitingInput::Time since = std::max(opened_at, handled_before(*records));
  return Status{.session = session,
                .opened_at = opened_at,
                .waits_since = since,
                .uncommitted_since = since,
                .arrived = Status::kUnknown,
                .debt = {since},
                .backlog_since = since,
                .hidden_since = since};
}

// What an entry of Op::look says, after a call with that result.
std::optional<Status> answer_in(WaitingCall& entry, CallStatus result, client::Shim& shim,
                                const WaitingInput::Name& session, bool asks) {
  if (result == CallStatus::busy) return std::nullopt;
  if (is_to_be_repeated(shim, result)) return presumed(shim, session);
  const auto table = static_cast<std::uint32_t>(std::exchange(entry.call.input, 0));
  if (entry.call.status != CallStatus::ok) return Status{.table = table};
  if (asks) note_if_lapsed(shim, entry.waiting);
  if (entry.waiting.id != session.id) {
    return entry.waiting.forerunner.id == session.id ? forerunner_of(entry) : Status{};
  }
  Status status = session_of(entry);
  status.table = table;
  const auto records = shim.link().records();
  status.all_handled_before = handled_before(*records);
  const std::int64_t lapsed =
      records->is_ruined() ? 0 : records->word(control::HeaderWord::lapsed_since).load();
  if (lapsed > 0) status.all_handled_before = std::min(status.all_handled_before, time_of(lapsed));
  status.has_unlisted_debts = lapsed < 0;
  if (asks && lapsed < 0) {
    client::note_overtaking(&shim, WaitingInput::Time(-time_of(lapsed).time_since_epoch()));
  }
  client::prolong_runs_if_late(*records, status);
  return status;
}

// For an entry of Op::look.
bool is_unasked(const WaitingCall& entry) {
  return entry.call.status == CallStatus::ok && entry.waiting.id == entry.call.id &&
         entry.waiting.backlog == BacklogState::unasked;
}

// Visits each session of that address that has input. False if the filter cannot answer now.
bool walk_shortlist(client::Shim& shim, const Address& peer, const auto& visit) {
  constexpr std::size_t kGrowth = 8;
  WaitingCall next{call_for({.peer = peer})};
  std::vector<WaitingCall> entries;
  // Most addresses have only the session that asks, and it takes another entry to show the end.
  for (std::size_t count = 2;;) {
    entries.assign(count, next);
    if (is_to_be_repeated(shim, shim.calls().call(Op::survey, std::span(entries)))) return false;
    for (const WaitingCall& entry : entries) {
      const bool is_shortlisted = has_flag(entry.call, protocol::kShortlisted);
      const std::uint32_t table = is_shortlisted ? entry.call.table : 0;
      if (std::exchange(next.call.table, table) != table && next.call.input != 0) return false;
      const bool is_found = entry.call.status == CallStatus::ok;
      if (!is_found && entry.call.status != CallStatus::unfinished) return true;
      // Each part of a datagram that had to be split starts from the same place.
      if (entry.call.input <= next.call.input) continue;
      next.call.input = entry.call.input;
      if (is_found) visit(entry);
    }
    count =
        next.call.table != 0 ? std::min<std::size_t>(kGrowth * count, protocol::kMaxEntries) : 1;
  }
}

}  // namespace

std::optional<Status> client::look_at_input(Shim* shim, const WaitingInput::Name& session,
                                            bool asks) {
  if (shim == nullptr) return Status{};
  WaitingCall entry{call_for(session)};
  const CallStatus result = shim->calls().call(Op::look, std::span(&entry, 1));
  const std::optional<Status> answer = answer_in(entry, result, *shim, session, asks);
  if (asks && is_unasked(entry)) shim->calls().call(Op::ask, std::span(&entry.call, 1));
  return answer;
}

void client::look_at_input(Shim* shim, std::span<const WaitingInput::Name> sessions,
                           std::vector<std::optional<Status>>& answers, bool asks) {
  answers.assign(sessions.size(), Status{});
  if (shim == nullptr) return;
  std::vector<WaitingCall> entries;
  entries.reserve(sessions.size());
  for (const WaitingInput::Name& session : sessions) entries.push_back({call_for(session)});
  const CallStatus result = shim->calls().call(Op::look, std::span(entries));
  std::vector<protocol::Call> unasked;
  for (std::size_t i = 0; i < sessions.size(); ++i) {
    answers[i] = answer_in(entries[i], result, *shim, sessions[i], asks);
    if (asks && is_unasked(entries[i])) unasked.push_back(entries[i].call);
  }
  shim->calls().call(Op::ask, std::span(unasked));
}

std::optional<std::vector<Status>> client::survey_input(Shim* shim, const Address& peer) {
  if (shim == nullptr) return std::vector<Status>();
  if (may_have_strays(*shim, peer)) return {};
  std::vector<Status> found;
  std::vector<protocol::Call> unasked;
  const auto add = [&](const WaitingCall& entry) {
    found.push_back(session_of(entry));
    if (entry.waiting.backlog == BacklogState::unasked) {
      unasked.push_back(call_for(found.back().session));
    }
    note_if_lapsed(*shim, entry.waiting);
    const Wait& earlier = entry.waiting.forerunner.wait;
    if (earlier.owed_since > 0 || earlier.term == Term::lapsed)
      found.push_back(forerunner_of(entry));
  };
  if (!walk_shortlist(*shim, peer, add)) return {};
  shim->calls().call(Op::ask, std::span(unasked));
  // A balancer's crowd is no chain, since its terminals do not wait for each other.
  if (std::ranges::none_of(found, &Status::terminal_tag)) {
    begin_runs_if_crowded(*shim->link().records(), found);
  }
  return found;
}

void client::declare_input(Shim* shim, std::span<const Declaration> debts) {
  if (shim == nullptr || debts.empty()) return;
  std::vector<protocol::Call> calls;
  calls.reserve(debts.size());
  for (const auto& [session, debt] : debts) {
    protocol::Call& call = calls.emplace_back(call_for(session));
    if (debt.ended) call.flags = protocol::kInputEnded;
    if (debt.peer_is_deaf) call.flags |= protocol::kPeerIsDeaf;
    if (debt.set_aside) call.input = Wait::kSetAside;
    if (debt.since != WaitingInput::Time::max()) {
      call.input = std::max<protocol::Millis>(debt.since.time_since_epoch() / milliseconds(1), 1);
    }
  }
  shim->owed_input().declare(calls);
}

void client::date_from_opening(Shim& shim, control::Origin& origin) {
  WaitingCall entry{{.flow = origin.flow}};
  shim.calls().call(Op::look, std::span(&entry, 1));
  if (entry.call.status != CallStatus::ok || entry.waiting.id != origin.facts.id) return;
  const Status status = session_of(entry);
  const std::chrono::nanoseconds made_at(origin.made_at_ns);
  const auto opened_at = std::min(made_at, status.opened_at.time_since_epoch() + status.opened_by);
  origin.made_at_ns = static_cast<std::uint64_t>(opened_at.count());
  // Rounded down, so that the clock which follows from the two is not set back.
  origin.timestamp.raw -= static_cast<std::uint32_t>((made_at - opened_at) / milliseconds(1));
}

std::optional<Status> WaitingInput::look(const Name& session) const {
  return client::look_at_input(owner_.impl().shim.get(), session);
}

void WaitingInput::look(std::span<const Name> sessions,
                        std::vector<std::optional<Status>>& answers) const {
  client::look_at_input(owner_.impl().shim.get(), sessions, answers, false);
}

void WaitingInput::ask(std::span<const Name> sessions,
                       std::vector<std::optional<Status>>& answers) const {
  client::look_at_input(owner_.impl().shim.get(), sessions, answers, true);
}

std::optional<Status> WaitingInput::ask(const Name& session) const {
  return client::look_at_input(owner_.impl().shim.get(), session, true);
}

std::optional<std::vector<Status>> WaitingInput::survey(const Address& peer) const {
  return client::survey_input(owner_.impl().shim.get(), peer);
}

std::span<const Address> WaitingInput::balancers() const {
  const auto& shim = owner_.impl().shim;
  return shim ? shim->balancers() : std::span<const Address>();
}

void WaitingInput::declare(std::span<const std::pair<Name, Debt>> debts) const {
  client::declare_input(owner_.impl().shim.get(), debts);
}

void client::note_overtaking(Shim* shim, WaitingInput::Time opened_at) {
  if (shim == nullptr) return;
  const auto records = shim->link().records();
  const std::int64_t time = ceil<milliseconds>(opened_at.time_since_epoch()).count();
  raise(records->word(control::HeaderWord::overtaken_before), time);
}

WaitingInput::Time client::overtaken_before(Shim* shim) {
  if (shim == nullptr) return WaitingInput::Time::min();
  const auto records = shim->link().records();
  const std::int64_t time = records->word(control::HeaderWord::overtaken_before);
  return time == 0 ? WaitingInput::Time::min() : time_of(time);
}

void WaitingInput::note_overtaking(Time opened_at) const {
  client::note_overtaking(owner_.impl().shim.get(), opened_at);
}

WaitingInput::Time WaitingInput::overtaken_before() const {
  return client::overtaken_before(owner_.impl().shim.get());
}

void client::note_hold_up(Shim* shim, WaitingInput::Time ended) {
  if (shim == nullptr) return;
  const auto records = shim->link().records();
  raise(records->number(control::HeaderNumber::held_up_at), control::second_of(ended));
}

WaitingInput::Time client::doubt_until(Shim* shim) {
  const auto records = shim != nullptr ? shim->link().records() : nullptr;
  if (!records) return WaitingInput::Time::max();
  const std::uint32_t held_up_at = records->number(control::HeaderNumber::held_up_at);
  const std::uint32_t setting = records->number(control::HeaderNumber::doubt_seconds);
  if (records->is_ruined()) return WaitingInput::Time::max();
  const std::int64_t length = setting != 0 ? setting - 1 : control::kDefaultDoubtSeconds;
  if (held_up_at == 0 || length == 0) return WaitingInput::Time::min();
  return time_of(1000 * (held_up_at + length));
}

void WaitingInput::note_hold_up(Time ended) const {
  client::note_hold_up(owner_.impl().shim.get(), ended);
}

WaitingInput::Time WaitingInput::doubt_until() const {
  return client::doubt_until(owner_.impl().shim.get());
}

}  // namespace holdfast
