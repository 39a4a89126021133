// The thread that copies the stores' marks to state_dir, whose disk may stall.
#pragma once

#include <map>
#include <string>
#include <thread>

#include "daemon/datapath/datapath.hpp"
#include "daemon/datapath/saved_marks.hpp"

namespace holdfast::daemon {

// It saves them once more when it is destroyed, without waiting for a sync.
class MarkSaver {
 public:
  explicit MarkSaver(Datapath& datapath);

 private:
  struct Service {
    std::shared_ptr<const RecordFile> file;  // Until the round after the service's removal.
    ServiceConfig config;
    Debtors debtors;
    SavedMarks saved;
  };

  void run(const std::stop_token& stop);
  static void save(const Config& config, const std::string& name, Service& service, bool sync);

  Datapath& datapath_;
  std::map<std::string, Service> services_;  // By name.
  std::jthread thread_;
};

}  // namespace holdfast::daemon
