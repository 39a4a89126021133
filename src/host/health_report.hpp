#pragma once

#include <vector>

#include "engine/engine.hpp"
#include "holdfast/health.hpp"
#include "host/wire.hpp"

namespace holdfast::host {

// Gathers a shard's figures for the daemon. It makes no system call.
class HealthReport {
 public:
  HealthReport(const ServerOptions& options, const engine::Engine& engine, const Wire& wire,
               store::Store& store);

  // At the end of the turn that began at that time.
  const Health& after_turn(Time began);

 private:
  const ServerOptions& options_;
  const engine::Engine& engine_;
  const Wire& wire_;
  store::Store& store_;
  std::vector<Health::Upstream> upstreams_;
  Health health_;
};

}  // namespace holdfast::host
