#include "protocol/fragment.hpp"

#include <gtest/gtest.h>

#include <cstring>
#include <optional>
#include <vector>

namespace holdfast::protocol {
namespace {

struct Packet {
  std::vector<u8> octets;

  [[nodiscard]] u32 size() const { return static_cast<u32>(octets.size()); }
  bool read(u32 at, void* into, u32 count) const {
    if (at + count > size()) return false;
    std::memcpy(into, &octets[at], count);
    return true;
  }
};

// The last 8 bytes of a TCP segment, after 16 others.
Packet last_v4() {
  Packet packet{{0x45, 0, 0, 28, 0, 7, 0, 2, 64, kTcp, 0, 0, 198, 18, 0, 2, 198, 18, 0, 1}};
  packet.octets.resize(46);  // Ethernet pads it.
  return packet;
}

std::optional<Fragment> parsed(const Packet& packet, bool v6 = false) {
  Fragment fragment{};
  return parse_fragment(packet, 0, v6, fragment) ? std::optional(fragment) : std::nullopt;
}

TEST(Fragments, TheirPlaceIsReadInBothFamilies) {
  Packet v6{{0x60, 0, 0, 0, 0, 16, kFragment, 64, 0xfd, 0x42}};
  v6.octets.resize(56);
  v6.octets[40] = kTcp;
  v6.octets[43] = 16;
  for (const auto& each : {parsed(last_v4()), parsed(v6, true)}) {
    const Fragment fragment = each.value_or(Fragment{});
    EXPECT_EQ(fragment.offset, 16U);
    EXPECT_EQ(fragment.length, 8U);
    EXPECT_TRUE(fragment.is_last);
  }
}

TEST(Fragments, OneThatIsCutShortOrIsNotOfTcpIsRefused) {
  Packet cut = last_v4();
  cut.octets.resize(27);
  EXPECT_FALSE(parsed(cut));
  Packet udp = last_v4();
  udp.octets[9] = kUdp;
  EXPECT_FALSE(parsed(udp));
}

TEST(Fragments, OnlyTheVeryNextOfTheSamePacketIsJoined) {
  const Fragment next = parsed(last_v4()).value_or(Fragment{});
  const Joining joining{.length = 16, .first = next};
  EXPECT_TRUE(joining.is_continued_by(next));
  std::vector<Fragment> others(5, next);
  ++others[0].id;
  others[1].offset += 8;
  ++others[2].source.words[3];
  ++others[3].destination.words[0];
  others[4].length = kMaxJoinedBytes - 15;
  for (const Fragment& other : others) EXPECT_FALSE(joining.is_continued_by(other));
}

}  // namespace
}  // namespace holdfast::protocol
