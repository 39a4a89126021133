#pragma once

#include "server/context.hpp"
#include "server/upstreams.hpp"

namespace holdfast::server {

// Winds up a store that is left from a run with more workers, once its last terminal has gone.
class Retirement {
 public:
  [[nodiscard]] Clock::time_point due() const { return due_; }
  // Whether it has anything that may need an upstream.
  static bool has_work(Context& context);
  // True once the store has no session and no record. Call it before the upstreams' first step.
  bool step(Context& context, Upstreams& upstreams);

 private:
  Clock::time_point due_ = kAtOnce;
  Clock::time_point unused_since_ = kNever;
  bool told_ = false;
};

}  // namespace holdfast::server
