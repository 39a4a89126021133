#pragma once

#include <cstdint>
#include <vector>

#include "client/drain.hpp"
#include "engine/engine.hpp"
#include "host/clock.hpp"

namespace holdfast::host {

// While the host is drained, it ends the output of a shard's terminals that are between messages.
class Drainer {
 public:
  // `rate` is in sessions a second, and zero if there is no drain.
  void step(double rate, engine::Engine& engine, Time now);
  [[nodiscard]] bool is_on() const { return drain_.is_on(); }
  [[nodiscard]] Time due() const { return drain_.due(); }

 private:
  client::Drain drain_;
  std::vector<std::uint64_t> unvisited_;
};

}  // namespace holdfast::host
