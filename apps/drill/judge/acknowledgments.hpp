#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <span>

#include "link/delay_line.hpp"
#include "terminals/board.hpp"
#include "watch/channel.hpp"

namespace drill {

// Promise 1: no segment acknowledges more of a flow than a sync had made durable by then.
class AckChecker {
 public:
  explicit AckChecker(Flows flows = {}) : plan_(std::move(flows)) {}

  // Takes a sync into account from its own time on. It must be here before any later sighting.
  void add_syncs(std::span<const Synced> entries);
  // Sightings come in order of time. Returns what was wrong, once for each flow, or nothing.
  std::string see(const Sighting& sighting);

  // Connections whose ticket has ever been synced.
  [[nodiscard]] std::int64_t flows_stored() const { return stored_; }
  [[nodiscard]] std::int64_t segments_checked() const { return checked_; }

 private:
  struct Ledger {
    std::uint64_t durable = 0;  // The FIN counts as one.
    std::uint32_t first_seq = 0;
    std::optional<std::uint32_t> fin_seq;  // Once the terminal has sent its FIN.
    bool may_close = false;
    bool opened = false;
    bool stored = false;
    bool broken = false;
  };

  void apply(const Synced& entry);

  Flows plan_;
  std::deque<Synced> pending_;  // By time.
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, Flow> flows_;
  absl::flat_hash_map<std::uint32_t, Ledger> ledgers_;
  std::int64_t stored_ = 0;
  std::int64_t checked_ = 0;
};

}  // namespace drill
