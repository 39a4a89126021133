// Gives each owner the page that it shares with the filter (protocol/commit_page.hpp).
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "daemon/datapath/datapath.hpp"

namespace holdfast::daemon {

// The kernel makes every change to hf_pages wait for the running programs, for many milliseconds.
// So a thread of its own makes them, and until it has, the owner commits by calls.
class CommitPages {
 public:
  explicit CommitPages(Datapath& datapath) : datapath_(datapath) {}

  // A new page, which takes the place of any that the owner had.
  // REQUIRES: the owner is in hf_callers. The page is dropped some time after it has left that.
  std::shared_ptr<const Map> provide(u64 owner);

 private:
  void run(const std::stop_token& stop);
  bool enter_next();
  void drop_unused(const std::stop_token& stop);

  Datapath& datapath_;
  std::size_t kept_ = 0;     // By the last search for unused pages.
  std::size_t entered_ = 0;  // Since then.
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::deque<std::pair<u64, std::shared_ptr<const Map>>> waiting_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace holdfast::daemon
