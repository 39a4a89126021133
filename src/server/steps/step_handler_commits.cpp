// From the application's commits to the links, the table and the next batch.
#include <algorithm>

#include "server/due_rows.hpp"
#include "server/server_impl.hpp"
#include "server/steps/step_handler.hpp"
#include "server/undelivered.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;
using Kind = Step::Kind;

// A batch waits this long for commits, and again while they keep coming. A request whose commit
// misses the batch costs a second sync and a bare acknowledgment. See journal/steps.md.
constexpr auto kWaitForCommits = 500us;
constexpr int kMostWaits = 4;
// It does not wait at all while steps usually take this long.
constexpr auto kTooSlowToAwait = 400us;
// How soon the loop wakes another thread for steps that nobody has taken.
constexpr auto kLookAgain = 1ms;
constexpr unsigned kRollBacksToTell = 8;
// These take about 30 s. One bad message must not shut out its whole address for good.
constexpr unsigned kRollBacksToSetAside = 38;
constexpr std::uint64_t kNumbersReserved = 1024;
constexpr std::size_t kSpareSteps = 4096;
constexpr std::size_t kSpareBytes = 4096;

bool is_small(const Step::Impl& step) {
  return std::max({step.content.capacity(), step.effects.output.capacity(),
                   step.seen_state.capacity(), step.effects.state.capacity()}) <= kSpareBytes &&
         step.lost.empty();
}

}  // namespace

void StepHandler::step() {
  Lock lock(queue_.mutex_);
  if (!std::exchange(queue_.started_, true)) {
    queue_.table_ = &context_->table;
    queue_.mailbox_ = &Server::Impl::of(context_->server).mailbox;
    queue_.has_started_.notify_all();
  }
  queue_.notes_->note_serving(context_->now);
  if (context_->now >= forget_notes_at_) queue_.notes_->forget_inherited();
  for (StepList& delayed = queue_.delayed_;
       !delayed.empty() && delayed.front().since <= context_->now;) {
    if (const Step::Impl& step = delayed.front(); step.roll_backs == kRollBacksToTell) {
      log("a step{} keeps being rolled back, and what follows it may have to wait",
          step.peer == nullptr ? "" : " of " + step.peer->address.to_string());
    }
    if (Step::Impl& step = delayed.front();
        step.roll_backs == kRollBacksToSetAside && step.upstream < 0) {
      set_aside(step);
    }
    queue_.offer(delayed, delayed.front());
  }
  queue_.retry_parked(context_->now);
  for (const auto& [id, paused] : std::exchange(queue_.pauses_, {})) {
    if (Link* const link = context_->find(id)) link->note_steps_paused(paused);
  }
  exchange(false);
  // During a sync, quick steps gather for the next batch, so that one wake-up does for them all.
  const bool gathers = context_->store.syncing() && queue_.steps_are_quick() &&
                       context_->now < woke_at_ + kLookAgain;
  if (!gathers) woke_at_ = context_->now;
  queue_.unlock_and_notify(lock, !gathers);
  flush_log();
}

void StepHandler::before_batch(bool last) {
  Lock lock(queue_.mutex_);
  if (!queue_.serving()) return;
  publish();
  if (!last) await_commits(lock);
  exchange(true);
  if (last) {
    for (DeliveryNote* note : syncing_) note->marks = 0;
    stop_serving(false);
  }
  woke_at_ = context_->now;
  queue_.unlock_and_notify(lock, true);
  flush_log();
}

void StepHandler::await_commits(Lock& lock) {
  if (queue_.usual_step_ >= kTooSlowToAwait) return;
  for (int waits = 0; waits < kMostWaits && queue_.awaited_ > 0; ++waits) {
    const std::size_t before = queue_.awaited_;
    queue_.loop_sleeps_ = false;
    queue_.unlock_and_notify(lock, true);
    lock.lock();
    queue_.loop_awaits_ = true;
    queue_.has_commits_.wait_for(lock, kWaitForCommits, [&] { return queue_.awaited_ == 0; });
    queue_.loop_awaits_ = false;
    if (queue_.awaited_ == before) return;
  }
}

// All under one hold of the lock, so that a batch has exactly the commits up to some moment.
void StepHandler::exchange(bool batch_follows) {
  if (!context_->store.syncing()) {
    for (DeliveryNote* note : syncing_) {
      queue_.end_suspicion(note);
      queue_.notes_->remove(*note);
    }
    syncing_.clear();
  }
  publish();
  std::erase_if(unsaved_, [](const Step::Impl* step) { return step->finished; });
  queue_.changes_.clear();
  for (StepList& finished = queue_.finished_; !finished.empty();) {
    apply(finished.front());
    if (spare_.size() < kSpareSteps && is_small(finished.front())) {
      spare_.splice(spare_.begin(), finished, finished.begin());
    } else {
      finished.pop_front();
    }
  }
  make_closed_steps();
  publish();
  if (batch_follows) {
    for (Step::Impl* step : unsaved_) {
      save_message(*step);
      if (std::exchange(step->awaited, false)) --queue_.awaited_;
    }
    unsaved_.clear();
    for (StepPeer* peer : with_rows_) peer->notes.save_rows(context_->table);
    std::erase_if(with_rows_, [](const StepPeer* peer) { return !peer->notes.needs_rows(); });
    syncing_.swap(applied_);
  }
  context_->table.keep_changes();

  // The end of a sync wakes the loop anyway, and a commit could not have got into that batch.
  queue_.loop_sleeps_ =
      !batch_follows && !context_->store.syncing() && !context_->store.has_changes();
  due_ = context_->now + kHeartbeat;
  if (!queue_.delayed_.empty()) due_ = std::min(due_, queue_.delayed_.front().since);
  if (queue_.ready_count() > 0 && queue_.idle_threads_ > 0) due_ = context_->now + kLookAgain;
  if (!queue_.finished_.empty()) due_ = kAtOnce;
}

void StepHandler::publish() {
  while (!made_.empty()) {
    Step::Impl& step = made_.front();
    step.note = queue_.notes_->inherit(step.kind, step.connection, step.sequence);
    if (step.note != nullptr && step.is(Kind::message)) {
      step.arrived = std::min(step.arrived, past_time(step.note->arrived_ms));
    }
    if (step.note != nullptr && step.note->deaths >= DeliveryNote::kDeathsToGiveUp) {
      give_up_on(step);
    } else {
      if (StepQueue::awaits_evidence(step)) {
        log("a step{} keeps ending the process, and waits until another succeeds",
            step.peer == nullptr ? "" : " of " + step.peer->address.to_string());
        step.awaited = false;
        set_aside(step);
      }
      queue_.add(made_, step);
    }
  }
}

// Until it is committed, nothing but its own connection's steps waits for that connection.
void StepHandler::set_aside(Step::Impl& step) {
  if (step.peer == nullptr || std::exchange(step.set_aside, true)) return;
  ++step.peer->set_aside;
  tell_link(*step.peer);
}

// A row is the application's data, so it is kept for a release that can handle it.
void StepHandler::give_up_on(Step::Impl& step) {
  step.awaited = false;
  if (step.peer == nullptr) {
    log("a due row keeps taking the process down, and waits a minute");
    step.since = context_->now + kPauseForDeadlyRow;
    queue_.delayed_.splice(queue_.delayed_.end(), made_, step.place);
    return;
  }
  break_off(*step.peer, Errc::crashes_application, "its step keeps taking the process down");
  step.undelivered = true;
  queue_.finish(made_, step);
}

void StepHandler::apply(Step::Impl& step) {
  RowTable& table = context_->table;
  if (step.note != nullptr) applied_.push_back(step.note);
  if (step.number >= reserved_numbers_) {
    reserved_numbers_ = step.number + kNumbersReserved;
    table.insert(stored_key(KeySpace::number), store::bytes_of(reserved_numbers_));
  }
  for (const auto& [key, change] : step.effects.changes) {
    if (change.value) {
      context_->batch_bytes += change.value->size();
      table.insert(key, *change.value, change.due);
    } else {
      table.erase(key);
    }
  }
  if (step.is(Kind::message) && !step.row.empty()) table.erase(step.row);
  if (step.undelivered && !step.content.empty()) {
    table.insert(step.is(Kind::message) ? undelivered_message_key(step.connection, step.sequence)
                                        : undelivered_input_key(step.connection),
                 step.content);
  }
  apply_actions(step);
  if (step.effects.sets_state && !step.is(Kind::closed)) {
    queue_.own_peer(step)->notes.link().set_state(step.effects.state);
  }
  if (step.peer != nullptr) apply_to_peer(step, *step.peer);
}

void StepHandler::apply_actions(const Step::Impl& step) {
  std::string_view output = step.effects.output;
  for (const Action& action : step.effects.actions) {
    const std::string_view message = output.substr(0, action.size);
    output.remove_prefix(action.size);
    StepPeer* peer = step.peer;
    if (peer == nullptr || action.connection != step.connection) {
      const auto found = queue_.peers_.find(action.connection);
      if (found == queue_.peers_.end()) continue;
      peer = &found->second;
    }
    Link& link = peer->notes.link();
    if (action.what == Action::kSend) {
      peer->notes.send(message);
      if (peer->notes.needs_rows()) with_rows_.insert(peer);
      continue;
    }
    peer->phase = std::max(peer->phase, StepPeer::Phase::silent);
    if (action.what == Action::kEndOutput) {
      link.end_output();
    } else if (action.what == Action::kBreakOff) {
      break_off(*peer, Errc::aborted, "the application cannot go on with it");
    } else {
      link.close();
      if (!link.saved().has(store::kEndDelivered)) peer->notes.reach(ConnectionNotes::kEnded);
    }
    if (action.what == Action::kAbort) link.abort();
    peer->notes.note_change();
  }
}

void StepHandler::apply_to_peer(const Step::Impl& step, StepPeer& peer) {
  Link& link = peer.notes.link();
  if (step.is(Kind::closed)) {
    peer.notes.erase_rows(context_->table);
    with_rows_.erase(&peer);
    link.discard();
    queue_.peers_.erase(step.connection);
    return;
  }
  peer.notes.note_commit(static_cast<Kind>(step.kind));
  peer.pending_bytes -= step.size;
  pending_bytes_ -= step.size;
  if (--peer.pending == 0 && peer.over) closing_.push_back(step.connection);
  review_pause(peer);
  if (step.is(Kind::message)) peer.arrivals.erase(step.sequence);
  if (step.set_aside) --peer.set_aside;
  tell_link(peer);
}

}  // namespace holdfast::server
