// What the server layer uses to tell copies of a store apart. A program with a database of its own
// needs at most Owner::store_mark().
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "holdfast/address.hpp"

namespace holdfast {

class Owner;
class Ticket;
struct Judged;
struct ResumeRequest;

// The numbers that are kept for a store beside the version records. See docs/ticket-format.md.
enum class Mark : std::uint64_t {
  application = 0,                  // Owner::store_mark().
  change = 0x4846'4348'414e'4745,   // The store's last change.
  backlog = 0x4846'4241'434b'4c47,  // Its records for the back end. The top bit is always set.
  opening = 0x4846'4f50'454e'494e,  // Which opening made that change. It is also the seal.
  copies = 0x4846'434f'5049'4553,   // Not zero while the store serves without one of its copies.
  // When the starts began to have accept_loss. It is kept for a directory, and an observer sets it.
  acceptance = 0x4846'4143'4345'5054,
  // The id of a store whose id does not follow from its siblings'. It is kept for the id that would
  // follow, and an observer sets it.
  alias = 0x4846'414c'4941'5345,
  // What `change` was when another directory took the store's place. An observer sets it.
  given_up = 0x4846'4749'5645'5550,
  // Not zero for a volatile store: the file_id() of the boot with which it ends.
  ends_with = 0x4846'454e'4453'5749,
  steps = 0x4846'5354'4550'5321,  // Of the front.
};

// For a plain owner, each call does nothing and gives zero. Only is_served() waits.
class StoreMarks {
 public:
  // An observer has no store of its own, and names the one that it asks about.
  explicit StoreMarks(Owner& owner, std::uint64_t observed = 0)
      : owner_(owner), observed_(observed) {}

  [[nodiscard]] std::uint64_t get(Mark kind) const;
  void set(Mark kind, std::uint64_t value) const;
  // For an owner's own marks. False, with nothing changed, unless it was `from`.
  [[nodiscard]] bool swap(Mark kind, std::uint64_t from, std::uint64_t to) const;
  // Asks the table whether a successor has this owner's store.
  [[nodiscard]] bool is_fenced() const;
  // Frees the places of all of the observed store's marks.
  void erase() const;
  // Whether the daemon says that the observed store has a live owner. Before 0.5.0 it never does.
  [[nodiscard]] bool is_served() const;
  // The ids of the server layer's stores for which the service has marks.
  [[nodiscard]] std::vector<std::uint64_t> stores() const;

  // Of the file of version records, which a reboot replaces.
  [[nodiscard]] std::uint64_t file_id() const;
  [[nodiscard]] std::chrono::seconds hold_time() const;
  // The service's address with each of its ports, or with port 0 if it has none.
  [[nodiscard]] std::vector<Address> places() const;
  // Whether the ticket is of this service's address and port, or of one of its upstreams.
  [[nodiscard]] bool issued(const Ticket& ticket) const;

  // For a store that is stale or damaged: resets the sessions that it has claimed and now lacks.
  // Gives how many.
  [[nodiscard]] std::size_t reset_missing(
      const std::function<bool(std::uint64_t)>& is_stored) const;
  // For a sealed store: which of these sessions can be judged later, since the table holds them
  // just where the store has them, and their peers wait for nothing. None of those is offered as
  // a new connection.
  [[nodiscard]] std::vector<bool> put_off(std::span<const ResumeRequest> requests) const;
  // As Owner::judge(), for those. It needs no table, and none counts as waiting.
  [[nodiscard]] std::vector<Judged> judge_late(std::span<const ResumeRequest> requests) const;

 private:
  Owner& owner_;
  std::uint64_t observed_;
};

}  // namespace holdfast
