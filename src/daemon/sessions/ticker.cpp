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

Millis Ticker::next_due() const {
  if (!put_off_.empty()) return put_off_.front().due;
  return queue_.empty() ? protocol::kNever : queue_.top().due;
}

void Ticker::run_due() {
  // The batches double until the credit is spent, so few calls are made in vain.
  for (std::ptrdiff_t batch = 1; !put_off_.empty(); batch *= 2) {
    const auto end = put_off_.begin() + std::min(batch, std::ssize(put_off_));
    const std::vector<Waiting> left = run(std::vector(put_off_.begin(), end));
    put_off_.insert(put_off_.erase(put_off_.begin(), end), left.begin(), left.end());
    if (!left.empty()) break;
  }
  std::vector<Waiting> due;
  for (const Millis time = now(); !queue_.empty() && queue_.top().due <= time; queue_.pop()) {
    due.push_back(queue_.top());
  }
  std::ranges::copy(run(due), std::back_inserter(put_off_));
}

std::vector<Ticker::Waiting> Ticker::run(std::span<const Waiting> ticks) {
  std::vector<Call> calls;
  for (const Waiting& each : ticks) {
    const auto found = due_.find(each.id);
    if (found == due_.end() || found->second != each.due) continue;
    due_.erase(found);
    calls.push_back({.flow = each.flow, .id = each.id});
  }
  tick(calls);
  const Millis ticked = now();
  std::vector<Waiting> put_off;
  for (const Call& call : calls) {
    if (call.status == Status::pending) schedule(call.flow, call.id, ticked + call.delay_ms);
    if (call.status != Status::unfinished) continue;
    due_[call.id] = ticked;
    put_off.push_back({ticked, call.flow, call.id});
  }
  return put_off;
}

void Ticker::tick(std::span<Call> calls) {
  make_up_for_absence();
  datapath_.call_widely(protocol::Op::tick, calls);
}

}  // namespace holdfast::daemon
