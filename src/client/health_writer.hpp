// The owner's side of control/health_page.hpp.
#pragma once

#include <mutex>

#include "control/health_page.hpp"
#include "holdfast/health.hpp"

namespace holdfast::client {

// Safe from any thread. Without a page it does nothing.
class HealthWriter {
 public:
  // -1 stands for a daemon that gave no page. Throws std::system_error.
  void move_to(int fd);

  void publish(const Health& health);
  // A session's version has been confirmed, or the session has gone.
  void count(bool has_input, bool has_output, int more_unanswered);
  [[nodiscard]] double drain_rate();

 private:
  std::mutex mutex_;
  control::MappedHealthPage page_;
  std::int64_t unanswered_ = 0;
  Health last_;  // For its totals. A page gets only what they have grown by.
};

}  // namespace holdfast::client
