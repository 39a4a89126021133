// Takes a commit from its owner's page (commit_page.hpp), as the reply leaves.
#pragma once

#include "protocol/serve.hpp"

namespace holdfast::protocol {

// Whether the segment is new output, and from_socket() is sure to pass it with the commit point as
// its ACK.
HOLDFAST_INLINE bool carries_next_ack(const Session& s, const Segment& segment,
                                      const World& world) {
  const bool serves = s.phase == Phase::live && s.owner != 0 && world.owner_alive &&
                      world.cookie == s.splice.cookie;
  const bool is_new_output = segment.length != 0 && (segment.flags & ~(kPsh | kEcn)) == kAck &&
                             segment.seq == socket_seq(s, s.splice.sent) &&
                             s.splice.sent == s.out.sent;
  return serves && is_new_output && !is_zero(s.window) && s.queue == Queue::none &&
         !s.filled_hole && !s.keeps_last_byte && s.duplicates == 0 && !is_seq_ahead(s) &&
         !s.hole.keeps_ack && !outgrows_seq_band(s);
}

// Does what an `update` call would that only moves the commit point to `input`, if that call would
// have nothing to send but the ACK which this segment is about to carry. Otherwise it changes
// nothing, and returns false. Call from_socket() next.
// The copy is left to the peer's next segment, whose core has it in its cache. Free
// release_chunks() for each segment that takes no commit, so that a retransmission does it if the
// peer is silent. REQUIRES: `input` was read before World::owner_alive, so it is no commit of a
// fenced owner.
HOLDFAST_INLINE bool commit_with_reply(Session& s, const Segment& segment, Offset input,
                                       const World& world) {
  if (input <= s.in.committed || input > readable_end(s) || !carries_next_ack(s, segment, world)) {
    return false;
  }
  call::commit(s, input, true, world.now);
  return true;
}

}  // namespace holdfast::protocol
