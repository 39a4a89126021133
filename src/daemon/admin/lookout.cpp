#include "daemon/admin/lookout.hpp"

#include "daemon/health/saved_traffic.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {

using namespace std::chrono_literals;

Lookout::Lookout(Datapath& datapath, const Owners& owners, const Recoveries& recoveries,
                 Monitor& monitor, std::function<bool()> is_pacing)
    : datapath_(datapath),
      owners_(owners),
      recoveries_(recoveries),
      monitor_(monitor),
      is_pacing_(std::move(is_pacing)) {
  const auto setup = datapath_.setup();
  for (const ServiceConfig& each : setup->config.services) {
    monitor_.record({EventKind::daemon_started, each.name, wall_clock()});
  }
  monitor_.share_out(read_drains(setup->config));  // Before any owner rejoins.
  monitor_.inherit(read_traffic(setup->config));
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Lookout::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "hf-lookout");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stop.stop_requested()) {
    std::chrono::milliseconds rest = 100ms;
    try {
      look();
    } catch (const std::exception& error) {
      log("reading the owners' health: {}", error.what());
      rest = 1s;
    }
    stopped.wait_for(lock, stop, rest, [] { return false; });
    if (stop.stop_requested() || now() >= next_save_at_) save();
  }
}

void Lookout::save() {
  next_save_at_ = now() + kSaveMs;
  try {
    save_traffic(datapath_.setup()->config, monitor_.traffic());
  } catch (const std::exception& error) {
    log("saving the usual traffic: {}", error.what());
  }
}

void Lookout::look() {
  const Millis listed_at = now();
  std::vector<OwnerRecord> owners;
  for (Owners::Summary& each : owners_.list()) owners.push_back(std::move(each.record));
  monitor_.sample(owners, listed_at);
  const auto setup = datapath_.setup();
  const bool is_pacing = is_pacing_();
  for (const auto& [index, service] : setup->services) {
    follow_recovery(index, service.name, is_pacing);
  }
  monitor_.share_out(read_drains(setup->config));
  if (now() >= next_count_at_ && monitor_.has_quiet_owner() &&
      !recoveries_.is_any_under_way(*setup)) {
    look_for_uncommitted(*setup);
  }
}

// It reads the whole table, so it gets at most a hundredth of a core.
void Lookout::look_for_uncommitted(const Setup& setup) {
  const Millis cpu_time = thread_cpu_time();
  std::map<u64, Millis> since;
  setup.tables->for_each_session([&](const filter::Entry& entry) {
    const protocol::Session& s = entry.session;
    if (s.phase != Phase::live || uncommitted_bytes(s) == 0) return;
    Millis& oldest = since.try_emplace(s.owner, protocol::kNever).first->second;
    oldest = std::min(oldest, s.in.waiting_since);
  });
  monitor_.note_uncommitted(since);
  next_count_at_ = now() + std::max<Millis>(1000, 100 * (thread_cpu_time() - cpu_time));
}

void Lookout::follow_recovery(u8 index, const std::string& service, bool is_pacing) {
  const Recoveries::Record record = recoveries_.record_of(index);
  Seen& seen = seen_.at(index);
  const Millis time = now();
  const auto note = [&](EventKind kind, Millis began, Millis duration) {
    monitor_.record({kind, service, wall_clock() - (time - began), duration});
  };
  const bool has_ended = std::exchange(seen.completed, record.completed) != record.completed;
  if (has_ended && record.last) {
    // A short one may have begun since the last look.
    const Millis began = seen.began_at != 0 ? seen.began_at : record.last_loss_at;
    const Millis duration = record.last->duration;
    note(EventKind::recovery, began != 0 ? began : time - duration, duration);
  }
  if (seen.paced_from != 0 && time - seen.paced_until > 1000) {
    const Millis from = std::exchange(seen.paced_from, 0);
    if (seen.paced_until > from) note(EventKind::pacing, from, seen.paced_until - from);
  }
  seen.began_at = record.began_at;
  // The pacer serves the whole host, and goes on after the last session is resumed.
  if (!is_pacing || (record.began_at == 0 && seen.paced_from == 0)) return;
  if (seen.paced_from == 0) seen.paced_from = time;
  seen.paced_until = time;
}

}  // namespace holdfast::daemon
