// The owner's side of control/health_page.hpp.
#pragma once

#include <mutex>

#include "control/health_page.hpp"
#include "holdfast/health.hpp"

namespace holdfast::client {

// What is new in a version, as the application sees it. A TLS handshake is neither of the first
// two.
struct Exchange {
  bool has_input = false;
  bool has_output = false;
  bool hangs_up = false;  // It ends the output while the peer's is open.
};

// Safe from any thread. Without a page it does nothing.
class HealthWriter {
 public:
  // -1 stands for a daemon that gave no page. Throws std::system_error.
  void move_to(int fd);

  void publish(const Health& health);
  // A session's version has been confirmed, or the session has gone.
  void count(const Exchange& exchange, int more_unanswered);
  [[nodiscard]] double drain_rate();

 private:
  std::mutex mutex_;
  control::MappedHealthPage page_;
  std::int64_t unanswered_ = 0;
  Health last_;  // For its totals. A page gets only what they have grown by.
};

}  // namespace holdfast::client
