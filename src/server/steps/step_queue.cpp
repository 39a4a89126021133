// The life of a step: waiting with its peer, ready, out, and finished.
#include "server/steps/step_queue.hpp"

#include <algorithm>

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;
using Kind = Step::Kind;

constexpr Clock::duration kFirstPause = 2ms;
constexpr Clock::duration kLongestPause = 1s;
// Waking a thread costs more than a quicker step does, so one thread takes all such steps. The loop
// wakes another if that one falls behind. See journal/steps.md.
constexpr Clock::duration kWorthAThread = 25us;
// So that one stall does not make all steps seem slow.
constexpr Clock::duration kLongestCounted = 1ms;
constexpr unsigned kUpstreamTurns = 8;

void release_receivers(Step::Impl& step) {
  for (StepPeer* peer : step.effects.receivers) --peer->senders;
  step.effects.receivers.clear();
}

}  // namespace

Step::Impl& StepQueue::make_step(StepList& list, StepList& spare, Kind kind) {
  if (spare.empty()) spare.emplace_back();
  list.splice(list.end(), spare, spare.begin());
  Step::Impl& step = list.back();
  static_cast<holdfast_step&>(step) = {.kind = static_cast<int>(kind), .upstream = -1};
  step.place = std::prev(list.end());
  step.content.clear();
  step.row.clear();
  step.reason = {};
  step.lost.clear();
  step.peer = nullptr;
  step.effects.clear();
  step.note = nullptr;
  step.roll_backs = 0;
  step.set_aside = step.awaited = step.finished = step.undelivered = false;
  return step;
}

bool StepQueue::steps_are_quick() const { return usual_step_ < kWorthAThread; }

void StepQueue::add(StepList& from, Step::Impl& step) {
  if (step.awaited) ++awaited_;
  if (step.peer == nullptr) return offer(from, step);
  move(from, step, step.peer->waiting);
  admit(*step.peer);
}

void StepQueue::admit(StepPeer& peer) {
  while (!peer.waiting.empty()) {
    Step::Impl& step = peer.waiting.front();
    const bool is_message = step.is(Kind::message);
    const std::size_t most = is_message && !peer.exclusive ? step_options_.per_connection : 1;
    if ((peer.discards || peer.broken) && (is_message || step.is(Kind::ended))) {
      step.undelivered = !peer.discards;
      finish(peer.waiting, step);
    } else if (peer.admitted >= most) {
      return;
    } else if (step.is(Kind::ended) && !step_options_.half_close) {
      step.act(Action::kClose, step.connection);
      finish(peer.waiting, step);
    } else {
      ++peer.admitted;
      peer.exclusive = !is_message;
      offer(peer.waiting, step);
    }
  }
}

void StepQueue::finish(StepList& from, Step::Impl& step) {
  step.finished = true;
  if (std::exchange(step.awaited, false)) --awaited_;
  move(from, step, finished_);
}

std::optional<std::size_t> StepQueue::next(Clock::time_point deadline,
                                           std::span<holdfast_step*> steps) {
  Lock lock(mutex_);
  std::size_t count = 0;
  note_return();
  while (!stopped_) {
    const Clock::time_point now = Clock::now();
    while (count < steps.size() && (steps[count] = take_ready(now)) != nullptr) ++count;
    if (count > 0 || wakes_ > 0 || now >= deadline) {
      if (count == 0 && wakes_ > 0) --wakes_;
      if (wakes_ > 0) has_steps_.notify_one();  // This thread may have been woken for one.
      unlock_and_notify(lock, !steps_are_quick());
      return count;
    }
    ++idle_threads_;
    if (deadline == kNever) {
      has_steps_.wait(lock);
    } else {
      has_steps_.wait_until(lock, deadline);
    }
    --idle_threads_;
    thread_is_waking_ = false;
  }
  if (failure_) std::rethrow_exception(failure_);
  return std::nullopt;
}

// One upstream answers for all the terminals, so it cannot wait its turn among them.
StepList& StepQueue::next_ready_list() {
  if (!isolated_.empty()) return isolated_;
  if (!unnoted_.empty() && can_note()) return unnoted_;
  if (ready_from_upstreams_.empty() || (!ready_.empty() && upstream_turns_ >= kUpstreamTurns)) {
    upstream_turns_ = 0;
    return ready_;
  }
  ++upstream_turns_;
  return ready_from_upstreams_;
}

Step::Impl* StepQueue::take_ready(Clock::time_point now) {
  while (serving() && ready_count() > 0 && !keeps_others_back(now)) {
    StepList& ready = next_ready_list();
    Step::Impl& step = ready.front();
    if (step.note != nullptr)
      std::erase_if(left_, [&](auto& each) { return each.second == step.note; });
    if (step.is(Kind::due) && !row_is_still_due(step)) {
      end_suspicion(step.note);
      finish(ready, step);
      continue;
    }
    if (step.note == nullptr && !can_note()) {
      move(ready, step, unnoted_);  // Those that were rolled back must get past it.
      continue;
    }
    if (step.note == nullptr) {
      step.note = &notes_->add({.connection = step.connection,
                                .sequence = step.sequence,
                                .arrived_ms = to_ms(step.arrived),
                                .kind = static_cast<std::uint8_t>(step.kind)});
    }
    step.note->marks = (step.note->marks & DeliveryNote::kLastTry) | DeliveryNote::kOut;
    step.deliveries = ++step.note->deliveries;
    move(ready, step, out_);
    give_out(step, now);
    return &step;
  }
  return nullptr;
}

void StepQueue::give_out(Step::Impl& step, Clock::time_point now) {
  step.queue = shared_from_this();
  step.since = now;
  step.number = next_number_++;
  step.age_ms = std::max<std::int64_t>((now - step.arrived) / 1ms, 0);
  if (step.is(Kind::due)) step.effects.changes[step.row] = {};
  const StepPeer* const peer = own_peer(step);
  if (peer == nullptr) return;
  step.upstream = peer->upstream;
  step.peer_closed = peer->closed ? 1 : 0;
  step.seen_state = peer->state;
  step.seen_state_version = peer->state_version;
  step.state = step.seen_state.data();
  step.state_size = step.seen_state.size();
}

Step::Impl& StepQueue::begin(std::uint64_t connection) {
  const Lock lock(mutex_);
  require_serving();
  StepList none;
  Step::Impl& step = make_step(out_, none, Kind::begun);
  step.connection = connection;
  step.arrived = Clock::now();
  step.deliveries = 1;
  give_out(step, step.arrived);
  step.sequence = next_begun_++;
  return step;
}

void StepQueue::wake() {
  Lock lock(mutex_);
  wakes_ = std::min(wakes_, idle_threads_) + 1;
  lock.unlock();
  has_steps_.notify_one();
}

void StepQueue::note_paused(std::uint64_t connection, bool paused) {
  const Lock lock(mutex_);
  pauses_[connection] = paused;
}

Outcome StepQueue::commit(Step::Impl& step) {
  const Clock::duration took = Clock::now() - step.since;
  Lock lock(mutex_);
  if (!serving()) return Outcome::stopped;
  usual_step_ += (std::min(took, kLongestCounted) - usual_step_) / 16;
  const std::size_t were_ready = ready_count();
  if (conflicts(step)) {
    ++lost_races_;
    take_back(step);
    if (!step.finished) offer(out_, step);
    unlock_and_notify(lock, true);
    return Outcome::conflict;
  }
  for (const auto& [key, change] : step.effects.changes) changes_[key] = &change;
  release_receivers(step);
  finish(out_, step);
  note_success(step);
  for (const Action& action : step.effects.actions) {
    const auto found = action.what == Action::kSend ? peers_.end() : peers_.find(action.connection);
    if (found == peers_.end()) continue;
    StepPeer& target = found->second;
    target.phase = std::max(target.phase, StepPeer::Phase::silent);
    target.discards |= action.what == Action::kClose || action.what == Action::kAbort;
    target.broken |= action.what == Action::kBreakOff;
    admit(target);  // Drops what waits, in the same batch.
  }
  if (step.effects.sets_state) {
    StepPeer& own = *own_peer(step);
    own.state = step.effects.state;
    ++own.state_version;
  }
  if (StepPeer* const peer = step.peer) {
    peer->known = !step.is(Kind::closed);
    --peer->admitted;
    admit(*peer);
  }
  unlock_and_notify(lock, ready_count() > were_ready);
  return Outcome::committed;
}

void StepQueue::take_back(Step::Impl& step) {
  release_receivers(step);
  step.effects.clear();
  if (step.is(Kind::begun)) return finish(out_, step);
  step.note->marks &= ~DeliveryNote::kOut;
  end_suspicion(step.note);
}

void StepQueue::roll_back(Step::Impl& step) noexcept {
  Lock lock(mutex_);
  if (!serving()) return;
  take_back(step);
  if (!step.finished) {
    note_left(*step.note);
    const Clock::duration pause = kFirstPause * (1U << std::min(step.roll_backs++, 16U));
    step.since = Clock::now() + std::min(pause, kLongestPause);
    auto later = delayed_.end();
    while (later != delayed_.begin() && std::prev(later)->since > step.since) --later;
    delayed_.splice(later, out_, step.place);
    if (std::exchange(step.awaited, false)) --awaited_;
  }
  if (std::exchange(loop_sleeps_, false)) mailbox_->wake();
  unlock_and_notify(lock, true);
}

void StepQueue::unlock_and_notify(Lock& lock, bool wake_a_thread) {
  if (!finished_.empty() && std::exchange(loop_sleeps_, false)) mailbox_->wake();
  const bool wake_loop = awaited_ == 0 && std::exchange(loop_awaits_, false);
  wake_a_thread = wake_a_thread && ready_count() > 0 && idle_threads_ > 0 &&
                  !std::exchange(thread_is_waking_, true);
  lock.unlock();
  if (wake_loop) has_commits_.notify_one();
  if (wake_a_thread) has_steps_.notify_one();
}

void StepQueue::stop(std::exception_ptr failure) {
  const Lock lock(mutex_);
  stopped_ = true;
  failure_ = std::move(failure);
  has_steps_.notify_all();
  has_started_.notify_all();
}

void StepQueue::note_listening() {
  const Lock lock(mutex_);
  listening_ = true;
  has_started_.notify_all();
}

// Stored sessions must not wait for their threads until the last of them has been resumed.
void StepQueue::await_start() {
  Lock lock(mutex_);
  has_started_.wait(lock,
                    [this] { return stopped_ || (started_ && (listening_ || !peers_.empty())); });
  if (failure_) std::rethrow_exception(failure_);
}

}  // namespace holdfast::server
