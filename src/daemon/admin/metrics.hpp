// Prometheus metrics. docs/metrics.md lists them.
#pragma once

#include <functional>

#include "daemon/admin/page_server.hpp"
#include "daemon/admin/report.hpp"

namespace holdfast::daemon {

// The text exposition of root's status.
std::string format_metrics(const Json& status);

class MetricsServer {
 public:
  // Throws if the address cannot be had.
  MetricsServer(const Address& address, std::function<Json()> status);

  [[nodiscard]] const Address& address() const { return address_; }

 private:
  std::string page();

  Address address_;
  std::function<Json()> status_;
  std::string page_;
  Millis page_expires_at_ = 0;
  PageServer server_;
};

}  // namespace holdfast::daemon
