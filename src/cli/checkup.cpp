#include "cli/checkup.hpp"

#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/utsname.h>

#include <algorithm>
#include <future>

#include "base/check.hpp"
#include "base/memory_limit.hpp"
#include "cli/host_rules.hpp"
#include "cli/kernel_features.hpp"
#include "control/record_layout.hpp"
#include "daemon/datapath/firewall.hpp"
#include "daemon/datapath/hooks.hpp"
#include "daemon/datapath/obstacles.hpp"
#include "daemon/datapath/setup.hpp"
#include "daemon/datapath/tcp_options.hpp"
#include "daemon/sys/files.hpp"

namespace holdfast::daemon {
namespace {

namespace fs = std::filesystem;
using Level = Finding::Level;

constexpr u64 kMiB = 1 << 20;
constexpr u64 kEntryOverheadBytes = 128;  // The kernel's share of a hash entry, with its bucket.
constexpr u64 kRecordBytes = sizeof(control::RecordSlot) * 5 / 4;  // With the file's spare slots.
constexpr u64 kDaemonBytes = 128 * kMiB;  // Its own memory, and the verifier's while it loads.
constexpr const char* kPrivileges = "allow it CAP_SYS_ADMIN, CAP_NET_ADMIN and the bpf system call";

class Checkup {
 public:
  // `test` returns what it found, or throws what is wrong.
  template <typename Test>
  bool run(const std::string& subject, Level if_wrong, const std::string& fix, Test test) {
    try {
      findings_.push_back({Level::ok, subject, test(), ""});
      return true;
    } catch (const std::exception& error) {
      findings_.push_back({if_wrong, subject, error.what(), fix});
      return false;
    }
  }

  void add(Finding finding) { findings_.push_back(std::move(finding)); }

  std::vector<Finding> take() { return std::move(findings_); }

 private:
  std::vector<Finding> findings_;
};

u64 number_in(const fs::path& file, std::string_view label = "") {
  const std::string text = read_to_end(file);
  return std::stoull(text.substr(text.find(label) + label.size()));
}

// The packaged unit runs as root, but with no capability that overrides a file's permissions.
bool is_closed_to_unit(const std::string& path) {
  struct stat file{};
  if (stat(path.c_str(), &file) != 0) return false;
  if (file.st_uid == 0) return (file.st_mode & S_IRUSR) == 0;
  return (file.st_mode & (file.st_gid == 0 ? S_IRGRP : S_IROTH)) == 0;
}

std::string check_filter() {
  const Tables tables = Tables::create({.sessions = 8, .handshakes = 1024, .input_copy_mib = 1});
  std::vector<std::future<Program>> loading;
  loading.reserve(kPrograms.size());
  for (const char* name : kPrograms) {
    loading.push_back(std::async(std::launch::async, [&, name] { return tables.load(name); }));
  }
  for (auto& program : loading) program.get();
  return "the kernel accepts it";
}

std::string check_firewall(const Config& config) {
  const std::string ruleset = list_ruleset();
  const std::string missing = find_missing_rule(ruleset, config);
  if (!missing.empty()) fail("{}", missing);
  const std::string limit = find_syn_limit(ruleset, config);
  if (!limit.empty()) fail("{}, and each resume replays one", limit);
  return "no nftables rule is known to stop protected sessions";
}

// A control group is charged for the tables, and for the version records on their tmpfs.
std::string check_memory(const Config& config) {
  const Sizes& sizes = config.sizes;
  const u64 tables = sizes.sessions * (sizeof(filter::Entry) + 2 * sizeof(filter::Line) +
                                       3 * kEntryOverheadBytes) +
                     sizes.handshakes * 2 * kEntryOverheadBytes +
                     sizes.input_copy_mib * kMiB * 3 / 2 + sizes.reserved_copy_bytes() * 9 / 8;
  const u64 needed = tables + config.services.size() * sizes.sessions * kRecordBytes + kDaemonBytes;
  const u64 available = number_in("/proc/meminfo", "MemAvailable:") * 1024;
  const u64 limit = memory_limit();
  const auto text = fmt::format(
      "the tables take about {} MiB, or {} MiB with the daemon and its records, and {}",
      tables / kMiB, needed / kMiB,
      limit < available ? fmt::format("this container or unit is limited to {} MiB", limit / kMiB)
                        : fmt::format("{} MiB are available", available / kMiB));
  if (needed > std::min(limit, available)) fail("{}", text);
  return text;
}

std::string check_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const auto text = fmt::format("a process may open {} files", limit.rlim_max);
  if (limit.rlim_max < 8192) fail("{}", text);
  return text;
}

std::string check_backlog() {
  const u64 backlog = number_in("/proc/sys/net/core/somaxconn");
  if (backlog < 4096) fail("net.core.somaxconn is {}, so a burst of terminals will wait", backlog);
  return fmt::format("net.core.somaxconn is {}", backlog);
}

std::string check_tcp_options() {
  const std::vector<std::string> off = TcpOptions().switched_off();
  if (!off.empty())
    fail("{} is off; sessions that began before that need it to resume", off.front());
  return "timestamps and window scaling are on";
}

std::string check_state_dir(const fs::path& state_dir) {
  fs::path nearest = fs::absolute(state_dir);
  while (!fs::exists(nearest)) nearest = nearest.parent_path();
  if (!fs::is_directory(nearest)) fail("{} is not a folder", nearest.native());
  check(access(nearest.c_str(), W_OK), "{}", nearest.native());
  const u64 free = fs::space(nearest).available / kMiB;
  if (free < 128) fail("{} has only {} MiB free", nearest.native(), free);
  return fmt::format("{} is writable, with {} MiB free", nearest.native(), free);
}

std::string check_records(const Config& config) {
  fs::path nearest = fs::absolute(config.socket).parent_path();
  while (!fs::exists(nearest)) nearest = nearest.parent_path();
  struct statfs system{};
  check(statfs(nearest.c_str(), &system), "{}", nearest.native());
  if (system.f_type != TMPFS_MAGIC && system.f_type != RAMFS_MAGIC) {
    fail("the version records beside the socket are on a disk, at {}, so commits can wait for it",
         nearest.native());
  }
  return fmt::format("the version records are in memory, at {}, with {} MiB free", nearest.native(),
                     fs::space(nearest).available / kMiB);
}

std::string check_link(const Link& link, const Config& config) {
  if (const char* reason = why_not_covered(link, config)) {
    return fmt::format("left alone: {}", reason);
  }
  u32 others = 0;
  bool attached = false;
  for (const auto direction : kDirections) {
    const Hook hook{link.index, direction};
    hook.check_room();
    for (const u32 id : hook.program_ids()) {
      const auto program = Program::by_id(id);
      if (program && is_ours(*program)) {
        attached = true;
      } else {
        ++others;
      }
    }
  }
  return fmt::format("{}{}",
                     attached ? "the filter is attached" : "the daemon will attach the filter",
                     others == 0 ? "" : fmt::format(", ahead of {} other programs", others));
}

void check_links(Checkup& checkup, const Config& config) {
  checkup.run("interfaces", Level::error, "list the interfaces that have the service's addresses",
              [&] {
                refuse_lower_interfaces(config);
                return config.interfaces ? "only those listed, and loopback" : "all of them";
              });
  const std::vector<Link> links = list_links();
  for (const Link& link : links) {
    checkup.run("interface " + link.name, Level::error, "mend that, and run the check again",
                [&] { return check_link(link, config); });
  }
  for (const std::string& name : config.interfaces.value_or(std::vector<std::string>())) {
    if (std::ranges::count(links, name, &Link::name) > 0) continue;
    checkup.run("interface " + name, Level::warning,
                "correct `interfaces`, unless it appears later; it is covered when it does",
                []() -> std::string { fail("there is no such interface"); });
  }
}

bool check_features(Checkup& checkup) {
  utsname system{};
  uname(&system);
  for (const KernelFeature& feature : kernel_features()) {
    try {
      feature.trial();
    } catch (const std::exception& error) {
      const auto* refusal = dynamic_cast<const std::system_error*>(&error);
      const bool forbidden = refusal && refusal->code() == std::errc::operation_not_permitted;
      checkup.add(
          {Level::error, "kernel",
           fmt::format("Linux {} {} {}: {}", system.release,
                       forbidden ? "forbids this process" : "lacks", feature.name, error.what()),
           forbidden ? kPrivileges : "use a kernel with " + feature.source});
      return false;
    }
  }
  checkup.add({Level::ok, "kernel",
               fmt::format("Linux {} has every feature needed, and its hooks are {}",
                           system.release, hook_kind().name),
               ""});
  return true;
}

void check_kernel(Checkup& checkup, const Config& config) {
  if (!check_features(checkup)) return;
  checkup.run("filter", Level::error, "use a kernel that the README names", check_filter);
  checkup.run("nftables", Level::error, "use a kernel that the README names", [&] {
    try_rules(config);
    return "the kernel accepts the rules";
  });
  checkup.run("firewall", Level::warning,
              "accept the service's ports in and out, ahead of any limit or rule about conntrack",
              [&] { return check_firewall(config); });
  std::vector<Obstacle> obstacles;
  try {
    obstacles = find_obstacles(config);
  } catch (const std::exception& error) {
    checkup.add({Level::warning, "obstacles", error.what(), "look for NAT and IPsec by hand"});
  }
  for (const Obstacle& each : obstacles) {
    checkup.add({each.served ? Level::ok : Level::warning, each.kind,
                 fmt::format("service {}: {}", each.service, each.cause),
                 each.served ? "" : each.fix});
  }
  check_links(checkup, config);
  if (find_running().empty()) return;
  if (!checkup.run("upgrade", Level::error, "see \"Upgrade\" in holdfast-operations(7)", [] {
        refuse_old_filter();
        return "this version can read the running filter's tables";
      })) {
    return;
  }
  checkup.run("sessions", Level::error, "correct the file before the daemon is restarted", [&] {
    refuse_unfit(config, Tables::of(find_running().at(0)));
    return "those in the table can go on under this file";
  });
}

}  // namespace

std::vector<Finding> check_host(const std::string& config_file) {
  Checkup checkup;
  Config config;
  checkup.run("config", Level::error, "correct the file, or name another with --config", [&] {
    config = load_config(config_file);
    return fmt::format("{} has {} service{}", config_file, config.services.size(),
                       config.services.size() == 1 ? "" : "s");
  });
  if (is_closed_to_unit(config_file)) {
    checkup.add(
        {Level::warning, "config",
         fmt::format("holdfast.service could not read {}, and so would not start", config_file),
         "make root its owner, and let the owner read it"});
  }
  if (!checkup.run("user", Level::error, "run it with sudo, outside any user namespace", [] {
        if (is_in_user_namespace()) fail("the root of a user namespace may not load the filter");
        if (geteuid() != 0) fail("the other checks need root");
        return "root";
      })) {
    return checkup.take();
  }
  check_kernel(checkup, config);
  checkup.run("memory", Level::warning, "lower max_sessions or input_copy_mib, or allow more",
              [&] { return check_memory(config); });
  checkup.run("files", Level::warning, "raise LimitNOFILE for the daemon and for the gateway",
              check_descriptors);
  checkup.run("backlog", Level::warning, "sysctl net.core.somaxconn=4096", check_backlog);
  checkup.run("tcp", Level::warning, "set it to 1, or leave it if it has been off since boot",
              check_tcp_options);
  checkup.run("state_dir", Level::error, "choose a local folder with 128 MiB free",
              [&] { return check_state_dir(config.state_dir); });
  checkup.run("records", Level::warning, "put `socket` on a tmpfs, such as /run",
              [&] { return check_records(config); });
  return checkup.take();
}

}  // namespace holdfast::daemon
