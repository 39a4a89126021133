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
  // A session's version has been confirmed.
  void count(bool has_input, bool has_output);
  [[nodiscard]] double drain_rate();

 private:
  std::mutex mutex_;
  control::MappedHealthPage page_;
  Health last_;  // For its totals. A page gets only what they have grown by.
};

}  // namespace holdfast::client
