// Makes a failed copy again from its twin, while that serves. See journal/store-mirror.md.
#pragma once

#include <cstdint>
#include <deque>
#include <stop_token>
#include <vector>

#include "store/mend.hpp"
#include "store/parting.hpp"
#include "store/side.hpp"

namespace holdfast::store {

// What an open store needs of its files at one moment.
struct Inventory {
  std::uint64_t store_id = 0;
  std::uint32_t format = kFormat;  // As in its identity.
  std::uint64_t opening = 0;
  std::vector<Ancestor> ancestors;
  FoundRecords records;
  std::vector<Place> pieces;
};

// All of these throw std::system_error or Fenced. None is for the loop's thread, since the target's
// disk may hang.
class Remake {
 public:
  // Nothing else may write to the target. A stop ends the work with an exception.
  Remake(Side& target, const Side& source, Inventory inventory, std::stop_token stop)
      : target_(target),
        lease_(target.lease),
        source_(source),
        inventory_(std::move(inventory)),
        stop_(std::move(stop)) {}

  // Takes the target's lease for the holder of `principal`, erases its spent records, and marks it
  // as half-made. False if its disk is away or has no room. Throws Unusable, with nothing changed,
  // if it may have anything of its own.
  bool claim(const Lease& principal);
  // Copies what differs. The source's writer may run meanwhile, so the target is exact only in what
  // no batch has changed since the inventory was taken.
  void level();

 private:
  void check_stop() const;
  [[nodiscard]] bool is_ancestor(std::uint64_t opening, std::uint64_t sequence) const;
  [[nodiscard]] bool has_nothing_of_its_own(int directory) const;
  void judge(int directory) const;
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool is_spent(const RecordRun& file) const;
  void erase_spent_records() const;
  void copy_records_files() const;
  [[nodiscard]] std::deque<Patch> pieces_to_keep(int source, int target) const;

  Side& target_;
  const Lease* lease_;  // The target may have another by the time that a stuck level() wakes.
  const Side& source_;
  Inventory inventory_;
  std::stop_token stop_;
};

}  // namespace holdfast::store
