// The TCP and IP header codecs, against bytes written out from the RFCs.
#include <gtest/gtest.h>

#include <vector>

#include "bytes.hpp"
#include "protocol/ip_header.hpp"

namespace holdfast::protocol {
namespace {

using Octets = std::vector<u8>;

Segment with_options(const Octets& options, u8 flags = kAck) {
  TcpHeader header{.words = static_cast<u8>((kMinTcpBytes + options.size()) << 2), .flags = flags};
  std::memcpy(header.options, options.data(), options.size());
  Segment segment{};
  decode(header, segment);
  return segment;
}

Octets options_of(const Segment& segment) {
  TcpHeader header{};
  const u32 size = encode(segment, header) - kMinTcpBytes;
  const auto* first = reinterpret_cast<const u8*>(header.options);
  return {first, first + size};
}

TEST(TcpOptions, ASynKeepsFourOptionsAndLosesFastOpen) {
  const Segment syn = with_options(
      {2, 4, 5, 180, 4, 2, 8, 10, 0, 0, 1, 2, 0, 0, 0, 0, 1, 3, 3, 7, 34, 2, 1, 1}, kSyn);
  EXPECT_EQ(options_of(syn),
            (Octets{2, 4, 5, 180, 1, 3, 3, 7, 4, 2, 8, 10, 0, 0, 1, 2, 0, 0, 0, 0}));
}

TEST(TcpOptions, TheirOrderShowsTheKindOfStack) {
  const auto kin = [](const Octets& options) { return with_options(options, kSyn).kin; };
  EXPECT_EQ(kin({4, 2, 8, 10, 0, 0, 0, 1, 0, 0, 0, 0, 1, 3, 3, 7}), Kin::linux_like);
  EXPECT_EQ(kin({1, 1, 4, 2, 1, 3, 3, 0}), Kin::linux_like);
  EXPECT_EQ(kin({1, 3, 3, 8, 4, 2, 8, 10, 0, 0, 0, 1, 0, 0, 0, 0}), Kin::other);
  // Linux without SACK, Linux behind this filter, and lwIP.
  EXPECT_EQ(kin({1, 1, 8, 10, 0, 0, 0, 1, 0, 0, 0, 0, 1, 3, 3, 7}), Kin::unknown);
  EXPECT_EQ(kin({1, 3, 3, 7, 1, 1, 8, 10, 0, 0, 0, 1, 0, 0, 0, 0}), Kin::unknown);
  EXPECT_EQ(kin({1, 3, 3, 2, 1, 1, 4, 2}), Kin::unknown);
}

TEST(TcpOptions, AScaleAboveFourteenCountsAsFourteen) {
  EXPECT_EQ(with_options({3, 3, 15, 0}, kSyn).scale, 14);
}

TEST(TcpOptions, SackBlocksAtAnOddOffsetFitWhereTheyWere) {
  const Octets packed{8, 10, 0, 0, 0, 1, 0, 0, 0, 2, 5, 10, 0, 0, 0, 3, 0, 0, 0, 4};
  const Segment segment = with_options(packed);
  ASSERT_EQ(segment.sack_count, 1);
  EXPECT_EQ(segment.sacks[0].right.raw, 4U);
  EXPECT_EQ(options_of(segment), packed);
}

TEST(TcpOptions, ABadLengthEndsTheList) {
  EXPECT_EQ(with_options({9, 0, 1, 1, 2, 4, 5, 180}, kSyn).mss, 0);
  EXPECT_FALSE(with_options({1, 1, 8, 10, 0, 0, 0, 1}).has_timestamps);
  EXPECT_EQ(with_options({5, 7, 0, 0, 0, 0, 0, 1}).sack_count, 0);
}

TEST(TcpHeader, ASynLosesTheAccurateEcnBit) {
  TcpHeader header{.words = 0x51};
  encode({.flags = kSyn}, header);
  EXPECT_EQ(header.words, 0x50);
}

TEST(IpHeader, OptionsAndPaddingAreNotPayload) {
  Octets frame{0x46, 0, 0, 44, 0, 0, 0, 0, 64, kTcp, 0, 0, 198, 18, 0, 1, 198, 18, 0, 2};
  frame.resize(60);
  IpPacket packet{};
  ASSERT_TRUE(parse_ip(Bytes{frame}, 0, false, packet));
  EXPECT_EQ(packet.transport_at, 24U);
  EXPECT_EQ(packet.end, 44U);
  frame[6] = 0x20;
  ASSERT_TRUE(parse_ip(Bytes{frame}, 0, false, packet));
  EXPECT_TRUE(packet.partial);
  frame[7] = 1;
  EXPECT_FALSE(parse_ip(Bytes{frame}, 0, false, packet));
}

TEST(IpHeader, ExtensionHeadersAreSkipped) {
  Octets frame{0x60, 0, 0, 0, 0, 44, kHopByHop, 64, 0xfd, 0x42};
  frame.resize(84);
  frame[40] = kFragment;
  frame[41] = 1;
  frame[56] = kTcp;
  frame[59] = 1;
  IpPacket packet{};
  ASSERT_TRUE(parse_ip(Bytes{frame}, 0, true, packet));
  EXPECT_EQ(packet.protocol, kTcp);
  EXPECT_EQ(packet.transport_at, 64U);
  EXPECT_TRUE(packet.partial);
}

TEST(IpHeader, AWrittenHeaderHasItsChecksum) {
  const Ip from{{0, 0, kMappedWord, swap(u32{0xc612'0001})}};
  const Ip to{{0, 0, kMappedWord, swap(u32{0xc612'0002})}};
  u32 words[kIpv6Bytes / 4];
  ASSERT_EQ(write_ip(from, to, 20, 0, words), kIpv4Bytes);
  const auto* first = reinterpret_cast<const u8*>(words);
  EXPECT_EQ(
      Octets(first, first + kIpv4Bytes),
      (Octets{0x45, 0, 0, 40, 0, 0, 0x40, 0, 64, 6, 0xae, 0xa8, 198, 18, 0, 1, 198, 18, 0, 2}));
}

}  // namespace
}  // namespace holdfast::protocol
