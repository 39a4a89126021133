// A restart, a stall or a change of the table can keep input in the peers' own buffers, and TCP
// does not always show when the last of it has come. So for a time after such a hold-up, all that
// could be out of order is marked. See journal/marks-from-history.md.
//
// The daemon and a service's owners share that through two numbers in the file of records.
#pragma once

#include <chrono>
#include <cstdint>

#include "control/record_layout.hpp"

namespace holdfast::control {

constexpr std::uint32_t kDefaultDoubtSeconds = 30;

// As HeaderNumber::held_up_at has it.
inline std::uint32_t second_of(std::chrono::steady_clock::time_point time) {
  return static_cast<std::uint32_t>(ceil<std::chrono::seconds>(time.time_since_epoch()).count());
}

// These two are for the daemon. The owners' side is in client/waiting_input.hpp.

inline void note_hold_up(int file) {
  set_header_number(file, HeaderNumber::held_up_at, second_of(std::chrono::steady_clock::now()));
}

inline void set_doubt_seconds(int file, std::uint32_t seconds) {
  set_header_number(file, HeaderNumber::doubt_seconds, seconds + 1);
}

}  // namespace holdfast::control
