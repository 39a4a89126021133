#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

// What a scenario file says. docs/drill.md describes each key; the defaults are here.
namespace drill {

inline constexpr std::size_t kMaxClasses = 32;
inline constexpr std::uint32_t kMaxHosts = 64;
inline constexpr std::size_t kMaxFaults = 1024;

using Sysctls = std::map<std::string, std::string>;

struct Range {
  std::uint64_t min = 0;
  std::uint64_t max = 0;
  [[nodiscard]] double mean() const { return static_cast<double>(min + max) / 2; }
};

// Each chance applies to each direction.
struct Link {
  double rtt_ms = 0;
  double jitter_ms = 0;
  double loss_percent = 0;
  double reorder_percent = 0;
  double duplicate_percent = 0;
  double corrupt_percent = 0;
};

// Of each direction of a bottleneck.
struct Capacity {
  double packets_per_s = std::numeric_limits<double>::infinity();
  double mbit_per_s = std::numeric_limits<double>::infinity();
  std::uint32_t queue = 1000;  // Packets.

  [[nodiscard]] double seconds_for(double bytes) const {
    return std::max(1 / packets_per_s, bytes * 8 / 1e6 / mbit_per_s);
  }
};

struct PeerTcp {
  Sysctls sysctls;
  std::string congestion = "cubic";
  bool nagle = false;
  int send_buffer = 0;  // Zero leaves this and the settings below to the kernel.
  int receive_buffer = 0;
  int keepalive_s = 0;
  int keepalive_count = 3;
  double user_timeout_s = 0;

  // Zero if it is the kernel's default.
  [[nodiscard]] int retries2() const;
  // Whether it gives up by a rule of its own.
  [[nodiscard]] bool is_impatient() const {
    return user_timeout_s > 0 || keepalive_s != 0 || retries2() != 0;
  }
};

// `together` is even, with every session in the same phase.
enum class Arrivals : std::uint8_t { poisson, even, together };

struct TrafficClass {
  std::string name;
  std::uint32_t count = 1;
  double rate = 0;  // Requests a second from the mean session. Infinity is flat out.
  double skew = 0;
  Arrivals arrivals = Arrivals::poisson;
  double opens_at_s = 0;  // Unless it is zero, all connect then, and their first requests fall due.
  double patience_s = 0;  // Unless it is zero, a terminal that has waited so long dials again.
  Range request_bytes{200, 200};
  Range reply_bytes{100, 100};
  std::uint32_t pipeline = 1;
  std::vector<std::uint64_t> split;  // Offsets in a frame at which a write ends.
  double split_gap_ms = 0;
  double read_bytes_per_s = 0;  // Zero is unlimited.
  double read_pause_at_s = 0;
  double read_pause_for_s = 0;
  std::uint32_t requests_per_session = 0;  // Zero never closes.
  bool bulk = false;
  bool ipv6 = false;
  PeerTcp tcp;
  Link link;
  std::optional<Capacity> bottleneck;  // Each branch has its own.
  std::uint32_t branches = 1;
};

enum class FaultKind : std::uint8_t {
  kill,
  kill_worker,
  freeze,
  crash_loop,
  upgrade,
  take_over,
  reboot,
  daemon_kill,
  daemon_freeze,
  daemon_restart,
  drop_state,
  copy_store,
  disk_slow,
  disk_stall,
  disk_fail,
  disk_full,
  link,
  blackout,
  run,
};

// In the order of FaultKind.
inline constexpr auto kFaultNames = std::to_array<std::string_view>(
    {"kill", "kill-worker", "freeze", "crash-loop", "upgrade", "take-over", "reboot", "daemon-kill",
     "daemon-freeze", "daemon-restart", "drop-state", "copy-store", "disk-slow", "disk-stall",
     "disk-fail", "disk-full", "link", "blackout", "run"});
static_assert(kFaultNames.size() == static_cast<std::size_t>(FaultKind::run) + 1);

constexpr std::string_view name_of(FaultKind kind) {
  return kFaultNames.at(static_cast<std::size_t>(kind));
}

enum class KillSignal : std::uint8_t { kill, abort };
enum class StoreOnReturn : std::uint8_t { kept, empty, old_copy };
enum class RecordsOnReturn : std::uint8_t { kept, deleted, other_boot };
enum class StandbyMishap : std::uint8_t { none, killed, frozen, slow };
inline constexpr auto kMishapNames =
    std::to_array<std::string_view>({"none", "killed", "frozen", "slow"});

struct Fault {
  FaultKind kind = FaultKind::kill;
  double at_s = 0;
  double for_s = 0;                 // The outage, or how long the condition lasts.
  std::uint32_t hosts = kMaxHosts;  // It strikes those with a lower index.
  double spread_s = 0;              // From the first host's return to the last one's.
  bool returns = true;
  KillSignal signal = KillSignal::kill;
  StoreOnReturn store = StoreOnReturn::kept;
  RecordsOnReturn records = RecordsOnReturn::kept;
  bool fork = false;
  bool standby = false;
  StandbyMishap other_standby = StandbyMishap::none;  // What befalls a second one, if there is one.
  bool power_loss = false;
  bool drop_state = false;
  bool after_return = false;
  bool loses_table = false;  // Along with the gateway. Set by note_table_losses().
  bool frozen = true;
  int workers = 0;  // Zero keeps the number.
  int worker = 0;
  int times = 5;
  double up_s = 0.2;
  double sync_ms = 50;
  Link link;
  std::vector<std::string> classes;  // Empty means all.
  std::string command;
  std::string where = "gateway";
  std::int64_t most_lost = std::numeric_limits<std::int64_t>::max();
  std::size_t number = 0;  // Its place among the whole fleet's. Set by share_of().

  [[nodiscard]] bool strikes(const TrafficClass& traffic) const {
    return classes.empty() || std::ranges::count(classes, traffic.name) != 0;
  }
  [[nodiscard]] double longest_s() const { return for_s + spread_s; }
  [[nodiscard]] bool harms_links() const {
    return kind == FaultKind::link || kind == FaultKind::blackout;
  }
  [[nodiscard]] bool stalls_disk() const {
    return kind >= FaultKind::disk_slow && kind <= FaultKind::disk_full;
  }
};

struct Soak {
  std::uint32_t faults = 0;
  double gap_s = 1;
  double longest_s = 1;
  double together_percent = 25;
  std::vector<FaultKind> kinds;
};

enum class TlsVersion : std::uint8_t { none, v1_2, v1_3 };
inline constexpr auto kTlsNames = std::to_array<std::string_view>({"none", "1.2", "1.3"});

struct GatewaySettings {
  int workers = 2;
  std::vector<std::string> args;
  std::string congestion = "cubic";
  Sysctls sysctls;
  double sync_ms = 0;
  double disk_mb_per_s = 0;       // Zero is unlimited.
  std::uint32_t state_bytes = 0;  // Zero leaves it to the gateway.
  std::uint32_t heap_mib = 0;     // What each worker takes beside its sessions' memory.
  bool store_key = false;
  TlsVersion tls = TlsVersion::none;
  bool offload = true;
  std::size_t cores = 16;  // The most that it gets.
  std::size_t receive_cores = 16;
  std::size_t spare_cores = 0;
};

// The drill's own application, which then stands in for the reference gateway.
struct Application {
  bool speaks_first = false;
  unsigned push_ms = 0;  // Zero never pushes.
  bool relays = false;
  double upstream_opens_at_s = 0;
  double upstream_answer_ms = 0;
};

struct DaemonSettings {
  int hold_seconds = 60;
  std::string settings;  // TOML, for the top of the daemon's file.
  std::string service;   // TOML, for its [[service]].
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 0;
  double opening_s = 0;  // Each class opens its sessions evenly over this long.
  double warmup_s = 1;
  double duration_s = 5;
  double drain_s = 30;
  double last_requests_per_s = 50'000;
  bool resets_expected = false;
  std::uint32_t hosts = 1;
  std::uint32_t other_hosts = 0;  // Of the fleet, which other programs run. Set by share_of().
  std::uint32_t addresses = 0;    // Unless it is zero, all classes share so many, as behind a NAT.
  GatewaySettings gateway;
  std::optional<Application> application;
  DaemonSettings daemon;
  std::optional<Capacity> bottleneck;
  std::vector<TrafficClass> classes;
  std::vector<Fault> faults;  // By time.
  Soak soak;

  [[nodiscard]] std::uint64_t sessions() const;
  // The sessions of all classes are dealt to the hosts in turn.
  [[nodiscard]] std::uint32_t host_of(std::size_t class_index, std::uint32_t rank) const;
  [[nodiscard]] std::uint32_t sessions_at(std::uint32_t host, std::size_t class_index) const;
  [[nodiscard]] std::uint32_t hosts_struck_by(const Fault& fault) const {
    return std::min(hosts, fault.hosts);
  }
  [[nodiscard]] bool relays() const { return application && application->relays; }
};

// Throws std::runtime_error that names the file and line of the first mistake.
Scenario load_scenario(const std::filesystem::path& file);

// Marks the faults that lose table and gateway together, alone or with another of these.
void note_table_losses(std::vector<Fault>& faults);

// One host's part in a fault. Its share of the spread lengthens its outage, or is a delay if the
// fault has no outage.
struct HostsPart {
  Fault fault;
  double delay_s = 0;
};
HostsPart part_of(std::uint32_t host, const Fault& fault, const Scenario& scenario);

// The scenario of one host that has machines of its own: its terminals, its parts in the faults,
// and its share of the bottleneck's rates. Throws if the scenario cannot be divided so.
Scenario share_of(std::uint32_t host, const Scenario& scenario);

// Multiplies each class's count, keeping one session at least, the number of workers, and each
// bottleneck's rates and queue.
void scale(Scenario& scenario, double factor);

// The factor, at most 1, at which this many cores and bytes of memory carry the scenario.
double factor_that_fits(const Scenario& scenario, std::size_t cores, std::uint64_t memory);

// A rough guess at the cores that a class's terminals keep busy.
double estimated_cores(const TrafficClass& traffic);

// The soak's faults, drawn from the seed. Those of one step start together.
std::vector<std::vector<Fault>> draw_soak(const Scenario& scenario);

}  // namespace drill
