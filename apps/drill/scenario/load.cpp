#include <algorithm>
#include <array>
#include <limits>
#include <random>
#include <stdexcept>

#include "rig/addresses.hpp"
#include "scenario/fields.hpp"
#include "scenario/load_faults.hpp"
#include "scenario/scenario.hpp"

namespace drill {
namespace {

constexpr double kMaxFrame = 1 << 20;

constexpr auto kArrivalNames = std::to_array<std::string_view>({"poisson", "even", "together"});
constexpr auto kCongestionNames = std::to_array<std::string_view>({"cubic", "reno", "bbr"});

void read_capacity(Fields& in, Capacity& capacity) {
  in.number("packets_per_s", capacity.packets_per_s, 1, 1e9);
  in.number("mbit_per_s", capacity.mbit_per_s, 0.01, 1e6);
  in.number("queue", capacity.queue, 1, 1e6);
}

void read_tcp(Fields& in, PeerTcp& tcp) {
  bool options = true;
  in.flag("options", options);
  for (const char* option : {"timestamps", "sack", "window_scaling"}) {
    bool offered = options;
    in.flag(option, offered);
    if (!offered) tcp.sysctls[fmt::format("net.ipv4.tcp_{}", option)] = "0";
  }
  int retries = 0;
  in.number("retries2", retries, 1, 255);
  if (retries != 0) tcp.sysctls["net.ipv4.tcp_retries2"] = std::to_string(retries);
  in.sysctls("sysctl", tcp.sysctls);
  tcp.congestion = kCongestionNames.at(in.choice("congestion", kCongestionNames));
  in.flag("nagle", tcp.nagle);
  in.number("send_buffer", tcp.send_buffer, 1, 1 << 28);
  in.number("receive_buffer", tcp.receive_buffer, 1, 1 << 28);
  in.number("keepalive_s", tcp.keepalive_s, 1, 32'767);
  in.number("keepalive_count", tcp.keepalive_count, 1, 127);
  in.number("user_timeout_s", tcp.user_timeout_s, 0, kDay);
}

void read_class(Fields& in, Scenario& scenario) {
  TrafficClass traffic;
  in.require("name");
  in.text("name", traffic.name);
  if (std::ranges::count(scenario.classes, traffic.name, &TrafficClass::name) != 0) {
    in.refuse("name", "is taken by another class");
  }
  if (scenario.classes.size() == kMaxClasses) {
    in.refuse("name", fmt::format("starts one class too many; the limit is {}", kMaxClasses));
  }
  in.number("count", traffic.count, 1, 1'000'000);
  in.number("rate", traffic.rate, 0, std::numeric_limits<double>::infinity());
  in.number("skew", traffic.skew, 0, 4);
  traffic.arrivals = static_cast<Arrivals>(in.choice("arrivals", kArrivalNames));
  in.number("opens_at_s", traffic.opens_at_s, 0, scenario.duration_s);
  in.number("patience_s", traffic.patience_s, 0.001, kDay);
  in.range("request_bytes", traffic.request_bytes, 16, kMaxFrame);
  in.range("reply_bytes", traffic.reply_bytes, 16, 0x1p40);
  in.number("pipeline", traffic.pipeline, 1, 4096);
  in.rising_numbers("split", traffic.split, kMaxFrame);
  in.number("split_gap_ms", traffic.split_gap_ms, 0, 60'000);
  in.number("read_bytes_per_s", traffic.read_bytes_per_s, 1, 1e11);
  in.table("read_pause", [&](Fields& pause) {
    pause.require("for_s");
    pause.number("at_s", traffic.read_pause_at_s, 0, kDay);
    pause.number("for_s", traffic.read_pause_for_s, 0, kDay);
  });
  in.number("requests_per_session", traffic.requests_per_session, 1, 1e9);
  in.flag("bulk", traffic.bulk);
  in.flag("ipv6", traffic.ipv6);
  in.table("tcp", [&](Fields& tcp) { read_tcp(tcp, traffic.tcp); });
  in.table("link", [&](Fields& link) { read_link(link, traffic.link); });
  in.table("bottleneck", [&](Fields& link) {
    link.number("branches", traffic.branches, 1, kHostsPerClass);
    read_capacity(link, traffic.bottleneck.emplace());
  });
  scenario.classes.push_back(std::move(traffic));
}

void read_gateway(Fields& in, GatewaySettings& gateway) {
  in.number("workers", gateway.workers, 1, kMaxWorkers);
  in.texts("args", gateway.args);
  gateway.congestion = kCongestionNames.at(in.choice("congestion", kCongestionNames));
  in.sysctls("sysctl", gateway.sysctls);
  in.number("sync_ms", gateway.sync_ms, 0, 60'000);
  in.number("disk_mb_per_s", gateway.disk_mb_per_s, 0.01, 1e6);
  in.number("state_bytes", gateway.state_bytes, 1, kMaxFrame);
  in.number("heap_mib", gateway.heap_mib, 1, 1 << 20);
  in.flag("store_key", gateway.store_key);
  gateway.tls = static_cast<TlsVersion>(in.choice("tls", kTlsNames));
  in.flag("offload", gateway.offload);
  in.number("cores", gateway.cores, 1, 16);
  in.number("receive_cores", gateway.receive_cores, 1, 16);
  in.number("spare_cores", gateway.spare_cores, 0, 2);
}

void read_application(Fields& in, Application& application) {
  in.flag("speaks_first", application.speaks_first);
  in.number("push_ms", application.push_ms, 1, 10'000);
  in.flag("relays", application.relays);
  if (!application.relays) return;
  in.number("upstream_opens_at_s", application.upstream_opens_at_s, 0, kDay);
  in.number("upstream_answer_ms", application.upstream_answer_ms, 0, 60'000);
}

// It makes each reply in one piece.
void check_application(Fields& in, const Scenario& scenario) {
  constexpr std::uint64_t kLongestReply = 16 << 20;
  if (scenario.gateway.state_bytes != 0) in.refuse("application", "has a state of fixed size");
  if (scenario.gateway.tls != TlsVersion::none) in.refuse("application", "has no TLS");
  for (const TrafficClass& traffic : scenario.classes) {
    if (traffic.reply_bytes.max > kLongestReply) {
      in.refuse("application", "cannot make replies of over 16 MiB");
    }
  }
}

void read_daemon(Fields& in, DaemonSettings& daemon) {
  in.number("hold_seconds", daemon.hold_seconds, 1, kDay);
  in.verbatim("settings", daemon.settings);
  in.verbatim("service", daemon.service);
}

Scenario load(const std::filesystem::path& file, bool may_borrow);

void borrow_classes(Fields& in, Scenario& scenario, const std::filesystem::path& directory) {
  std::string lender;
  in.text("classes_from", lender);
  if (lender.empty()) return;
  if (!is_regular_file(directory / lender)) in.refuse("classes_from", "names no file");
  Scenario borrowed = load(directory / lender, false);
  double factor = 1;
  in.number("classes_scale", factor, 1e-6, 1000);
  scale(borrowed, factor);
  double rate_factor = 1;
  in.number("classes_rate", rate_factor, 0, 1000);
  for (TrafficClass& traffic : borrowed.classes) {
    traffic.rate = rate_factor == 0 ? 0 : traffic.rate * rate_factor;  // A rate may be infinite.
  }
  in.table("classes_link", [&](Fields& link) {
    for (TrafficClass& traffic : borrowed.classes) read_link(link, traffic.link);
  });
  scenario.classes = std::move(borrowed.classes);
}

void read_scenario(Fields& in, Scenario& scenario) {
  in.number("seed", scenario.seed, 0, 0x1p53);
  in.number("opening_s", scenario.opening_s, 0, 10);
  in.number("warmup_s", scenario.warmup_s, 0, kDay);
  in.number("duration_s", scenario.duration_s, 0.1, kDay);
  in.number("drain_s", scenario.drain_s, 0.1, kDay);
  in.number("last_requests_per_s", scenario.last_requests_per_s, 1, 1e9);
  in.flag("resets_expected", scenario.resets_expected);
  in.number("hosts", scenario.hosts, 1, kMaxHosts);
  in.number("addresses", scenario.addresses, 1, kHostsPerClass);
  in.table("gateway", [&](Fields& table) { read_gateway(table, scenario.gateway); });
  in.table("daemon", [&](Fields& table) { read_daemon(table, scenario.daemon); });
  in.table("bottleneck",
           [&](Fields& table) { read_capacity(table, scenario.bottleneck.emplace()); });
  in.tables("class", [&](Fields& table) { read_class(table, scenario); });
  in.table("application",
           [&](Fields& table) { read_application(table, scenario.application.emplace()); });
  if (scenario.application) check_application(in, scenario);
  in.tables("fault", [&](Fields& table) { read_fault(table, scenario); });
  note_table_losses(scenario.faults);
  in.table("soak", [&](Fields& table) { read_soak(table, scenario.soak); });
}

Scenario load(const std::filesystem::path& file, bool may_borrow) {
  if (!std::filesystem::is_regular_file(file)) {
    throw std::runtime_error(fmt::format("{}: no such scenario file", file.string()));
  }
  Scenario scenario{.name = file.stem(), .seed = std::random_device{}()};
  try {
    Fields::read(toml::parse_file(file.string()), [&](Fields& in) {
      if (may_borrow) borrow_classes(in, scenario, file.parent_path());
      read_scenario(in, scenario);
    });
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
  if (scenario.classes.empty()) {
    throw std::runtime_error(fmt::format("{}:1: a scenario needs a [[class]]", file.string()));
  }
  return scenario;
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& file) { return load(file, true); }

}  // namespace drill
