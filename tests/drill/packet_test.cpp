#include "link/packet.hpp"

#include <gtest/gtest.h>

#include <cstring>

#include "big_endian.hpp"
#include "rig/flows.hpp"

namespace drill {
namespace {

constexpr std::size_t kIp = 10;
constexpr std::size_t kTcp = kIp + 20;
constexpr std::size_t kPayload = kTcp + 32;

// From 198.18.0.2:7000 to 198.19.3.9:1025, with SEQ 1000, ACK 50, a FIN, and SACK 60 to 70.
Bytes frame_with(std::size_t payload, std::uint16_t segment_size = 0) {
  Bytes frame{0,    0,    0,  0, 0, 0,   0,  0, 0, 0,    0x45, 0,  0, 0, 0, 0,  0,    0, 64, 6, 0,
              0,    198,  18, 0, 2, 198, 19, 3, 9, 0x1b, 0x58, 4,  1, 0, 0, 3,  0xe8, 0, 0,  0, 50,
              0x80, 0x11, 1,  0, 0, 0,   0,  0, 1, 1,    5,    10, 0, 0, 0, 60, 0,    0, 0,  70};
  frame[1] = segment_size != 0 ? 1 : 0;
  std::memcpy(&frame[4], &segment_size, sizeof segment_size);
  for (std::size_t i = 0; i < payload; ++i) frame.push_back(static_cast<std::uint8_t>(i));
  return frame;
}

bool checksum_holds(Bytes frame) {
  std::uint64_t sum = 6 + frame.size() - kTcp;
  frame.push_back(0);
  for (std::size_t at = kIp + 12; at + 1 < frame.size(); at += 2) {
    sum += load_big_endian<std::uint16_t>(&frame[at]);
  }
  return sum % 0xffff == 0;
}

TEST(Packet, ShowsItsFlowAndItsHighestSackEdge) {
  const Bytes frame = frame_with(0);
  const Packet packet = *Packet::parse(frame);
  const End to = packet.destination();
  EXPECT_EQ(source_of(*Flows().find(to.net, to.host, to.port), false).to_string(),
            "198.19.3.9:1025");
  EXPECT_EQ(packet.segment().ack, 50U);
  EXPECT_EQ(packet.segment().highest_ack, 70U);
}

TEST(Packet, CutHeadersAreRefused) {
  const Bytes frame = frame_with(0);
  for (std::size_t size = 0; size < frame.size(); ++size) {
    EXPECT_FALSE(Packet::parse(std::span(frame).first(size))) << size;
  }
}

TEST(Packet, AnOffloadedOneSplitsIntoValidSegments) {
  const Bytes frame = frame_with(251, 100);
  const std::vector<Bytes> pieces = Packet::parse(frame)->split();
  ASSERT_EQ(pieces.size(), 3U);
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    const Segment segment = Packet::parse(pieces[i])->segment();
    EXPECT_EQ(segment.seq, 1000 + 100 * i);
    EXPECT_EQ(segment.flags, i == 2 ? kAck | kFin : kAck);
    EXPECT_EQ(pieces[i][kPayload], 100 * i);
    EXPECT_TRUE(checksum_holds(pieces[i]));
  }
}

TEST(Packet, CorruptionAlwaysBreaksTheChecksum) {
  const Bytes frame = frame_with(33);
  Random random(1, 1);
  for (int round = 0; round < 1000; ++round) {
    Bytes piece = frame;
    Packet::parse(frame)->corrupt(piece, random);
    ASSERT_FALSE(checksum_holds(piece));
  }
}

}  // namespace
}  // namespace drill
