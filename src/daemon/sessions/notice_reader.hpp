// The thread that reads the filter's notices. It runs the pacer with those of a recovery, and
// passes the rest to the sweeper. That one may be busy for a tenth of a second, while the link
// would idle.
#pragma once

#include <bpf/libbpf.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "daemon/datapath/datapath.hpp"
#include "daemon/owners/nudges.hpp"
#include "daemon/sessions/pacer.hpp"

namespace holdfast::daemon {

// Every call is quick and safe from any thread.
class NoticeReader {
 public:
  // The pacer's answers of the same names, as of its last run.
  struct Pacing {
    bool is_pressed = false;
    bool is_expectant = false;
    Millis timer_lag = 0;
  };

  NoticeReader(Datapath& datapath, Nudges& nudges);
  ~NoticeReader();
  NoticeReader(const NoticeReader&) = delete;
  NoticeReader& operator=(const NoticeReader&) = delete;

  // The sweeper is woken when there are some.
  std::vector<filter::Notice> take_notices();
  void pass_on(Pacer::Survey survey);
  // Has it look at once whether the tables have been replaced.
  void set_ticks_waiting(bool are_waiting) { are_ticks_waiting_ = are_waiting; }
  void wake();
  [[nodiscard]] Pacing pacing() const;
  [[nodiscard]] Millis alive_at() const { return alive_at_; }

 private:
  void run(const std::stop_token& stop);
  void follow_tables();
  void round();
  void wait();

  Datapath& datapath_;
  Nudges& nudges_;
  UniqueFd event_;
  std::atomic<Millis> alive_at_{now()};
  std::atomic<bool> are_ticks_waiting_{false};

  mutable std::mutex mutex_;  // For these three.
  std::vector<filter::Notice> for_sweeper_;
  std::optional<Pacer::Survey> survey_;
  Pacing pacing_;

  std::shared_ptr<const Setup> setup_;
  std::unique_ptr<ring_buffer, decltype(&ring_buffer__free)> ring_{nullptr, ring_buffer__free};
  std::unique_ptr<protocol::Meter, void (*)(protocol::Meter*)> meter_{nullptr, nullptr};
  std::vector<filter::Notice> notices_;
  Pacer pacer_{std::bind_front(&Datapath::call_widely, &datapath_)};
  std::jthread thread_;
};

}  // namespace holdfast::daemon
