// Keeps each owner's health page, adds them up by service, and records the stalls that they show.
#pragma once

#include <set>

#include <mutex>

#include "daemon/health/drains.hpp"
#include "daemon/health/stalls.hpp"
#include "daemon/health/traffic.hpp"
#include "daemon/sys/owner_files.hpp"

namespace holdfast::daemon {

struct ServiceHealth {
  // Since the daemon started.
  Totals totals;
  std::array<u64, kStallKinds> stalls{};
  u64 owner_deaths = 0;
  u64 restarts = 0;  // Stores that start again together count as one.

  // Of the active owners. Each wait, and the load, is the worst among them.
  u64 unanswered = 0;
  u64 reporting = 0;  // Those that publish. The rest of these figures are theirs.
  Levels levels;
  Millis silence = 0;
  Millis oldest_unhandled = 0;
  Millis sync_wait = 0;
  Millis held_back_wait = 0;
  Address held_back;
  Address culprit;  // As in Health, of any one owner.
  double loop_load = 0;
  u64 heeding_drain = 0;
};

// Safe from any thread.
class Monitor {
 public:
  explicit Monitor(const std::filesystem::path& state_dir) : events_(state_dir) {}

  // A new page, in place of any that the owner had. It is empty if none can be made.
  UniqueFd provide(const OwnerRecord& owner);
  // Reads every page, and drops those of owners that had gone when `owners` was listed.
  void sample(const std::vector<OwnerRecord>& owners, Millis listed_at);
  // Whether an owner that does not publish has committed no input for a second. Only the table can
  // tell whether it is idle or stuck.
  [[nodiscard]] bool has_quiet_owner();
  // Since when input has waited for each owner's commit, by cookie.
  void note_uncommitted(const std::map<u64, Millis>& since);
  // Divides each service's rate among its owners, and tells the rest not to drain.
  void share_out(const Drains& drains);

  void note(const OwnerRecord& owner, EventKind kind);
  void record(const Event& event) { events_.record(event); }

  [[nodiscard]] ServiceHealth health_of(const std::string& service);
  [[nodiscard]] TrafficByService traffic();
  // An earlier daemon's. REQUIRES: no sample() yet.
  void inherit(TrafficByService traffic);
  // With the stalls that are going on.
  [[nodiscard]] std::vector<Event> events_since(Millis wall_time);

 private:
  struct Watched {
    [[nodiscard]] bool is_active() const { return owner.standing == Standing::active; }
    [[nodiscard]] bool is_quiet(Millis time) const {
      return is_active() && figures.waits.heard_at == 0 &&
             time - committed_at >= Stalls::kShortestMs;
    }
    [[nodiscard]] Event event_of(const Stall& stall) const;

    OwnerRecord owner;
    control::MappedHealthPage page;
    Millis provided_at = 0;
    Figures figures;
    Millis committed_at = 0;
    Millis uncommitted_since = 0;  // Zero unless it is quiet.
    Stalls stalls;
    std::array<Millis, kStallKinds> wall_beginnings{};  // Of the latest stalls.
    // The load is measured between two of the owner's reports, a second or more apart.
    double load = 0;
    Millis load_at = 0;
    u64 load_busy_us = 0;
  };

  struct Service {
    ServiceHealth sums;     // Only those since the daemon started.
    std::set<u64> started;  // The stores of the last restart.
  };

  // REQUIRES: mutex_.
  void read(Watched& watched, Millis time);
  void tell_rates();
  void report(Watched& watched, const std::vector<Stall>& changes, std::vector<Event>& events);

  EventLog events_;
  std::mutex mutex_;
  std::map<u64, Watched> watched_;  // By cookie.
  std::map<std::string, Service> services_;
  TrafficByService traffic_;
  Drains drains_;
};

}  // namespace holdfast::daemon
