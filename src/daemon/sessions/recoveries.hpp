// Follows each service from the loss of an owner until none of its sessions is held,
// and logs one summary of that, however many sessions it took in.
#pragma once

#include <mutex>

#include "daemon/datapath/census.hpp"
#include "daemon/sessions/history.hpp"

namespace holdfast::daemon {

struct Recovery {
  Millis duration = 0;
  u64 resumed = 0;
  ResetCounts resets;
};

// Safe from any thread.
class Recoveries {
 public:
  struct Record {
    Millis began_at = 0;  // Zero unless one is under way.
    Millis last_loss_at = 0;
    bool held_any = false;
    ResetCounts logged;  // The resets that some log line has accounted for.
    Millis logged_at = 0;
    u64 completed = 0;
    std::optional<Recovery> last;
  };

  explicit Recoveries(const History& history) : history_(history) {}

  // An owner or the table was lost at that time.
  void begin(u8 service, Millis at);
  // For a service that a reload has added, whose index may have been another's.
  void start_afresh(u8 service, const std::string& name);
  // For take_census().
  [[nodiscard]] ByService since() const;
  // REQUIRES: `census` was taken with `since`, and its resets are in the history.
  void update(const Setup& setup, const Census& census, const ByService& since);
  // Only a census that began after its last loss can end one.
  [[nodiscard]] bool is_any_under_way(const Setup& setup) const;
  [[nodiscard]] Record record_of(u8 service) const;

 private:
  void finish(Record& record, const std::string& service, const Tally& tally);
  void log_other_resets(Record& record, const std::string& service);

  const History& history_;
  mutable std::mutex mutex_;
  std::array<Record, filter::kMaxServices> records_;
};

}  // namespace holdfast::daemon
