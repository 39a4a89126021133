#pragma once

#include <mutex>
#include <thread>

#include "first_error.hpp"
#include "report/results.hpp"
#include "rig/part.hpp"

namespace drill {

// Keeps the boards of a host and its site in step, on a thread of its own. The host tells its
// times and marks, and the site its terminals' counts. At the end the host sends its report.
class Liaison {
 public:
  Liaison(const Scenario& scenario, const Part& part, Board& board, FirstError& error);

  // For the host. Returns when the site has gone.
  void deliver(const Json& report);

  // For the site.
  void await_start() const;
  void await_stop() const;
  [[nodiscard]] Json await_report() const;
  [[nodiscard]] Nanos to_own(Nanos hosts_time) const;

 private:
  void run(const std::stop_token& stop);
  [[nodiscard]] Json news();
  void take(const Json& news);
  void take_marks(const Json& marks);

  const Scenario& scenario_;
  const Part& part_;
  Board& board_;
  Channel channel_;
  mutable std::mutex mutex_;
  FarClock clock_;
  Json report_;
  bool reported_ = false;
  std::atomic<bool> started_ = false;
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> gone_ = false;
  std::jthread thread_;
};

}  // namespace drill
