// Keeps a hold from ending while a gateway keeps coming back. See journal/prolonged-holds.md.
//
// A recovery lasts from an owner's word that its store is admitted, until it has tried to resume
// all that the store has. The store's sessions are held throughout, and for one more hold time if
// the owner goes before it is done. No session is held for over 15 minutes on that account.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "daemon/sys/common.hpp"

namespace holdfast::daemon {

class HoldRule {
 public:
  static constexpr Millis kLongestHoldMs = 900'000;
  // A deadline moves only this far at a time, so a session that the store lacks is reset soon after
  // the recovery. Ask at least twice in that time.
  static constexpr Millis kStepMs = 20'000;

  struct Store {
    u64 id;
    std::string service;

    friend auto operator<=>(const Store&, const Store&) = default;
  };

  struct Hold {
    Millis began_at;
    Millis deadline;
    Millis usual_length;  // The service's hold time.
  };

  void begin_recovery(const Store& store);
  void finish_recovery(const Store& store);
  // The store's active owner has died, left or been fenced.
  void lose_owner(const Store& store, Millis now);

  // The later deadline that a held session of that store now needs, if any.
  [[nodiscard]] std::optional<Millis> next_deadline(const Store& store, const Hold& hold,
                                                    Millis now) const;

 private:
  // For each unfinished recovery, when it was cut short, or kNever while it goes on.
  std::map<Store, Millis> cut_short_at_;
};

}  // namespace holdfast::daemon
