#include "client/waiting_input.hpp"

#include "client/owner_impl.hpp"
#include "control/convert.hpp"
#include "protocol/waiting.hpp"

namespace holdfast {
namespace {

using protocol::Op;
using protocol::Wait;
using std::chrono::milliseconds;
using CallStatus = protocol::Status;
using Status = WaitingInput::Status;

struct WaitingCall {
  protocol::Call call;
  protocol::Waiting waiting;
};

WaitingInput::Time time_of(protocol::Millis time) { return WaitingInput::Time(milliseconds(time)); }

Status status_of(const WaitingCall& entry, std::uint64_t id, const Wait& wait) {
  Status status{
      .session = {id, control::local_of(entry.call.flow), control::peer_of(entry.call.flow)},
      .opened_at = time_of(wait.opened_at),
      .number = entry.waiting.line,
      .waits_since = time_of(wait.began_at),
      .debt = {.set_aside = wait.owed_since == Wait::kSetAside},
      .peer_closed = true};
  if (wait.owed_since > 0) status.debt.since = time_of(wait.owed_since);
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
  status.had_outage = waiting.had_outage;
  status.drops_abandoned = waiting.abandoned == protocol::Abandoned::drop;
  status.is_ours = waiting.is_callers;
  status.peer_closed = waiting.peer_closed;
  return status;
}

protocol::Call call_for(const WaitingInput::Name& session) {
  return {.flow = control::flow_of(session.local, session.peer), .id = session.id};
}

}  // namespace

std::optional<Status> client::look_at_input(Shim* shim, const WaitingInput::Name& session) {
  if (shim == nullptr) return Status{};
  WaitingCall entry{call_for(session)};
  if (shim->calls().call(Op::look, std::span(&entry, 1)) == CallStatus::busy) return std::nullopt;
  if (entry.call.status != CallStatus::ok) return Status{};
  if (entry.waiting.id == session.id) return session_of(entry);
  return entry.waiting.forerunner.id == session.id ? forerunner_of(entry) : Status{};
}

std::optional<Status> WaitingInput::look(const Name& session) const {
  return client::look_at_input(owner_.impl().shim.get(), session);
}

std::optional<std::vector<Status>> WaitingInput::survey(const Address& peer) const {
  std::vector<Status> found;
  const auto& shim = owner_.impl().shim;
  for (WaitingCall entry{call_for({.peer = peer})}; shim;) {
    if (shim->calls().call(Op::survey, std::span(&entry, 1)) == CallStatus::busy)
      return std::nullopt;
    if (entry.call.status == CallStatus::unfinished) continue;
    if (entry.call.status != CallStatus::ok) break;
    found.push_back(session_of(entry));
    if (entry.waiting.forerunner.wait.owed_since > 0) found.push_back(forerunner_of(entry));
  }
  return found;
}

bool WaitingInput::declare(std::span<const std::pair<Name, Debt>> debts) const {
  const auto& shim = owner_.impl().shim;
  if (!shim || debts.empty()) return true;
  std::vector<protocol::Call> calls;
  calls.reserve(debts.size());
  for (const auto& [session, debt] : debts) {
    protocol::Call& call = calls.emplace_back(call_for(session));
    if (debt.ended) call.flags = protocol::kInputEnded;
    if (debt.set_aside) call.input = Wait::kSetAside;
    if (debt.since != Time::max()) {
      call.input = std::max<protocol::Millis>(debt.since.time_since_epoch() / milliseconds(1), 1);
    }
  }
  // Only the second waits for a table that is being moved.
  return shim->calls().call_quietly(Op::owe, calls) != CallStatus::busy ||
         shim->calls().call(Op::owe, std::span(calls)) != CallStatus::busy;
}

}  // namespace holdfast
