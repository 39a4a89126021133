#include "run/outages.hpp"

#include <algorithm>
#include <csignal>

#include "report/live_view.hpp"
#include "rig/crash.hpp"
#include "run/other_standby.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

constexpr Nanos kExitPatience = 10 * kSecond;
constexpr Nanos kSplicePatience = 15 * kSecond;
constexpr Nanos kTicketPatience = 20 * kSecond;
constexpr Nanos kStatusPeriod = 20 * kMillisecond;
constexpr Nanos kSparingStatusPeriod = 200 * kMillisecond;

}  // namespace

Outage::Outage(const Blow& blow) : Outage(blow, std::unique_lock(blow.host.gateway.turn())) {}

Outage::Outage(const Blow& blow, std::unique_lock<std::mutex> turn)
    : rig_(blow.rig),
      host_(blow.host),
      strike_(blow.strike),
      gateway_(host_.gateway),
      incident_(blow.incident),
      fault_(incident_.fault),
      turn_(std::move(turn)) {
  if (fault_.workers != 0) gateway_.set_workers(fault_.workers);
  if (gateway_.process() == nullptr && fault_.kind != FaultKind::kill &&
      fault_.kind != FaultKind::reboot && fault_.kind != FaultKind::drop_state) {
    throw std::runtime_error(fmt::format("{} needs a running gateway", name_of(fault_.kind)));
  }
}

// Terminals that reconnect are told when it is worth trying: the best case for a rival.
void Outage::begin() {
  incident_.began = now();
  incident_.mark = mark_ = &strike_.mark(incident_.began);
  if (rig_.system.terminals_reconnect) strike_.hold_dials();
}

void Outage::note_return(Nanos time) {
  back_ = time;
  mark_->note_return(host_.stage.host, time);
}

// A connection that has no stored ticket when both the gateway and the table go can only be reset.
// So terminals open none just before that, and every session that a scenario has must survive.
void Outage::let_new_connections_settle() const {
  if (!fault_.loses_table || rig_.system.terminals_reconnect) return;
  strike_.hold_dials();
  sleep_for(50 * kMillisecond);  // A terminal may have been about to connect.
  const auto all_stored = [&] {
    return rig_.judge.findings().flows_stored >= rig_.board.total(&ClassTally::connections);
  };
  if (gateway_.process() != nullptr && !wait_until(now() + kTicketPatience, all_stored)) {
    announce(rig_.board, "some connections still have no stored ticket");
  }
}

// The pauses let each worker make a write that can be undone, and then get stuck in its sync.
void Outage::cut_power() const {
  if (!fault_.power_loss) return;
  host_.watcher.disk().keeping_undo = true;
  sleep_for(50 * kMillisecond);
  host_.watcher.disk().powerless = true;
  sleep_for(10 * kMillisecond);
}

// The store is copied, and each worker then writes one more batch, of which no peer ever hears,
// since its sync does not return. The copy is a sound store, and the next gateway gets it.
void Outage::fork_store() const {
  const ProcessGroup* process = gateway_.process();
  if (process == nullptr) throw std::runtime_error("a fork needs a running gateway");
  // Work piles up behind a stalled sync, so that nearly every session is in that batch.
  host_.disk.during({.kind = FaultKind::disk_stall}, [&] {
    sleep_for((50 + rig_.scenario.application.value_or(Application{}).push_ms) * kMillisecond);
    process->signal_all(SIGSTOP);
    sleep_for(50 * kMillisecond);
    gateway_.copy_store();
    host_.watcher.disk().powerless = true;
  });
  process->signal_all(SIGCONT);
  sleep_for(100 * kMillisecond);
  gateway_.kill();
  host_.watcher.disk().powerless = false;
  gateway_.exchange_store_and_copy();
}

void Outage::kill() {
  if (fault_.standby) return hand_over(SIGKILL);
  let_new_connections_settle();
  begin();
  cut_power();
  if (fault_.fork) fork_store();
  gateway_.send_kill(fault_.signal);
  if (fault_.drop_state) host_.drop_table();
  gateway_.kill();
  come_back();
}

void Outage::reboot() {
  std::unique_lock daemon_turn(host_.daemon.turn());
  let_new_connections_settle();
  begin();
  cut_power();
  rig_.network.unplug_host(host_.stage.host);
  host_.daemon.stop(SIGKILL);
  host_.proxy.stop();
  gateway_.kill();
  host_.daemon.clear_for_reboot(fault_.records);
  rig_.network.replace_host(host_.stage.host);
  sleep_until(incident_.began + from_seconds(fault_.for_s));
  host_.boot();
  daemon_turn.unlock();
  come_back();
}

void Outage::come_back() {
  if (fault_.power_loss) {
    host_.watcher.lose_unsynced(gateway_.store(),
                                Random(rig_.scenario.seed, rig_.board.mark_count));
  }
  gateway_.swap_store(fault_.store);
  if (!fault_.returns) return;
  gateway_.stay_away_until(incident_.began + from_seconds(fault_.for_s));
  const bool loses_state = fault_.store != StoreOnReturn::kept || fault_.fork;
  loses_state ? restart({"--accept-loss"}) : restart();
  await_sessions();
}

void Outage::restart(const std::vector<std::string>& args) {
  predecessor_ = gateway_.start(args);
  note_return(gateway_.process()->started());
  announce(rig_.board, host_.about("a new gateway starts"));
  if (!gateway_.await_persistently(kServing)) incident_.problem = "the new gateway never served";
}

void Outage::kill_worker() {
  const std::vector<pid_t> before = gateway_.worker_pids();
  if (before.empty()) throw std::runtime_error("the gateway has no worker to kill");
  begin();
  incident_.seamless = true;
  ::kill(before[static_cast<std::size_t>(fault_.worker) % before.size()], SIGKILL);
  const auto replaced = [&] { return !std::ranges::includes(before, gateway_.worker_pids()); };
  Nanos not_yet = now();
  const auto look = [&] {
    const Nanos time = now();
    const bool found = replaced();
    if (!found) not_yet = time;
    return found;
  };
  if (!wait_until(now() + kExitPatience, look, kMillisecond))
    incident_.problem = "the worker was not replaced";
  note_return(not_yet);
  await_sessions();
}

void Outage::freeze() {
  begin();
  gateway_.process()->signal_all(SIGSTOP);
  sleep_for(from_seconds(fault_.for_s));
  note_return(now());
  gateway_.process()->signal_all(SIGCONT);
  await_sessions();
}

void Outage::crash_loop() {
  begin();
  Random random(rig_.scenario.seed, rig_.board.mark_count);
  for (int round = 0; round < fault_.times; ++round) {
    gateway_.kill();
    gateway_.start();
    sleep_for(from_seconds(fault_.up_s * random.unit()));
  }
  gateway_.kill();
  restart();
  await_sessions();
}

void Outage::upgrade() { hand_over(SIGTERM); }

void Outage::hand_over(int signal) {
  if (gateway_.process() == nullptr) throw std::runtime_error("a standby needs a running gateway");
  const bool has_standby = !rig_.system.daemon.empty();
  std::optional<OtherStandby> other;
  if (has_standby) {
    if (fault_.other_standby != StandbyMishap::none) {
      other.emplace(host_.stage, gateway_, fault_.other_standby);
    }
    predecessor_ = gateway_.start({"--standby"});
    if (!gateway_.await(kStandingBy))
      throw std::runtime_error("the standby did not start:\n" + gateway_.log().tail());
  }
  ProcessGroup& old = has_standby ? *predecessor_ : *gateway_.process();
  begin();
  incident_.seamless = true;
  note_return(incident_.began);
  if (signal == SIGKILL) {
    if (fault_.signal == KillSignal::abort) crash_workers(old);
    old.signal_all(signal);
  } else {
    old.signal_leader(signal);
  }
  if (!old.wait_until_gone(now() + kExitPatience))
    incident_.problem = "the old gateway ignored SIGTERM";
  if (signal != SIGKILL) gateway_.note_end_of_predecessor(old);
  if (!has_standby) gateway_.start();
  predecessor_.reset();
  if (other && other->may_have_a_store()) {
    announce(rig_.board, "the other standby may have a store, and is ended");
    other->end();
  }
  if (!gateway_.await(kServing)) incident_.problem = "the new gateway never served";
  if (other) other->end();
  await_sessions();
}

void Outage::take_over() {
  if (rig_.system.name != "holdfast") return kill();
  begin();
  incident_.seamless = !fault_.frozen;
  if (fault_.frozen) gateway_.process()->signal_all(SIGSTOP);
  sleep_for(from_seconds(fault_.for_s));
  restart({"--take-over"});
  await_sessions();
  predecessor_->signal_all(SIGCONT);
  if (!predecessor_->wait_until_gone(now() + kExitPatience)) {
    incident_.problem = "the old gateway went on after it was fenced";
  }
  incident_.replaced = now();
  gateway_.note_end_of_predecessor(*predecessor_);
}

void Outage::drop_state() {
  if (gateway_.process() == nullptr) return host_.drop_table();
  begin();
  incident_.seamless = true;
  note_return(incident_.began);
  host_.drop_table();
  await_sessions();
}

void Outage::await_sessions() {
  incident_.replaced = now();
  strike_.note_return();
  turn_.unlock();
  if (fault_.store != StoreOnReturn::kept || fault_.records != RecordsOnReturn::kept) return;
  const std::size_t marks = rig_.board.mark_count;
  // Each look starts a program, and all hosts together must not keep the rig's cores busy. On a
  // machine of its own, a host's cores are also the rig's.
  const Nanos period = rig_.part.is_whole()
                           ? kStatusPeriod * std::max(rig_.scenario.hosts_struck_by(fault_) / 2, 1U)
                           : kSparingStatusPeriod;
  const auto overtaken = [&] { return rig_.board.mark_count != marks; };
  if (!wait_until(
          now() + kSplicePatience, [&] { return overtaken() || has_all_sessions(); }, period) ||
      overtaken()) {
    return;
  }
  incident_.all_spliced = now() - back_;
  announce(rig_.board, host_.about(fmt::format("every session is back after {:.3f} s",
                                               to_seconds(*incident_.all_spliced))));
}

// Sessions that come and go by themselves cannot be counted on.
bool Outage::has_all_sessions() const {
  const std::uint32_t host = host_.stage.host;
  std::int64_t open = 0;
  std::int64_t wanted = 0;
  for (std::size_t index = 0; index < rig_.scenario.classes.size(); ++index) {
    const TrafficClass& traffic = rig_.scenario.classes[index];
    const bool opens_later = rig_.board.start + from_seconds(traffic.opens_at_s) > incident_.began;
    if (traffic.requests_per_session != 0 || opens_later) continue;
    const ClassTally& tally = rig_.board.classes.at(index);
    open += tally.open_at.at(host);
    wanted += rig_.scenario.sessions_at(host, index) - tally.finished_at.at(host);
  }
  if (open < wanted) return false;
  if (rig_.system.daemon.empty()) return true;
  const std::optional<SessionCounts> counts = host_.daemon.status();
  return counts && counts->held == 0 && counts->live >= wanted;
}

}  // namespace drill
