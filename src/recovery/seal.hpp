// Whether a store may serve one session before it has judged another. It may if it is the copy that
// served last, and every version record is known to admit it. tests/model/seal.pml checks the rule,
// and journal/seal.md has the design.
//
// The seal is the store's Mark::opening. An opening *takes* it before it touches any record, by
// writing a token of its own. With its first durable batch it swaps that token for its name.
#pragma once

#include <cstdint>

#include "recovery/admission.hpp"

namespace holdfast::recovery {

// All of these are far below any Mark::change, and so are evicted before those are.
struct Seal {
  // `name` is a checksum that tells one opening in one directory and boot from the others.
  // Release 0.6.0 writes this form, and so does an opening that has left a session unjudged.
  static constexpr std::uint64_t open(std::uint32_t name) { return std::uint64_t{name} + 1; }
  static constexpr std::uint64_t closed(std::uint32_t name) { return open(name) + kSpan; }
  static constexpr std::uint64_t token(std::uint64_t opening) {
    return (opening >> 16) + (4 * kSpan);
  }

  // `seal` is what the opener found as it took the seal, and `mark` what Mark::change was after
  // that. A predecessor that moves the mark any later sees the token, and confirms nothing.
  static bool vouches_for(const Copy& copy, std::uint32_t name, std::uint64_t seal,
                          std::uint64_t mark) {
    // A process that was fenced long ago may have set the mark back.
    return seal == closed(name) && copy.last.start <= mark && mark <= copy.position() &&
           !copy.damaged;
  }

 private:
  static constexpr std::uint64_t kSpan = std::uint64_t{1} << 32;
};

}  // namespace holdfast::recovery
