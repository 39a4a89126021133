// What the server layer uses to tell copies of a store apart. A program with a database of its own
// needs at most Owner::store_mark().
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>

namespace holdfast {

class Owner;
class Ticket;
struct ResumeRequest;

// The numbers that are kept for a store beside the version records. See docs/ticket-format.md.
enum class Mark : std::uint64_t {
  application = 0,                  // Owner::store_mark().
  change = 0x4846'4348'414e'4745,   // The store's last change.
  backlog = 0x4846'4241'434b'4c47,  // Its records for the back end. The top bit is always set.
  // The values of `change` and `application` that a stale copy found, or zero. The top bit of the
  // second is set once such a copy has kept a stored session.
  displaced_change = 0x4846'4449'5350'4348,
  displaced_sequence = 0x4846'4449'5350'5351,
  // The same, of the last copy to be displaced while that note stood.
  second_change = 0x4846'4449'5332'4348,
  second_sequence = 0x4846'4449'5332'5351,
  newest_session = 0x4846'4e45'5745'5354,  // The time of the latest ticket in any stale copy.
};

// No call waits. For a plain owner, each does nothing and gives zero.
class StoreMarks {
 public:
  // An observer has no store of its own, and names the one whose marks it will get().
  explicit StoreMarks(Owner& owner, std::uint64_t observed = 0)
      : owner_(owner), observed_(observed) {}

  [[nodiscard]] std::uint64_t get(Mark kind) const;
  void set(Mark kind, std::uint64_t value) const;
  // Of the file of version records, which a reboot replaces.
  [[nodiscard]] std::uint64_t file_id() const;
  [[nodiscard]] std::chrono::seconds hold_time() const;
  // The longest that this ticket's session may be held, by this service or by another.
  [[nodiscard]] std::chrono::seconds longest_hold(const Ticket& ticket) const;

  // In milliseconds since 1970.
  [[nodiscard]] static std::uint64_t made_at(const Ticket& ticket);

  // For a store that is stale or damaged: resets the sessions that it has claimed and now lacks.
  // Gives how many.
  [[nodiscard]] std::size_t reset_missing(
      const std::function<bool(std::uint64_t)>& is_stored) const;
  // Of a session that has ended: its record still has that version, and claim_end() was not called.
  [[nodiscard]] bool is_unclaimed(const ResumeRequest& request) const;
  // This copy of the store deals with the end of that session. No other then finds it unclaimed, or
  // gets Judged::lost_by_another_copy.
  void claim_end(std::uint64_t id) const;

 private:
  Owner& owner_;
  std::uint64_t observed_;
};

}  // namespace holdfast
