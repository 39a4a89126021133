// The schedule's faults, and the excuse that each of them gives.
#include "simulation.hpp"

namespace holdfast::simulation {
namespace {

using Kind = Fault::Kind;
using State = Application::State;

// For a reset that is decided as soon as the application and the daemon are back.
constexpr Time kPromptly = 3 * kSecond;
// For one that waits for the end of the hold, because no owner asks for the session.
constexpr Time kAfterHold = kHold + kPromptly;

}  // namespace

void Simulation::plan_next_fault() {
  if (next_fault_ == scenario_.faults.size()) return;
  const int most = scenario_.faults[next_fault_].within_steps;
  next_fault_step_ = outcome_.steps + scheduler_.dice().between(0, most);
}

void Simulation::inject_due_faults() {
  while (!is_leaping_ && next_fault_ < scenario_.faults.size() &&
         outcome_.steps >= next_fault_step_) {
    const Fault& fault = scenario_.faults[next_fault_];
    if (scheduler_.now() < last_fault_at_ + fault.after) return;
    if (fault.before_confirm && !application_.has_unconfirmed_save()) return;
    ++next_fault_;
    plan_next_fault();
    inject(fault);
    note_unknown_session();
    flush_peer();
    watch();
  }
}

void Simulation::crash(const Fault& fault) {
  if (application_.state() == State::down || application_.state() == State::done) return;
  // It is of no use while there is neither a table nor a daemon.
  const Time wait = host_.filter().is_refilled() ? 0 : host_.daemon_back_at() - scheduler_.now();
  const Time outage = std::max(fault.duration, wait);
  excuses_.application_away(outage);
  application_.crash(outage);
  if (application_.damage_store(fault.damage)) {
    was_store_replaced_ = true;
    excuses_.allow_reset(Ending::store_replaced,
                         application_.saved().ticket ? kPromptly : kAfterHold);
  }
  if (fault.damage == Damage::record_lost && host_.record()) {
    host_.record().reset();
    excuses_.allow_reset(Ending::record_lost, application_.saved().ticket ? kPromptly : kAfterHold);
  }
}

// A table goes in the daemon's hands, which refills it even if it then dies. Or it goes while
// neither the daemon nor the application runs.
void Simulation::lose_table(bool with_crash) {
  const bool is_down =
      with_crash ? application_.state() != State::done : application_.state() == State::down;
  const Time refilled_at = is_down || !host_.filter().is_refilled() ? host_.daemon_back_at() : 0;
  excuses_.nobody_runs_until(refilled_at);
  if (host_.record() && host_.record()->state.version == 0) {
    excuses_.allow_reset(Ending::table_lost_without_version, kAfterHold);
  }
  // Only its answer to a probe can show that a peer has nothing in flight, and a socket that
  // outlives the table gets no input from the copy.
  const Tcp& peer = terminal_.tcp();
  waits_for_peers_timers_ |=
      !is_down || scenario_.peer.family != Family::linux_like || peer.acknowledged() < peer.sent();
  pace_.wait_until(refilled_at);
  clocks_.table_lost();
  host_.lose_table(refilled_at);
  ++outcome_.tables_lost;
}

void Simulation::reboot(Time duration) {
  host_.reboot(duration);
  crash({.duration = duration});
  waits_for_peers_timers_ = true;
  excuses_.allow_reset(Ending::rebooted, kPromptly);
  excuses_.nobody_runs_until(host_.daemon_back_at());
  clocks_.table_lost();
  ++outcome_.tables_lost;
}

// With no entry, no record and no ticket, the host cannot know of a peer until that speaks. It
// is owed its RST when the hold would have ended. A silent one gets none, which is an open bug, and
// it is made to speak so that the rest of the run is still checked.
void Simulation::note_unknown_session() {
  const bool has_ticket = application_.saved().ticket && application_.state() != State::done;
  if (outcome_.tables_lost == 0 || host_.filter().entry() || host_.record() || has_ticket) return;
  if (host_.has_rebooted()) {
    excuses_.allow_reset(Ending::rebooted, kAfterHold);
  } else if (application_.state() != State::done) {
    excuses_.allow_reset(Ending::table_lost_without_version, kAfterHold);
  }
  excuses_.allow_reset(Ending::silent_peer_hangs, 3 * kHold);
  speaks_at_ = scheduler_.now() + 2 * kHold;
}

void Simulation::inject(const Fault& fault) {
  if (scheduler_.tracing()) scheduler_.trace("FAULT {}", text(fault));
  ++outcome_.faults;
  last_fault_at_ = scheduler_.now();
  excuses_.fault_lasts(fault.duration);
  pace_.wait_until(scheduler_.now() + fault.duration);
  switch (fault.kind) {
    case Kind::table_loss_and_crash:
      lose_table(true);
      return crash(fault);
    case Kind::crash:
      return crash(fault);
    case Kind::table_loss:
      return lose_table(false);
    case Kind::reboot:
      return reboot(fault.duration);
    case Kind::freeze:
      excuses_.application_away(fault.duration);
      return application_.freeze(fault.duration);
    case Kind::take_over:
      // Only the daemon can fence an owner.
      if (host_.admits_owners()) application_.take_over(fault.duration);
      return;
    case Kind::slow_sync:
      return application_.stall_disk(fault.duration);
    case Kind::pause:
      return application_.pause(fault.duration);
    case Kind::peer_stops_reading:
      return terminal_.stop_reading(fault.duration);
    case Kind::daemon_absent:
      excuses_.fault_lasts(fault.duration + kPromisedOutage);  // It extends the hold.
      host_.stop_daemon(fault.duration);
      return;
    case Kind::blackout:
      blackout_until_ = scheduler_.now() + fault.duration / 4;
      return;
    case Kind::peer_aborts:
      return terminal_.tcp().abort();
    case Kind::application_aborts:
      if (!application_.is_serving()) return;
      excuses_.allow_reset(Ending::application_aborted, kPromptly);
      application_.abort();
  }
}

}  // namespace holdfast::simulation
