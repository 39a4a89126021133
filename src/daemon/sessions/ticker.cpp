#include "daemon/sessions/ticker.hpp"

#include <algorithm>

#include "protocol/phase.hpp"

namespace holdfast::daemon {

using protocol::Call;
using protocol::Status;

namespace {

// The thread comes round at least twice a second, so a longer gap means that it was stopped.
constexpr Millis kAbsenceMs = 2000;

}  // namespace

// No application can resume without the daemon, so its absence must not use up their time.
void Ticker::make_up_for_absence() {
  // A clock that runs only while this thread does not, so that a long sweep is no absence.
  const Millis time = now() - thread_cpu_time();
  if (!last_seen_at_ || time - *last_seen_at_ >= kAbsenceMs) {
    const auto setup = datapath_.setup();
    std::vector<Call> calls;
    setup->tables->for_each_session([&](const filter::Entry& entry) {
      const auto service = setup->services.find(entry.session.service);
      if (!protocol::is_held(entry.session) || service == setup->services.end()) return;
      const Millis grace =
          std::min(protocol::kPromisedOutageMs, Millis{service->second.hold_seconds} * 1000);
      calls.push_back(
          {.flow = entry.flow, .id = entry.session.facts.id, .delay_ms = static_cast<u32>(grace)});
    });
    if (datapath_.call(protocol::Op::extend, calls) != Status::ok) {
      fail("the filter did not extend the holds, so none may end yet");
    }
  }
  last_seen_at_ = time;
}

void Ticker::follow(const Flow& flow, u64 id, Millis lag) {
  const Millis time = now();
  schedule(flow, id, time + lag + protocol::first_gap(id, time));
}

void Ticker::schedule(const Flow& flow, u64 id, Millis due) {
  due_[id] = due;
  queue_.push({due, flow, id});
}

Millis Ticker::next_due() const { return queue_.empty() ? protocol::kNever : queue_.top().due; }

void Ticker::run_due() {
  const Millis time = now();
  std::vector<Call> calls;
  for (; next_due() <= time; queue_.pop()) {
    const Waiting& next = queue_.top();
    const auto found = due_.find(next.id);
    if (found == due_.end() || found->second != next.due) continue;
    due_.erase(found);
    calls.push_back({.flow = next.flow, .id = next.id});
  }
  tick(calls);
  const Millis ticked = now();
  for (const Call& call : calls) {
    if (call.status == Status::pending) schedule(call.flow, call.id, ticked + call.delay_ms);
  }
}

void Ticker::tick(std::span<Call> calls) {
  make_up_for_absence();
  datapath_.call_widely(protocol::Op::tick, calls);
}

}  // namespace holdfast::daemon
