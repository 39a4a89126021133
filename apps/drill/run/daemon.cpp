#include "run/daemon.hpp"

#include <sys/mount.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/check.hpp"
#include "read_file.hpp"
#include "rig/addresses.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

constexpr Nanos kPatience = 30 * kSecond;

// A JSON string is also a TOML string.
std::string in_quotes(const std::filesystem::path& path) {
  return nlohmann::json(path.string()).dump();
}

}  // namespace

Daemon::Daemon(const Stage& stage)
    : stage_(stage),
      config_(stage.directory / "holdfast.toml"),
      log_(stage.directory / "daemon.log") {
  stage.mount_runtime();
  const DaemonSettings& settings = stage.scenario.daemon;
  const std::string upstreams =
      stage.scenario.relays()
          ? fmt::format("upstreams = [{}]", in_quotes(upstream_address(stage.scenario).to_string()))
          : "";
  std::ofstream(config_) << fmt::format(
      R"(socket = {}
state_dir = {}
{}

[[service]]
name = "gateway"
port = {}
user = "root"
hold_seconds = {}
{}
{}
)",
      in_quotes(stage.socket()), in_quotes(stage.directory / "state"), settings.settings,
      kServicePort, settings.hold_seconds, upstreams, settings.service);
}

Daemon::~Daemon() { stage_.unmount_runtime(); }

void Daemon::start() {
  if (stage_.system.daemon.empty()) return;
  process_ = stage_.launch({.argv{stage_.system.daemon, "daemon", "--config", config_}}, log_.fd());
  const auto serving = [&] {
    throw_if_dead();
    return status().has_value();
  };
  // The hosts may share their cores, and all of them may be loading their filters now.
  const Nanos hosts = stage_.scenario.hosts + stage_.scenario.other_hosts;
  if (!wait_until(now() + hosts * kPatience, serving, hosts * 5 * kMillisecond)) {
    throw std::runtime_error("the daemon never answered:\n" + log_.tail());
  }
}

bool Daemon::stop(int signal) {
  if (!process_) return true;
  throw_if_dead();
  process_->signal_all(signal);
  if (!process_->wait_until_gone(now() + kPatience)) {
    throw std::runtime_error("the daemon would not stop:\n" + log_.tail());
  }
  return std::exchange(process_, nullptr)->succeeded();
}

// The drill has a mount namespace of its own, so only its own processes see the new boot id.
void Daemon::clear_for_reboot(RecordsOnReturn records) const {
  std::filesystem::remove(stage_.socket());
  if (records == RecordsOnReturn::deleted) {
    stage_.unmount_runtime();
    stage_.mount_runtime();
  }
  if (records != RecordsOnReturn::other_boot) return;
  const std::filesystem::path boot_id = stage_.directory / "boot_id";
  const bool mounted = exists(boot_id);
  std::ofstream(boot_id) << read_file("/proc/sys/kernel/random/uuid");
  if (mounted) return;
  holdfast::check(
      mount(boot_id.c_str(), "/proc/sys/kernel/random/boot_id", nullptr, MS_BIND, nullptr),
      "replace the boot id");
}

void Daemon::signal(int signal) const {
  if (process_) process_->signal_all(signal);
}

void Daemon::throw_if_dead() const {
  if (process_ && process_->leader_exited()) {
    throw std::runtime_error("the daemon exited by itself:\n" + log_.tail());
  }
}

Outcome Daemon::ask(const std::string& subcommand, const std::string& flag) const {
  const auto host = stage_.space();
  return run_to_end({.argv{stage_.system.daemon, subcommand, flag},
                     .environment{stage_.socket_variable()},
                     .where = host.get()},
                    kPatience);
}

std::optional<SessionCounts> Daemon::status() const {
  if (stage_.system.daemon.empty()) return {};
  const Outcome outcome = ask("status", "--json");
  if (!outcome.succeeded) return {};
  const auto service = nlohmann::json::parse(outcome.output).at("services").at(0);
  return SessionCounts{service.at("live"), service.at("held")};
}

void Daemon::drop_state() const {
  if (stage_.system.name != "holdfast") return;
  const Outcome outcome = ask("drop-state", "--yes");
  if (!outcome.succeeded) throw std::runtime_error("drop-state failed: " + outcome.output);
}

}  // namespace drill
