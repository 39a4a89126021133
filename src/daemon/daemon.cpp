#include "daemon/daemon.hpp"

#include <fcntl.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <latch>

#include "base/check.hpp"
#include "base/descriptors.hpp"
#include "base/file.hpp"
#include "daemon/admin/admin.hpp"
#include "daemon/admin/control_server.hpp"
#include "daemon/admin/detach.hpp"
#include "daemon/admin/lookout.hpp"
#include "daemon/admin/metrics.hpp"
#include "daemon/datapath/census.hpp"
#include "daemon/datapath/self_test.hpp"
#include "daemon/sessions/collector.hpp"
#include "daemon/sessions/handshakes.hpp"
#include "daemon/sessions/mark_saver.hpp"
#include "daemon/sessions/neighbours.hpp"
#include "daemon/sessions/sweeper.hpp"
#include "daemon/sys/files.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

// The kernel tells nobody when a program is detached, so the hooks are read this often.
constexpr Millis kPatrolMs = 100;
constexpr Millis kFileCheckMs = 500;
constexpr Millis kSweeperPatienceMs = 10'000;

// Before any thread starts, so that each inherits the mask.
UniqueFd take_signals() {
  (void)std::signal(SIGPIPE, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int each : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, each);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return UniqueFd(check(signalfd(-1, &signals, SFD_CLOEXEC), "creating a signalfd"));
}

void require_root() {
  if (geteuid() != 0) fail("this needs root: it loads BPF programs and nftables rules");
}

// The lock is on a file that only root can open. Anyone who can read the folder could lock that.
UniqueFd claim_state_dir(const std::filesystem::path& path) {
  UniqueFd lock = open_file(open_folder(path, 0700).get(), kLockFile, O_RDONLY | O_CREAT);
  // A predecessor that was just killed may have let go of the namespace first.
  for (const Millis give_up_at = now() + 1000; flock(lock.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (now() >= give_up_at) fail("another daemon is using {}", path.native());
    poll(nullptr, 0, 5);
  }
  return lock;
}

void make_socket_folder(const Config& config) {
  open_folder(std::filesystem::absolute(config.socket).parent_path(), 0755);
}

// Keeps systemd from ending a daemon that is working through many interfaces.
void show_progress() { sd_notify(0, "WATCHDOG=1\nEXTEND_TIMEOUT_USEC=30000000"); }

// Returns the self-test's verdict.
std::string start_datapath(Datapath& datapath, const Config& config) {
  make_socket_folder(config);
  datapath.commit(datapath.prepare(config, Datapath::State::keep));
  std::string problem = run_self_test(datapath);
  if (!problem.empty()) log("the self-test failed, so sessions may not survive: {}", problem);
  return problem;
}

// One service's missing user must not keep the others from resuming. That service keeps the user
// that it last had in this boot, or else has none.
Config load_config_to_start(const std::string& file) {
  Config config = load_config(file, UnknownUsers::allow);
  const auto is_unknown = [](const ServiceConfig& each) { return each.uid == kUnknownUser; };
  for (ServiceConfig& service : config.services) {
    if (!is_unknown(service)) continue;
    service.uid = last_user(config, service).value_or(kUnknownUser);
    service.lacks_user = true;
    log("this host has no user \"{}\", whom service {} names", service.user, service.name);
  }
  if (!config.services.empty() && std::ranges::all_of(config.services, is_unknown))
    return load_config(file);
  return config;
}

class Daemon {
 public:
  Daemon(std::string config_file, const Config& config)
      : config_file_(std::move(config_file)),
        state_dir_(claim_state_dir(config.state_dir)),
        self_test_problem_(start_datapath(datapath_, config)),
        history_(config.state_dir),
        monitor_(config.state_dir),
        control_(config.socket, datapath_, owners_, nudges_,
                 [this](const Client& client, const std::string& text) {
                   started_.wait();
                   admin_.serve(client, text);
                 }) {
    const std::lock_guard lock(changing_);
    try_to_serve_metrics(config.metrics);
  }

  // If it ended with a detach, returns the configuration that was in force.
  std::optional<Config> serve() {
    try {
      std::vector<protocol::Call> open = sessions_to_guard(*datapath_.setup()->tables);
      datapath_.call_widely(protocol::Op::guard, open);
      datapath_.finish();
    } catch (const std::exception& error) {
      log("{}", error.what());
    }
    started_.count_down();
    log("holdfast {} is serving on {}", HOLDFAST_VERSION, datapath_.setup()->config.socket);
    sd_notify(0, "READY=1");
    while (true) {
      try {
        if (!step()) break;
      } catch (const std::exception& error) {
        log("{}", error.what());
        poll(nullptr, 0, kPatrolMs);
      }
    }
    sd_notify(0, "STOPPING=1");
    const std::lock_guard lock(changing_);
    if (detached_) return datapath_.setup()->config;
    hold_ownerless_sessions();
    return std::nullopt;
  }

 private:
  // If the filter has missed its socket's end, a session waits for a sweep to be held. Until then
  // it would keep an older daemon out.
  void hold_ownerless_sessions() try {
    std::vector<protocol::Call> calls;
    visit_sessions(*datapath_.setup()->tables, [&](const filter::Entry& entry, bool alive) {
      if (!protocol::has_lost_owner(entry.session, alive)) return;
      calls.push_back({.flow = entry.flow, .id = entry.session.facts.id});
    });
    datapath_.call_widely(protocol::Op::tick, calls);
  } catch (const std::exception& error) {
    log("{}", error.what());
  }

  bool step() {
    std::array sources{pollfd{signals_.get(), POLLIN, 0}, pollfd{link_changes_.fd(), POLLIN, 0},
                       pollfd{rule_changes_.fd(), POLLIN, 0}};
    poll(sources.data(), sources.size(),
         static_cast<int>(std::max<Millis>(0, patrolled_at_ + kPatrolMs - now())));
    if (sources[0].revents != 0 && !on_signal()) return false;
    if (sources[1].revents != 0 && link_changes_.drain(concerns_coverage)) {
      datapath_.cover_interfaces();
    }
    if (sources[2].revents != 0 && rule_changes_.drain([](const nlmsghdr&) { return true; })) {
      datapath_.repair_firewall();
    }
    if (now() - patrolled_at_ >= kPatrolMs) patrol();
    return true;
  }

  bool on_signal() {
    signalfd_siginfo signal{};
    check(read(signals_.get(), &signal, sizeof signal), "reading a signal");
    if (signal.ssi_signo != SIGHUP) return false;
    log("process {} of user {} sent SIGHUP", signal.ssi_pid, signal.ssi_uid);
    reload();
    return true;
  }

  void patrol() {
    patrolled_at_ = now();
    datapath_.verify_hooks();
    owners_.reap();
    handshakes_.repeat_due(owners_.addresses().outage_ended_at());
    if (now() - checked_files_at_ >= kFileCheckMs) check_files();
    if (now() - fed_watchdog_at_ >= 1000 && now() - sweeper_.alive_at() < kSweeperPatienceMs) {
      fed_watchdog_at_ = now();
      sd_notify(0, "WATCHDOG=1");
    }
    const auto setup = datapath_.setup();
    if (recoveries_.is_any_under_way(*setup)) neighbours_.make_room(*setup->tables);
  }

  void check_files() {
    const std::unique_lock lock(changing_, std::try_to_lock);
    if (!lock || detached_) return;
    checked_files_at_ = now();
    if (control_.has_lost_its_name()) {
      make_socket_folder(datapath_.setup()->config);
      control_.listen_again();
      log("made the control socket again, which something had deleted");
    }
    owners_.mend_records();
  }

  // If it throws, nothing has changed. Otherwise call datapath_.finish().
  void change(const Config& config, Datapath::State state) {
    if (detached_) fail("the filter has been detached");
    const Datapath::Change change = datapath_.prepare(config, state);
    owners_.refuse_ambiguity(*change.setup);
    const auto before = datapath_.setup();
    owners_.across([&] {
      const Millis began_at = now();
      datapath_.commit(change);
      for (const auto& [index, service] : change.setup->services) {
        if (!before->services.contains(index)) recoveries_.start_afresh(index, service.name);
        // The owners may have their sessions back before a sweep has seen them held.
        if (state == Datapath::State::drop) recoveries_.begin(index, began_at);
      }
    });
    nudges_.sweep_soon();
  }

  void finish(const char* done) {
    try {
      datapath_.finish();
    } catch (const std::exception& error) {
      fail("{}, but the daemon is still trying to update the interfaces: {}", done, error.what());
    }
  }

  void reload() {
    const std::lock_guard lock(changing_);
    const Config running = datapath_.setup()->config;
    try {
      const Config config = load_config(config_file_);
      if (config.socket != running.socket || config.state_dir != running.state_dir) {
        fail("{}: socket and state_dir change only when the daemon restarts", config_file_);
      }
      if (config.metrics != running.metrics) serve_metrics(config.metrics);
      change(config, Datapath::State::keep);
    } catch (const std::exception& error) {
      try_to_serve_metrics(running.metrics);
      fail("{} (the running configuration stays)", error.what());
    }
    try_to_serve_metrics(datapath_.setup()->config.metrics);
    log("reloaded {}", config_file_);
    finish("the new configuration is in force");
  }

  void drop_state() {
    const std::lock_guard lock(changing_);
    change(datapath_.setup()->config, Datapath::State::drop);
    log("an operator dropped the table; running owners will take their sessions back");
    finish("the table is dropped");
  }

  u64 detach(bool reset) {
    const std::lock_guard lock(changing_);
    const u64 count = detach_filter(datapath_, reset);
    detached_ = true;
    log("an operator detached the filter, resetting {} sessions", count);
    return count;
  }

  void serve_metrics(const std::optional<Address>& address) {
    if (address == (metrics_ ? std::optional(metrics_->address()) : std::nullopt)) return;
    metrics_.reset();  // The new address may overlap it.
    if (!address) return;
    metrics_ =
        std::make_unique<MetricsServer>(*address, [this] { return make_status(sources_, 0); });
  }

  // Sessions matter more than their metrics, so only a change of the address may fail for them.
  void try_to_serve_metrics(const std::optional<Address>& address) {
    try {
      serve_metrics(address);
    } catch (const std::exception& error) {
      log("{}", error.what());
    }
  }

  std::string config_file_;
  UniqueFd signals_ = take_signals();
  // Opened before the first look at either, so that no change is missed.
  Netlink link_changes_{NETLINK_ROUTE,
                        RTMGRP_LINK | RTMGRP_TC | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE};
  Netlink rule_changes_{NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1)};
  Datapath datapath_{show_progress};
  UniqueFd state_dir_;
  std::string self_test_problem_;
  History history_;
  Monitor monitor_;
  Recoveries recoveries_{history_};
  Nudges nudges_;
  Handshakes handshakes_{datapath_};
  Owners owners_{datapath_,
                 monitor_,
                 {[this](u8 service) {
                    recoveries_.begin(service, now());
                    handshakes_.owner_lost();
                    nudges_.resume_in_progress();  // A standby may be about to.
                    nudges_.sweep_soon();
                  },
                  [this] { nudges_.offer_orphans(); }}};
  Sources sources_{datapath_, owners_, history_, recoveries_, monitor_, self_test_problem_};
  Sweeper sweeper_{datapath_, owners_, history_, recoveries_, nudges_};
  Lookout lookout_{datapath_, owners_, recoveries_, monitor_,
                   [this] { return sweeper_.is_pacing(); }};
  Collector collector_{datapath_};
  Neighbours neighbours_;
  MarkSaver mark_saver_{datapath_};

  std::mutex changing_;  // One change of the datapath at a time. Guards the next two as well.
  bool detached_ = false;
  std::unique_ptr<MetricsServer> metrics_;
  Admin admin_{
      datapath_,
      history_,
      sources_,
      {[this] { reload(); }, [this] { drop_state(); }, [this](bool reset) { return detach(reset); },
       [] { kill(getpid(), SIGTERM); }, [this] { nudges_.sweep_soon(); }}};
  std::latch started_{1};  // Owners are admitted sooner than commands.
  ControlServer control_;
  Millis patrolled_at_ = 0;
  Millis checked_files_at_ = now();
  Millis fed_watchdog_at_ = 0;
};

}  // namespace

void run(const std::string& config_file) {
  const Config config = load_config_to_start(config_file);
  require_root();
  refuse_old_filter();
  use_hard_descriptor_limit();  // Owners pass their sockets by the hundred.
  const auto detached = Daemon(std::filesystem::absolute(config_file), config).serve();
  if (detached) remove_files(*detached);
}

std::uint64_t detach_alone(const std::string& config_file, bool reset) {
  Config config = load_config(config_file, UnknownUsers::allow);
  require_root();
  Datapath datapath;
  u64 count = 0;
  if (find_running().empty()) {
    datapath.remove();
  } else {
    refuse_old_filter();
    config = load_config_to_start(config_file);
    make_socket_folder(config);
    datapath.commit(datapath.prepare(config, Datapath::State::keep));
    count = detach_filter(datapath, reset);
  }
  const UniqueFd claimed = claim_state_dir(config.state_dir);
  remove_files(config);
  return count;
}

}  // namespace holdfast::daemon
