#include "run/faults.hpp"

#include <csignal>

#include "report/live_view.hpp"
#include "rig/errand.hpp"
#include "run/outages.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

void stop_daemon(Daemon& daemon, int signal, Incident& incident) {
  const std::scoped_lock turn(daemon.turn());
  if (!daemon.stop(signal) && signal == SIGTERM) incident.problem = "the daemon did not end well";
  sleep_for(from_seconds(incident.fault.for_s));
  daemon.start();
}

void freeze_daemon(Daemon& daemon, const Fault& fault) {
  const std::scoped_lock turn(daemon.turn());
  daemon.signal(SIGSTOP);
  sleep_for(from_seconds(fault.for_s));
  daemon.signal(SIGCONT);
}

// The gateway stands still meanwhile, so that the copy shows one moment.
void copy_store(Gateway& gateway) {
  const std::scoped_lock turn(gateway.turn());
  const ProcessGroup* process = gateway.process();
  if (process != nullptr) process->signal_all(SIGSTOP);
  sleep_for(50 * kMillisecond);
  gateway.copy_store();
  if (process != nullptr) process->signal_all(SIGCONT);
}

// In an outage it strikes at once, although the kill still has the gateway's turn.
void drop_state(const Blow& blow) {
  Host& host = blow.host;
  std::unique_lock turn(host.gateway.turn(), std::defer_lock);
  const auto drop_if_away = [&] {
    return !blow.incident.fault.after_return && host.gateway.if_away([&] { host.drop_table(); });
  };
  wait_until(kNever, [&] { return turn.try_lock() || drop_if_away(); }, kMillisecond);
  if (turn) Outage(blow, std::move(turn)).drop_state();
}

void run_command(Rig& rig, const Host& host, Incident& incident) {
  const Fault& fault = incident.fault;
  const auto space = host.stage.space();
  const Namespace* where = fault.where == "router" ? &rig.network.router() : space.get();
  for (std::size_t index = 0; index < rig.scenario.classes.size(); ++index) {
    if (rig.scenario.classes[index].name == fault.where) where = &rig.network.terminals(index);
  }
  const Outcome outcome = run_to_end(
      {.argv{"sh", "-ec", fault.command},
       .environment{host.stage.socket_variable(), "DRILL_STORE=" + host.gateway.store().string(),
                    "DRILL_BIN=" + rig.system.bin.string()},
       .where = where});
  if (!outcome.output.empty()) announce(rig.board, outcome.output);
  if (!outcome.succeeded) incident.problem = "the command failed: " + outcome.output;
}

void deal(const Blow& blow) {
  const auto& [rig, host, strike, incident] = blow;
  const Fault& fault = incident.fault;
  switch (fault.kind) {
    using enum FaultKind;
      // clang-format off
    case kill: return Outage(blow).kill();
    case kill_worker: return Outage(blow).kill_worker();
    case freeze: return Outage(blow).freeze();
    case crash_loop: return Outage(blow).crash_loop();
    case upgrade: return Outage(blow).upgrade();
    case take_over: return Outage(blow).take_over();
    case reboot: return Outage(blow).reboot();
    case drop_state: return drill::drop_state(blow);
    case daemon_kill: return stop_daemon(host.daemon, SIGKILL, incident);
    case daemon_restart: return stop_daemon(host.daemon, SIGTERM, incident);
    case daemon_freeze: return freeze_daemon(host.daemon, fault);
    case copy_store: return drill::copy_store(host.gateway);
    case run: return run_command(rig, host, incident);
    // clang-format on
    case disk_slow:
    case disk_stall:
    case disk_fail:
    case disk_full:
      return host.disk.endure(fault);
    case link:
    case blackout:
      return rig.links.endure(fault);
  }
}

std::string describe(const Fault& fault) {
  std::string text(fault.kind == FaultKind::kill ? "kill -9 the gateway" : name_of(fault.kind));
  if (fault.signal == KillSignal::abort) text = "crash the gateway";
  if (fault.for_s > 0) text += fmt::format(", for {:.3g} s", fault.for_s);
  if (fault.hosts != kMaxHosts) text += fmt::format(", on {} of the hosts", fault.hosts);
  if (fault.spread_s > 0) text += fmt::format(", spread over {:.3g} s", fault.spread_s);
  if (!fault.returns) text += ", for good";
  if (fault.power_loss) text += ", with a power loss";
  if (fault.standby) text += ", with a standby";
  if (fault.other_standby != StandbyMishap::none) {
    text += fmt::format(", beside a standby that is {}",
                        kMishapNames.at(static_cast<std::size_t>(fault.other_standby)));
  }
  if (fault.fork) text += ", with the store forked";
  if (fault.store != StoreOnReturn::kept) text += ", with the store replaced";
  if (fault.records != RecordsOnReturn::kept) text += ", with the version records lost";
  if (fault.drop_state) text += ", with the table lost";
  return text;
}

}  // namespace

Faults::~Faults() {
  if (!threads_.empty()) interrupt();
}

void Faults::start(const Fault& fault) {
  Incident& incident = incidents_.emplace_back(Incident{.fault = fault, .began = now()});
  if (rig_.board.first_fault == 0) rig_.board.first_fault = incident.began;
  announce(rig_.board, describe(fault));
  threads_.emplace_back([this, &incident] {
    error_.catch_from([&] { strike(incident); });
    incident.ended = now();
  });
}

void Faults::finish() {
  threads_.clear();
  error_.throw_if_any();
}

void Faults::strike(Incident& incident) {
  const Fault& fault = incident.fault;
  const bool is_elsewhere = fault.harms_links() || fault.where != "gateway";
  const std::uint32_t count = is_elsewhere ? 1 : rig_.scenario.hosts_struck_by(fault);
  Strike strike(rig_, count);
  std::vector<Incident> parts(count, incident);
  rig_.on_hosts(count, error_, [&](Host& host) {
    const HostsPart part = part_of(host.stage.host, fault, rig_.scenario);
    Incident& own = parts[host.stage.host];
    own.fault = part.fault;
    if (part.delay_s > 0) sleep_for(from_seconds(part.delay_s));
    deal({rig_, host, strike, own});
    if (!own.problem.empty()) own.problem = host.about(own.problem);
  });
  incident.sum_up(parts);
}

}  // namespace drill
