// What the order of a SYN's options shows of its sender's TCP.
#pragma once

#include "protocol/words.hpp"

namespace holdfast::protocol {

enum class Kin : u8 {
  unknown,     // It may be any stack, and gets the care that both Linux and lwIP need.
  linux_like,  // SACK comes before the window scale. gVisor does the same, and lwIP does not.
  other,       // Timestamps come after both, as from BSD and Windows.
};

}  // namespace holdfast::protocol
