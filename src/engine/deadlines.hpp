#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "engine/event.hpp"

namespace holdfast::engine {

// The deadlines of timers and rows. A deadline usually times a request of the same transaction,
// which leaves only once its batch is durable. So none runs before then, and a stall moves it.
class Deadlines {
 public:
  void load(Subject subject, Time deadline);
  // Replaces the subject's last one. kNever only cancels that.
  void set(Subject subject, Time deadline, Time now);
  void cancel(Subject subject);

  void batch_has_started();
  // Returns the deadlines that it has moved. A prompt batch moves none, since each move is written.
  std::vector<std::pair<Time, Subject>> batch_is_durable(Time now);

  [[nodiscard]] Time first() const { return running_.empty() ? kNever : running_.begin()->first; }
  Subject take_first();

 private:
  struct Entry {
    Time deadline;
    Time set_at;
    std::uint64_t batch;  // That it waits for, or zero.
  };

  std::map<Subject, Entry> entries_;
  std::set<std::pair<Time, Subject>> running_;
  std::uint64_t next_batch_ = 1;
  std::vector<Subject> unbatched_;
  std::vector<Subject> syncing_;
};

}  // namespace holdfast::engine
