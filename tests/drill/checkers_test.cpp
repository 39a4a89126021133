#include <gmock/gmock.h>

#include "big_endian.hpp"
#include "judge/acknowledgments.hpp"
#include "judge/packet_kinds.hpp"
#include "judge/payments.hpp"
#include "judge/silence.hpp"
#include "terminals/replies.hpp"

namespace drill {
namespace {

using testing::HasSubstr;

constexpr Flow kFlow{.class_index = 2, .number = 777};
constexpr std::uint32_t kPeerIsn = 0xffff'fff0;

Sighting from_gateway(Nanos time, std::uint64_t acked, std::uint8_t flags = kAck) {
  const auto ack = static_cast<std::uint32_t>(kPeerIsn + 1 + acked);
  return {time, kFlow, {.ack = ack, .highest_ack = ack, .flags = flags}, true};
}

class Acknowledgments : public testing::Test {
 protected:
  void SetUp() override {
    checker_.see({0, kFlow, {.seq = kPeerIsn, .flags = kSyn}, false});
    const holdfast::Address peer = source_of(kFlow, false);
    sync({.time = 1, .peer_tail{peer.ip[14], peer.ip[15]}, .peer_port = peer.port});
  }
  void sync(const Synced& entry) { checker_.add_syncs({&entry, 1}); }

  AckChecker checker_;
};

TEST_F(Acknowledgments, SyncedBytesMayBeAcknowledgedAndNotOneMore) {
  sync({.time = 10, .input_end = 100});
  EXPECT_EQ(checker_.see(from_gateway(11, 100)), "");
  EXPECT_THAT(checker_.see(from_gateway(12, 101)), HasSubstr("1 bytes past the 100"));
}

TEST_F(Acknowledgments, ALaterSyncExcusesNothing) {
  sync({.time = 10, .input_end = 100});
  EXPECT_NE(checker_.see(from_gateway(9, 100)), "");
}

TEST_F(Acknowledgments, AnotherSessionsSyncExcusesNothing) {
  sync({.time = 10, .session = 1, .input_end = 100});
  EXPECT_NE(checker_.see(from_gateway(11, 100)), "");
}

TEST_F(Acknowledgments, ASackBlockCounts) {
  Sighting sighting = from_gateway(2, 0);
  sighting.segment.highest_ack += 50;
  EXPECT_THAT(checker_.see(sighting), HasSubstr("SACK"));
}

TEST_F(Acknowledgments, TheAckFieldOfAResetCounts) {
  EXPECT_NE(checker_.see(from_gateway(2, 5, kRst | kAck)), "");
}

TEST_F(Acknowledgments, AFinMustBeSyncedToo) {
  sync({.time = 2, .input_end = 7, .fin = true});
  EXPECT_EQ(checker_.see(from_gateway(3, 8)), "");
  EXPECT_NE(checker_.see(from_gateway(3, 9)), "");
}

Sighting from_terminal(Nanos time, std::uint32_t offset, std::uint32_t length, std::uint8_t flags) {
  return {time, kFlow, {.seq = kPeerIsn + 1 + offset, .flags = flags, .length = length}, false};
}

TEST_F(Acknowledgments, ADurableCloseCoversALateFinAndNothingMore) {
  sync({.time = 2, .input_end = 7, .may_close = true});
  checker_.see(from_terminal(3, 7, 0, kFin | kAck));
  EXPECT_EQ(checker_.see(from_gateway(4, 8)), "");
  EXPECT_NE(checker_.see(from_gateway(4, 9)), "");
}

TEST_F(Acknowledgments, ADurableCloseCoversNoByteOfData) {
  sync({.time = 2, .input_end = 7, .may_close = true});
  checker_.see(from_terminal(3, 7, 1, kFin | kAck));
  EXPECT_NE(checker_.see(from_gateway(4, 8)), "");
}

TEST_F(Acknowledgments, ACloseThatIsNotYetDurableCoversNoFin) {
  sync({.time = 2, .input_end = 7});
  sync({.time = 9, .input_end = 7, .may_close = true});
  checker_.see(from_terminal(3, 7, 0, kFin | kAck));
  EXPECT_NE(checker_.see(from_gateway(4, 8)), "");
}

TEST_F(Acknowledgments, OffsetsGoOnPastFourGigabytes) {
  constexpr std::uint64_t kFar = 0x3'0000'0010;
  sync({.time = 2, .input_end = kFar});
  EXPECT_EQ(checker_.see(from_gateway(3, kFar - 100)), "");
  EXPECT_NE(checker_.see(from_gateway(3, kFar + 1)), "");
}

TEST(Silence, OnlyTheTerminalMayEndFirst) {
  for (const std::uint8_t flags : {kRst, kFin, kSyn}) {
    EXPECT_NE(SilenceChecker().see(from_gateway(0, 0, flags)), "");
  }
  SilenceChecker checker;
  EXPECT_EQ(checker.see(from_gateway(0, 0, kSyn | kAck)), "");
  EXPECT_EQ(checker.see({0, kFlow, {.flags = kFin | kAck}, false}), "");
  EXPECT_EQ(checker.see(from_gateway(0, 0, kFin | kAck)), "");
}

TEST(Silence, InsideTlsAFinMayOnlyFollowTheTerminalsLastData) {
  const auto data = [](std::uint32_t offset) {
    return Sighting{0, kFlow, {.seq = kPeerIsn + 1 + offset, .flags = kAck, .length = 24}, false};
  };
  const auto verdict_after_a_fin = [&](const Sighting& next) {
    SilenceChecker checker(true);
    checker.see({0, kFlow, {.seq = kPeerIsn, .flags = kSyn}, false});
    checker.see(data(0));
    EXPECT_EQ(checker.see(from_gateway(0, 24, kFin | kAck)), "");
    return checker.see(next);
  };
  EXPECT_EQ(verdict_after_a_fin(data(0)), "");
  EXPECT_THAT(verdict_after_a_fin(data(24)), HasSubstr("FIN"));
  EXPECT_THAT(verdict_after_a_fin(from_gateway(0, 24, kRst)), HasSubstr("RST"));
}

TEST(Payments, EachComesOnceAndInOrderWhateverItsConnection) {
  PaymentChecker checker;
  const auto on_new_connection = [&](std::uint32_t terminal, std::uint32_t number) {
    std::uint32_t crc = 0;
    return checker.see({.terminal = terminal, .number = number}, crc);
  };
  EXPECT_EQ(on_new_connection(1, 0), "");
  EXPECT_EQ(on_new_connection(2, 0), "");
  EXPECT_THAT(on_new_connection(1, 0), HasSubstr("twice"));
  EXPECT_THAT(on_new_connection(2, 2), HasSubstr("before an earlier one"));
}

TEST(Payments, EachVouchesForThoseBeforeIt) {
  PaymentChecker checker;
  std::uint32_t crc = 0;
  EXPECT_EQ(checker.see({.nonce = 7}, crc), "");
  EXPECT_EQ(checker.see({.number = 1, .output_crc = crc}, crc), "");
  EXPECT_NE(checker.see({.number = 2, .output_crc = crc + 1}, crc), "");
}

TEST(PacketKinds, FollowARecovery) {
  using enum PacketKind;
  PacketSorter sorter;
  const auto sent = [&](std::uint32_t seq, std::uint32_t length, std::uint16_t window,
                        std::uint8_t flags = kAck) {
    return sorter.see({0,
                       kFlow,
                       {.seq = kPeerIsn + seq, .flags = flags, .window = window, .length = length},
                       true});
  };
  EXPECT_EQ(sent(0, 0, 9, kSyn | kAck), control);
  EXPECT_EQ(sent(1, 0, 9), ack);
  EXPECT_EQ(sent(2, 0, 0), zero_window);
  EXPECT_EQ(sent(1, 100, 0), data);
  EXPECT_EQ(sent(1, 100, 0), retransmission);
  EXPECT_EQ(sent(101, 0, 9), reopening);
  EXPECT_EQ(sent(101, 0, 9), repeated_reopening);
  EXPECT_EQ(sent(100, 0, 9), probe);
  EXPECT_EQ(sent(101, 10, 9), data);
  EXPECT_EQ(sent(111, 0, 9), ack);
}

constexpr Expected kExpected{.number = 3, .crc = 0xdeadbeef, .length = 5003};

Bytes good_reply() {
  constexpr std::uint64_t kNonce = 0x0123456789abcdef;
  Bytes reply(kExpected.length);
  store_big_endian<std::uint32_t>(reply.data(), kExpected.number);
  store_big_endian<std::uint32_t>(&reply[4], kExpected.crc);
  store_big_endian<std::uint64_t>(&reply[8], kNonce);
  for (std::size_t i = 0; i + 16 < reply.size(); ++i) {
    reply[i + 16] = static_cast<std::uint8_t>((kNonce + i / 8 * 0x9E3779B97F4A7C15) >> (i % 8 * 8));
  }
  return reply;
}

bool accepts(std::span<const std::uint8_t> bytes, std::size_t piece) {
  ReplyChecker checker;
  ReplyChecker::Step step;
  for (; !bytes.empty() && step.error.empty(); bytes = bytes.subspan(step.used)) {
    step = checker.feed(bytes.first(std::min(piece, bytes.size())), kExpected);
  }
  return step.complete && step.error.empty();
}

TEST(Replies, AGoodOnePassesHoweverItIsCut) {
  for (const std::size_t piece : {1, 7, 16, 17, 4099, 9000})
    EXPECT_TRUE(accepts(good_reply(), piece));
}

TEST(Replies, EveryByteIsChecked) {
  Bytes reply = good_reply();
  for (std::size_t at = 0; at < reply.size(); ++at) {
    reply[at] ^= 1;
    ASSERT_FALSE(accepts(reply, 4099)) << at;
    reply[at] ^= 1;
  }
}

}  // namespace
}  // namespace drill
