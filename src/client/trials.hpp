// Which of a process's convicted Streams may have a try. An outage convicts sound Streams along
// with a bad one, and if they shared its tries they would share its reset. So one is tried at a
// time, and more only as others pass.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <utility>

namespace holdfast::client {

// Safe from any thread.
class Trials {
 public:
  using Time = std::chrono::steady_clock::time_point;
  // Those with fewer deaths go first. The second number is drawn at random, and names the Stream.
  using Rank = std::pair<std::uint32_t, std::uint64_t>;
  enum class Answer : std::uint8_t { wait, alone, in_company };

  // A Stream that has not asked for this long keeps no other waiting. Nor does one on trial that is
  // neither being handled nor saved after this long.
  static constexpr std::chrono::seconds kPatience{2};

  // `is_busy` says whether a death of the process would count against it.
  void enter(Rank rank, Time due, Time now, std::function<bool()> is_busy);
  // Its try begins unless the answer is to wait. Nobody joins one that is alone.
  Answer ask(Rank rank, Time due, Time now);
  void leave(Rank rank, bool has_passed);

 private:
  struct Entry {
    Time due;
    Time asked_at;
    std::function<bool()> is_busy;
  };

  std::mutex mutex_;
  std::map<Rank, Entry> waiting_;
  std::map<Rank, Entry> on_trial_;
  std::size_t passed_ = 0;
  Time tidy_at_;
};

}  // namespace holdfast::client
