#pragma once

#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "judge/exits.hpp"
#include "run/log_file.hpp"

namespace drill {

// Collects what goes wrong inside the gateway, where no terminal would see it. Safe from any
// thread.
class Mishaps {
 public:
  struct Found {
    std::vector<Exit> exits;
    std::string damaged_records;  // The back end's first complaint.
    // Its lines about lost records. A record that is offered again gives the same line.
    std::set<std::string> lost_records;
    std::size_t lacked_records = 0;  // As many as old copies of a store have said that they lack.
  };

  explicit Mishaps(const LogFile& log) : log_(log) {}

  void note(const Exit& exit);
  // Call it often: an exit in the log is dated by when it is read.
  void read_log();
  [[nodiscard]] Found found() const;

 private:
  const LogFile& log_;
  mutable std::mutex mutex_;
  off_t read_ = 0;
  Found found_;
};

}  // namespace drill
