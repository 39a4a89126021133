// What the filter and the daemon's nftables rules write on a packet for each other. None of it is
// in the packet's mark, which belongs to the host's own rules, and none of it reaches the wire.
#pragma once

#include "protocol/words.hpp"

namespace holdfast::filter {

using namespace protocol;  // NOLINT(google-build-using-namespace)

// Values of the packet's priority. Local delivery has no use for that field, and the kernel clears
// it at the border of a network namespace.
constexpr u32 kSeenPriority = 0x4866'0000;      // Has passed the filter. See deliver_syn() too.
constexpr u32 kUnknownPriority = 0x4867'0000;   // Has met the filter, which has no entry for it.
constexpr u32 kMadePriority = 0x4867'0001;      // The filter made it, for the host to route.
constexpr u32 kProbePriority = 0x4867'0002;     // Asks whether the rules for that are in place.
constexpr u32 kRejectedPriority = 0x4867'0003;  // A RST with which the firewall has rejected a SYN.
constexpr u32 kRefusedPriority = 0x4867'0004;   // A RST with which TCP has refused one.

HOLDFAST_INLINE constexpr bool is_seen(u32 priority) {
  return priority >> 16 == kSeenPriority >> 16;
}

// Values of an outgoing segment's urgent pointer, while URG is clear.
constexpr u16 kOwnSegment = 0x4866;    // One of Holdfast's sockets has sent it.
constexpr u16 kPlainSegment = 0x4867;  // The same, on a connection that cannot be protected.

// hf_witnesses: an array of u32, by a witness's number modulo this, with the latest number that has
// reached a socket filter. One more element counts the numbers. It is shared as hf_guard is.
constexpr u32 kWitnesses = 1 << 18;

// hf_guard: an array of u64, by GuardSlot. New tables share it with those that they replace, and
// with the socket filter on each of Holdfast's sockets.
enum class GuardSlot : u32 {
  detached,    // Nonzero once the filter has left, when the socket filter lets everything in.
  unfiltered,  // Segments that it dropped because they had gone round the filter.
  translated,  // SYNs that it dropped because the host had changed their addresses.
  count,
};

}  // namespace holdfast::filter
