#pragma once

#include <memory>
#include <thread>

#include "holdfast/steps.hpp"
#include "server/steps/step_handler.hpp"
#include "server/steps/step_queue.hpp"

namespace holdfast {

class Steps::Impl {
 public:
  Impl(ServerOptions options, StepOptions step_options);
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl();

  [[nodiscard]] server::StepQueue& queue() const { return *queue_; }
  [[nodiscard]] HighWater high_water() const { return server_.high_water(); }
  void stop() noexcept { server_.stop(); }

 private:
  std::shared_ptr<server::StepQueue> queue_;
  server::StepHandler handler_;
  Server server_;
  std::jthread thread_;
};

}  // namespace holdfast
