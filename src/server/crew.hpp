// The worker processes of one supervisor, which it starts, watches, replaces and stops.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "holdfast/server.hpp"
#include "holdfast/unique_fd.hpp"
#include "host/clock.hpp"
#include "server/log.hpp"
#include "server/preflight.hpp"
#include "server/store_family.hpp"
#include "server/worker.hpp"
#include "watch/watchdog.hpp"

namespace holdfast::server {

class Crew {
 public:
  using Time = host::Clock::time_point;

  // How far the workers of one store have got.
  enum class Stage : std::uint8_t { starting, standing_by, serving };

  // One store. Those that share a worker have the same `pid`.
  struct Slot {
    unsigned store = 0;
    std::uint64_t id = 0;  // If its files vanish, the marks of this id refuse an empty store.
    pid_t pid = 0;
    Time start_at = host::kAtOnce;  // When it started, or is to.
    host::Clock::duration delay{};
    Stage stage = Stage::starting;
    std::optional<News> news;  // The last from this worker, or from the one that has just ended.
    std::shared_ptr<watch::Pulse> pulse;  // Null once its worker has been killed.
    watch::Watchdog watchdog;
    bool failed = false;
    bool takes_over = false;
    bool accepts_loss = false;  // Until the store has served, here or elsewhere.
  };

  Crew(const ServerOptions& options, const Handler& handler, const Log& log, unsigned workers);

  // Readable when a worker has news.
  [[nodiscard]] int fd() const { return reports_.get(); }
  [[nodiscard]] std::span<const Slot> slots() const { return slots_; }
  [[nodiscard]] unsigned size() const { return workers_; }
  [[nodiscard]] unsigned worker_of(const Slot& slot) const { return slot.store % workers_; }
  [[nodiscard]] bool may_start(const Slot& slot) const;
  // Whether some store of this directory is served from another.
  [[nodiscard]] bool was_refused() const { return was_refused_; }
  // Whether a store that was to be taken over is.
  [[nodiscard]] bool takeover_was_refused() const { return takeover_was_refused_; }

  // The supervisor has got the directory. Until then, its workers are a standby's.
  void lead();
  void set_rival_stuck(bool is_stuck) { rival_is_stuck_ = is_stuck; }
  // Every store is served, also if there are fewer workers than there were.
  void plan(const StoreFamily& family, const Clearance& clearance);
  // Takes the workers' news, ends those that are stuck, and plans a restart for all that have
  // ended.
  void review();
  // Gives when the next is due.
  Time start_due_workers();

  // Calls `once_asked` when each has been told to stop, and `pause` until all have. False if one
  // had to be killed, or was serving and has failed to save its last changes.
  bool stop(const std::function<void()>& once_asked, const std::function<void()>& pause);

 private:
  void start_worker(const std::vector<Slot*>& slots, std::uint64_t memory);
  [[nodiscard]] Assignment assignment_for(const Slot& slot, std::uint64_t memory) const;
  void read_reports();
  void end_stuck_workers();
  void reap();
  void plan_restart(Slot& slot, bool crashed, Time now) const;
  [[nodiscard]] bool is_followed(const Slot& slot) const;

  const ServerOptions& options_;
  const Handler& handler_;
  const Log& log_;
  unsigned workers_;
  Time made_at_ = host::Clock::now();
  std::vector<Slot> slots_;
  std::vector<pid_t> dumping_;  // Workers that have been replaced, and are still dumping core.
  Siblings siblings_ = Siblings::share();
  UniqueFd reports_;  // Workers write a Report here.
  UniqueFd reporter_;
  bool leads_ = false;
  bool rival_is_stuck_ = false;
  bool was_refused_ = false;
  bool takeover_was_refused_ = false;
};

}  // namespace holdfast::server
