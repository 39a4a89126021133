#pragma once

#include <memory>
#include <vector>

#include "run/log_file.hpp"
#include "run/stage.hpp"

namespace drill {

// HAProxy in TCP mode, if the system under test has it in front of the gateway.
class Proxy {
 public:
  explicit Proxy(const Stage& stage) : stage_(stage), log_(stage.directory / "proxy.log") {}

  void start();
  void stop() { processes_.clear(); }

 private:
  const Stage& stage_;
  LogFile log_;
  std::vector<std::unique_ptr<ProcessGroup>> processes_;
};

}  // namespace drill
