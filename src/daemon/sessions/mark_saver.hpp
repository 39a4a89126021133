// The thread that copies the stores' marks to state_dir, whose disk may stall.
#pragma once

#include <map>
#include <string>
#include <thread>

#include "daemon/datapath/datapath.hpp"

namespace holdfast::daemon {

// It saves them once more when it is destroyed, without waiting for a sync.
class MarkSaver {
 public:
  explicit MarkSaver(Datapath& datapath);

 private:
  void run(const std::stop_token& stop);
  void save(const Config& config, const ServiceConfig& service, bool sync);

  Datapath& datapath_;
  std::map<std::string, std::string> saved_;  // By service.
  std::jthread thread_;
};

}  // namespace holdfast::daemon
