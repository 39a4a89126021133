// Whether a copy of a store may act. It does no I/O, and a start, a standby and a dry run all get
// their verdict here. journal/admission.md says why a doubtful store is refused.
//
// Each opening gets a base that is above every earlier mark, and keeps it in the store. The store's
// position is that base plus the sequence number of a batch. The host keeps the position of the
// last change as the store's mark. So a mark never falls, and only the copy that served last
// reaches it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

namespace holdfast::recovery {

// A sum of files' birth times, which no copy keeps, for a store and its mirror. Zero if unknown.
using Births = std::array<std::uint64_t, 2>;

// An opening's base, and the sequence number of the last batch that it found.
using Beginning = std::array<std::uint64_t, 2>;

// What a store knows of its last opening. This is the layout of its row, and the fields that an
// earlier release did not write are zero.
struct Opening {
  std::uint64_t base = 0;
  // These two and `place` are of the last opening that saw the marks.
  std::uint64_t records_file = 0;  // The id of the file of version records. A reboot changes it.
  std::uint64_t start = 0;         // The position at which it began.
  std::uint64_t frozen = 0;        // The mark that the store had reached when plain openings began.
  std::uint64_t reserved = 0;      // Release 0.4.0 has its hold time here.
  Births births{};
  std::uint64_t place = 0;  // One of Witness::places.
  Births folders{};  // Of the copies' directories, which not even a copy of hard links keeps.
  std::array<Beginning, 8> beginnings{};  // Of this opening and those before, the latest first.
};

// A copy of a store, as it was loaded. One that is missing is all zeros.
struct Copy {
  [[nodiscard]] std::uint64_t position() const { return last.base + sequence; }
  // Plain openings move no mark, so they must bring the store no nearer to one.
  [[nodiscard]] std::uint64_t reach() const { return last.frozen != 0 ? last.frozen : position(); }
  [[nodiscard]] bool was_protected() const { return last.start != 0 && last.frozen == 0; }
  // Its files are not those that served last.
  [[nodiscard]] bool has_been_copied() const;

  Opening last;
  std::uint64_t sequence = 0;
  bool damaged = false;
  Births births{};
  std::uint64_t folder = 0;          // Its directory's birth time.
  bool lacks_files = false;          // Some unreleased records are in no file and no log.
  std::size_t own_sessions = 0;      // Protected ones that the witness's service has issued.
  std::size_t foreign_sessions = 0;  // The other protected ones.
};

// What is known of a store outside it. Without a daemon, all but `high_water` and `left_after` is
// zero.
struct Witness {
  std::uint64_t records_file = 0;
  std::uint64_t mark = 0;
  std::uint64_t sequence = 0;  // Of the batch at that mark. Release 0.3.0 keeps only this.
  bool forked = false;  // An old copy has served, so two copies may have the same sequence number.
  std::vector<std::uint64_t> places;  // A checksum of each of the service's addresses and ports.
  std::optional<std::uint64_t> high_water;  // The highest position that the back end has seen.
  bool given_up = false;  // An operator has let another directory serve in the store's place.
  // The position from which a protected store has gone on to serve with no daemon.
  std::uint64_t left_after = 0;
};

enum class Verdict : std::uint8_t {
  admitted,
  protected_sessions,  // And the server is a plain one.
  other_service,
  old_copy,
  behind_back_end,
  unvouched_copy,
  partial_copy,
  given_up,
  unwitnessed,  // A plain server would be its first, and cannot reach the marks.
};

// The cause of a refusal, for the operator.
std::string_view describe(Verdict verdict);

class Admission {
 public:
  Admission(Witness witness, bool plain) : witness_(std::move(witness)), plain_(plain) {}

  [[nodiscard]] const Witness& witness() const { return witness_; }
  // Whether its counts of sessions can change the verdict. They take time to gather.
  [[nodiscard]] bool needs_sessions(const Copy& copy) const;
  [[nodiscard]] Verdict verdict(const Copy& copy) const;
  // Another copy is known to have got further.
  [[nodiscard]] bool refutes(const Copy& copy) const;
  // The marks of this boot show that it has every batch that was acknowledged.
  [[nodiscard]] bool vouches_for(const Copy& copy) const;
  // If it serves, what it holds must be taken to have been dealt with by another copy.
  [[nodiscard]] bool is_stale(const Copy& copy) const;
  // Nothing rules out that all of the host's disks were rolled back together.
  [[nodiscard]] bool may_repeat(const Copy& copy) const;
  // No other copy can have given out the step numbers that it has reserved.
  [[nodiscard]] bool keeps_numbers(const Copy& copy) const;
  // The row for a server that begins to serve from it, at that time of day.
  [[nodiscard]] Opening next_opening(const Copy& copy, std::uint64_t now_us,
                                     const Births& births) const;

 private:
  [[nodiscard]] bool has_daemon() const { return witness_.records_file != 0; }
  [[nodiscard]] bool has_exact_marks(const Copy& copy) const;
  [[nodiscard]] bool is_ours(const Copy& copy) const;
  [[nodiscard]] bool is_behind_marks(const Copy& copy) const;
  [[nodiscard]] bool is_behind_back_end(const Copy& copy) const;
  [[nodiscard]] bool is_unvouched(const Copy& copy) const;

  Witness witness_;
  bool plain_;
};

}  // namespace holdfast::recovery
