#include "scenario/load_faults.hpp"

#include <algorithm>
#include <array>

namespace drill {
namespace {

constexpr auto kStoreNames = std::to_array<std::string_view>({"kept", "empty", "old-copy"});
constexpr auto kRecordNames = std::to_array<std::string_view>({"kept", "deleted", "other-boot"});
constexpr auto kSignalNames = std::to_array<std::string_view>({"kill", "abort"});

std::vector<std::string_view> class_names(const Scenario& scenario) {
  std::vector<std::string_view> names;
  names.reserve(scenario.classes.size());
  for (const TrafficClass& traffic : scenario.classes) names.emplace_back(traffic.name);
  return names;
}

void read_return(Fields& in, Fault& fault) {
  in.number("outage_s", fault.for_s, 0, kDay);
  in.number("workers", fault.workers, 1, kMaxWorkers);
  in.flag("returns", fault.returns);
  in.flag("power_loss", fault.power_loss);
  fault.store = static_cast<StoreOnReturn>(in.choice("store", kStoreNames));
}

void read_other_standby(Fields& in, Fault& fault) {
  fault.other_standby = static_cast<StandbyMishap>(in.choice("other_standby", kMishapNames));
}

void read_kill(Fields& in, Fault& fault) {
  read_return(in, fault);
  fault.signal = static_cast<KillSignal>(in.choice("signal", kSignalNames));
  in.flag("drop_state", fault.drop_state);
  in.flag("fork", fault.fork);
  in.flag("standby", fault.standby);
  if (fault.standby) read_other_standby(in, fault);
  const bool harms_store = fault.power_loss || fault.store != StoreOnReturn::kept;
  if (fault.fork && harms_store) in.refuse("fork", "cannot go with power_loss or store");
  if (fault.fork && fault.signal == KillSignal::abort) in.refuse("signal", "cannot go with fork");
  if (fault.standby &&
      (harms_store || fault.fork || fault.drop_state || fault.for_s > 0 || !fault.returns)) {
    in.refuse("standby", "takes over at once, so only workers and signal can go with it");
  }
}

void read_length(Fields& in, Fault& fault) {
  in.require("for_s");
  in.number("for_s", fault.for_s, 0, kDay);
}

void read_affected_classes(Fields& in, Fault& fault, const Scenario& scenario) {
  const std::vector<std::string_view> names = class_names(scenario);
  for (const std::size_t index : in.choices("classes", names)) {
    fault.classes.emplace_back(names[index]);
  }
}

void read_command(Fields& in, Fault& fault, const Scenario& scenario) {
  std::vector<std::string_view> places = class_names(scenario);
  places.insert(places.begin(), {"gateway", "router"});
  in.require("command");
  in.text("command", fault.command);
  fault.where = places[in.choice("where", places)];
}

// Each kind reads only the keys that mean something to it, so that the rest are refused.
void read_fault_details(Fields& in, Fault& fault, const Scenario& scenario) {
  switch (fault.kind) {
    case FaultKind::kill:
      return read_kill(in, fault);
    case FaultKind::reboot:
      fault.records = static_cast<RecordsOnReturn>(in.choice("version_records", kRecordNames));
      return read_return(in, fault);
    case FaultKind::kill_worker:
      return in.number("worker", fault.worker, 0, scenario.gateway.workers - 1);
    case FaultKind::crash_loop:
      in.number("times", fault.times, 1, 1000);
      return in.number("up_s", fault.up_s, 0, 60);
    case FaultKind::take_over:
      in.flag("frozen", fault.frozen);
      in.number("outage_s", fault.for_s, 0, kDay);
      return in.number("workers", fault.workers, 1, kMaxWorkers);
    case FaultKind::upgrade:
      read_other_standby(in, fault);
      return in.number("workers", fault.workers, 1, kMaxWorkers);
    case FaultKind::disk_slow:
      in.number("sync_ms", fault.sync_ms, 0, 60'000);
      return read_length(in, fault);
    case FaultKind::link:
      read_link(in, fault.link);
      [[fallthrough]];
    case FaultKind::blackout:
      read_affected_classes(in, fault, scenario);
      return read_length(in, fault);
    case FaultKind::run:
      return read_command(in, fault, scenario);
    case FaultKind::drop_state:
      return in.flag("after_return", fault.after_return);
    case FaultKind::daemon_restart:
    case FaultKind::copy_store:
      return;
    default:
      return read_length(in, fault);
  }
}

void read_affected_hosts(Fields& in, Fault& fault, const Scenario& scenario) {
  if (fault.harms_links() || fault.where != "gateway") return;
  in.number("hosts", fault.hosts, 1, scenario.hosts);
  in.number("spread_s", fault.spread_s, 0, kDay);
  if (fault.records == RecordsOnReturn::other_boot && scenario.hosts > 1) {
    in.refuse("version_records", "cannot be other-boot with several hosts, which share a boot id");
  }
}

}  // namespace

void read_link(Fields& in, Link& link) {
  in.number("rtt_ms", link.rtt_ms, 0, 10'000);
  in.number("jitter_ms", link.jitter_ms, 0, 10'000);
  in.number("loss_percent", link.loss_percent, 0, 100);
  in.number("reorder_percent", link.reorder_percent, 0, 100);
  in.number("duplicate_percent", link.duplicate_percent, 0, 100);
  in.number("corrupt_percent", link.corrupt_percent, 0, 100);
}

void read_fault(Fields& in, Scenario& scenario) {
  Fault fault;
  in.require("kind");
  in.require("at_s");
  fault.kind = static_cast<FaultKind>(in.choice("kind", kFaultNames));
  in.number("at_s", fault.at_s, 0, scenario.duration_s);
  if (!scenario.faults.empty() && fault.at_s < scenario.faults.back().at_s) {
    in.refuse("at_s", "is earlier than that of the fault above");
  }
  if (scenario.faults.size() == kMaxFaults / 2) in.refuse("kind", "starts one fault too many");
  read_fault_details(in, fault, scenario);
  read_affected_hosts(in, fault, scenario);
  in.number("most_lost", fault.most_lost, 0, 1e9);
  const auto copies = [](const Fault& each) {
    return each.kind == FaultKind::copy_store || each.fork;
  };
  if (fault.store == StoreOnReturn::old_copy && std::ranges::none_of(scenario.faults, copies)) {
    in.refuse("store", "needs a copy-store fault or a fork before it");
  }
  scenario.faults.push_back(std::move(fault));
}

void read_soak(Fields& in, Soak& soak) {
  in.require("faults");
  in.number("faults", soak.faults, 1, kMaxFaults / 2.0);
  in.number("gap_s", soak.gap_s, 0, 3600);
  in.number("longest_s", soak.longest_s, 0, 20);
  in.number("together_percent", soak.together_percent, 0, 100);
  for (const std::size_t index : in.choices("kinds", kFaultNames)) {
    const auto kind = static_cast<FaultKind>(index);
    if (kind == FaultKind::run || kind == FaultKind::copy_store) {
      in.refuse("kinds", "cannot hold run or copy-store");
    }
    soak.kinds.push_back(kind);
  }
}

}  // namespace drill
