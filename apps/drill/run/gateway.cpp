#include "run/gateway.hpp"

#include <fcntl.h>

#include <csignal>
#include <fstream>

#include "base/check.hpp"
#include "rig/addresses.hpp"
#include "rig/census.hpp"
#include "rig/crash.hpp"
#include "run/certificate.hpp"
#include "waiting.hpp"

namespace drill {

namespace fs = std::filesystem;

constexpr Nanos kStartPatience = 30 * kSecond;

namespace {

void write_key(const fs::path& file, Random random) {
  std::ofstream key(file);
  fs::permissions(file, fs::perms::owner_read | fs::perms::owner_write);
  for (int i = 0; i < 32; ++i) key.put(static_cast<char>(random.next()));
}

}  // namespace

bool await_words(ProcessGroup& process, const LogFile& log, off_t offset, std::string_view words) {
  const auto logged = [&] { return log.since(offset).find(words) != std::string::npos; };
  wait_until(
      now() + kStartPatience, [&] { return logged() || process.leader_exited(); }, kMillisecond);
  return logged();
}

Gateway::Gateway(const Stage& stage, const Watcher& watcher)
    : stage_(stage),
      watcher_(watcher),
      store_(stage.directory / "gateway"),
      copy_(stage.directory / "gateway-copy"),
      log_(stage.directory / "gateway.log"),
      workers_(stage.scenario.gateway.workers) {
  fs::create_directory(store_);
  const GatewaySettings& settings = stage.scenario.gateway;
  if (settings.state_bytes != 0) args_ = {"--state-bytes", std::to_string(settings.state_bytes)};
  if (const auto& application = stage.scenario.application) {
    args_ = {"--push-ms", std::to_string(application->push_ms)};
    if (application->speaks_first) args_.emplace_back("--speak-first");
    if (application->relays) {
      args_.insert(args_.end(), {"--upstream", upstream_address(stage.scenario).to_string()});
    }
  }
  if (settings.tls != TlsVersion::none) {
    const fs::path certificate = stage.directory / "certificate.pem";
    const fs::path key = stage.directory / "private-key.pem";
    write_certificate(certificate, key);
    args_.insert(args_.end(), {"--tls-cert", certificate, "--tls-key", key});
  }
  if (settings.store_key || settings.tls != TlsVersion::none) {
    const fs::path key = stage.directory / "store-key";
    write_key(key, Random(stage.scenario.seed, 0));
    args_.insert(args_.end(), {"--store-key", key});
  }
  args_.insert(args_.end(), settings.args.begin(), settings.args.end());
}

Command Gateway::command(const std::vector<std::string>& extra_args) const {
  const System& system = stage_.system;
  Command command{
      .argv{system.gateway, "--listen",
            system.proxied ? kBehindProxy : public_address(stage_.scenario, stage_.host), "--dir",
            store_, "--workers", std::to_string(workers_)},
      .environment = watcher_.environment()};
  for (const auto* args : {&system.gateway_args, &args_, &extra_args}) {
    command.argv.insert(command.argv.end(), args->begin(), args->end());
  }
  if (const std::uint32_t heap = stage_.scenario.gateway.heap_mib; heap != 0) {
    command.environment.push_back(fmt::format("{}={}", kHeapVariable, heap));
  }
  return command;
}

std::unique_ptr<ProcessGroup> Gateway::start(const std::vector<std::string>& extra_args) {
  extra_args_ = extra_args;
  log_start_ = log_.size();
  killed_ = false;
  return std::exchange(process_, stage_.launch(command(extra_args), log_.fd()));
}

bool Gateway::await(std::string_view words) {
  return await_words(*process_, log_, log_start_, words);
}

void Gateway::send_kill(KillSignal signal) {
  if (!process_ || std::exchange(killed_, true)) return;
  if (process_->leader_exited()) {
    mishaps_.note(Exit::from_wait_status(now(), Exit::Of::gateway, process_->wait_status()));
  } else if (signal == KillSignal::abort) {
    crash_workers(*process_);
  }
  process_->signal_all(SIGKILL);
}

void Gateway::kill() {
  send_kill();
  process_.reset();
}

void Gateway::stay_away_until(Nanos time) {
  const auto set_away = [&](bool away) {
    const std::scoped_lock lock(away_mutex_);
    away_ = away;
  };
  set_away(true);
  sleep_until(time);
  set_away(false);
}

bool Gateway::if_away(const std::function<void()>& work) {
  const std::scoped_lock lock(away_mutex_);
  if (away_) work();
  return away_;
}

void Gateway::note_end_of_predecessor(ProcessGroup& predecessor) {
  if (!predecessor.leader_exited() || predecessor.succeeded()) return;
  mishaps_.note(Exit::from_wait_status(now(), Exit::Of::predecessor, predecessor.wait_status()));
}

void Gateway::start_again() {
  kill();
  start(extra_args_);
}

bool Gateway::await_persistently(std::string_view words) {
  for (const Nanos deadline = now() + kStartPatience; !await(words); start_again()) {
    if (now() >= deadline) return false;
    sleep_for(100 * kMillisecond);
  }
  return true;
}

std::vector<pid_t> Gateway::worker_pids() const {
  return process_ ? list_children(process_->leader()) : std::vector<pid_t>{};
}

void Gateway::copy_store() const {
  fs::remove_all(copy_);
  fs::copy(store_, copy_, fs::copy_options::recursive);
}

void Gateway::exchange_store_and_copy() const {
  holdfast::check(renameat2(AT_FDCWD, store_.c_str(), AT_FDCWD, copy_.c_str(), RENAME_EXCHANGE),
                  "exchange the store and its copy");
}

void Gateway::swap_store(StoreOnReturn store) const {
  if (store == StoreOnReturn::kept) return;
  fs::remove_all(store_);
  fs::create_directory(store_);
  if (store == StoreOnReturn::old_copy) fs::copy(copy_, store_, fs::copy_options::recursive);
}

}  // namespace drill
