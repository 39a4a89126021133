#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "engine/slot.hpp"
#include "engine/turns.hpp"

namespace holdfast::engine {

// A store's sessions, between the wire and the journal: each change is saved, and only then
// released to the peer.
class Sessions {
 public:
  struct Parts {
    const Options& options;
    ports::Wire& wire;
    ports::Journal& journal;
    order::InputHorizon& horizon;
    Deadlines& deadlines;
    Rows& rows;
    Turns& turns;
  };

  // Takes the sessions out of `loaded`.
  Sessions(const Parts& parts, ports::Loaded& loaded);

  [[nodiscard]] Slot* find(std::uint64_t id) const;
  // One of these follows each use of a slot: the first if it has changed what is stored.
  void changed(Slot& slot);
  void touched(Slot& slot);
  void forget(Slot& slot);

  // Resumes, accepts and reads.
  void receive(Time now);
  // When receive() has to try again for a session that could not be resumed.
  [[nodiscard]] Time due() const { return unresumed_.empty() ? kNever : resume_at_; }

  void save();
  // What save() saw is durable.
  void release();

 private:
  static constexpr Duration kResumePause = std::chrono::milliseconds(250);

  Slot& add(std::unique_ptr<ports::StoredSession> stored, std::unique_ptr<ports::Line> line);
  [[nodiscard]] std::vector<ports::Line*> lines_of(const std::set<std::uint64_t>& ids) const;
  void notice(std::uint64_t id);

  Parts parts_;
  std::map<std::uint64_t, std::unique_ptr<Slot>> slots_;
  std::set<std::uint64_t> unresumed_;
  std::set<std::uint64_t> unsaved_;
  std::set<std::uint64_t> syncing_;
  std::vector<std::uint64_t> aborting_;  // Their aborts are in the batch that is in flight.
  Time resume_at_;
};

}  // namespace holdfast::engine
