// How long the option accept_loss counts. journal/admission.md says why it lapses.
#pragma once

#include <chrono>
#include <cstdint>

namespace holdfast::recovery {

// The option is an operator's word on a loss that is at hand. If every start has had it for longer
// than a restore takes, it has been left in a unit file, and says nothing of any new loss.
struct Acceptance {
  static constexpr std::chrono::minutes kLifetime{15};

  // For a start at that time of day. Both times are in microseconds.
  static Acceptance at_start(bool has_option, std::uint64_t since, std::uint64_t now) {
    if (!has_option) return {};
    if (since == 0) since = now;
    return {since, now >= since && std::chrono::microseconds(now - since) <= kLifetime};
  }

  std::uint64_t since = 0;  // The first of the starts in a row that have had the option, or zero.
  bool counts = false;
};

}  // namespace holdfast::recovery
