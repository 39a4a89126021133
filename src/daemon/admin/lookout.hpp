// The thread that feeds the Monitor. The daemon's other threads can wait for seconds on the
// kernel's locks, and would miss a stall meanwhile.
#pragma once

#include <thread>

#include "daemon/health/monitor.hpp"
#include "daemon/owners/owners.hpp"
#include "daemon/sessions/recoveries.hpp"

namespace holdfast::daemon {

class Lookout {
 public:
  Lookout(Datapath& datapath, const Owners& owners, const Recoveries& recoveries, Monitor& monitor,
          std::function<bool()> is_pacing);

 private:
  static constexpr Millis kSaveMs = 30'000;  // What a daemon that is killed may take with it.

  // What was last seen of a service's recoveries. Times are zero for none.
  struct Seen {
    u64 completed = 0;
    Millis began_at = 0;
    Millis paced_from = 0;
    Millis paced_until = 0;
  };

  void run(const std::stop_token& stop);
  void look();
  void save();
  void look_for_uncommitted(const Setup& setup);
  void follow_recovery(u8 index, const std::string& service, bool is_pacing);

  Datapath& datapath_;
  const Owners& owners_;
  const Recoveries& recoveries_;
  Monitor& monitor_;
  std::function<bool()> is_pacing_;
  std::array<Seen, filter::kMaxServices> seen_;
  Millis next_count_at_ = 0;
  Millis next_save_at_ = now() + kSaveMs;
  std::jthread thread_;
};

}  // namespace holdfast::daemon
