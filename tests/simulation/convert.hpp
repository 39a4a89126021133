// Between the simulation's packets and the protocol's segments.
#pragma once

#include "packet.hpp"
#include "protocol/segment.hpp"

namespace holdfast::simulation {

inline protocol::Segment to_segment(const Packet& packet) {
  using namespace protocol;  // NOLINT(google-build-using-namespace)
  Segment segment{.seq = {packet.seq},
                  .ack = {packet.ack.value_or(0)},
                  .length = static_cast<u32>(packet.data.length),
                  .window = packet.window};
  segment.flags =
      static_cast<u8>((packet.fin ? kFin : 0) | (packet.syn ? kSyn : 0) | (packet.rst ? kRst : 0) |
                      (packet.push ? kPsh : 0) | (packet.ack ? kAck : 0));
  if (packet.fragments != Fragments::none) {
    segment.partial = true;
    segment.length /= 2;
  }
  segment.has_timestamps = packet.stamps.has_value();
  segment.tsval = {packet.stamps.value_or(Stamps{}).value};
  segment.tsecr = {packet.stamps.value_or(Stamps{}).echo};
  segment.sack_count = static_cast<u8>(packet.sack_count);
  for (std::size_t i = 0; i < packet.sack_count; ++i) {
    segment.sacks[i] = {{packet.sacks.at(i)[0]}, {packet.sacks.at(i)[1]}};
  }
  segment.mss = packet.mss;
  segment.has_scale = packet.scale.has_value();
  segment.scale = static_cast<u8>(packet.scale.value_or(0));
  segment.permits_sack = packet.permits_sack;
  if (packet.permits_sack && packet.scale && (packet.scale_is_last || packet.stamps)) {
    segment.kin = packet.scale_is_last ? Kin::linux_like : Kin::other;
  }
  return segment;
}

inline Packet to_packet(const protocol::Segment& segment, const Run& data = {}) {
  using namespace protocol;  // NOLINT(google-build-using-namespace)
  Packet packet{.seq = segment.seq.raw,
                .syn = segment.has(kSyn),
                .fin = segment.has(kFin),
                .rst = segment.has(kRst),
                .push = segment.has(kPsh),
                .window = segment.window,
                .data = data,
                .sack_count = segment.sack_count,
                .mss = segment.mss,
                .permits_sack = segment.permits_sack};
  if (segment.has(kAck)) packet.ack = segment.ack.raw;
  if (segment.has_timestamps) packet.stamps = Stamps{segment.tsval.raw, segment.tsecr.raw};
  if (segment.has_scale) packet.scale = segment.scale;
  for (std::size_t i = 0; i < packet.sack_count; ++i) {
    packet.sacks.at(i) = {segment.sacks[i].left.raw, segment.sacks[i].right.raw};
  }
  return packet;
}

}  // namespace holdfast::simulation
