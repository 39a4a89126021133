#include "host/late_replies.hpp"

#include <gtest/gtest.h>

namespace holdfast::host {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1000s};

TEST(LateReplies, AServerThatAnswersAtOnceWaitsForNone) {
  LateReplies late(kStart);
  late.all_are_read(kStart + 500ms);
  EXPECT_LT(late.awaited_until(), kStart);
}

TEST(LateReplies, EachKeepsTheWaitGoingForALullThatGrowsWithTheRecovery) {
  LateReplies late(kStart);
  late.note_reply(kStart + 100ms);
  EXPECT_EQ(late.awaited_until(), kStart + 130ms);
  late.note_reply(kStart + 1600ms);
  EXPECT_EQ(late.awaited_until(), kStart + 1700ms);
}

TEST(LateReplies, ASlowUpstreamAtMostDoublesTheWait) {
  LateReplies late(kStart);
  late.all_are_read(kStart + 200ms);
  late.note_reply(kStart + 390ms);
  EXPECT_EQ(late.awaited_until(), kStart + 400ms);
}

TEST(LateReplies, RequestsThatAreStillBeingPassedOnPutThatBoundOff) {
  LateReplies late(kStart);
  late.note_step(kStart + 10ms);
  late.note_reply(kStart + 100ms);
  EXPECT_EQ(late.awaited_until(), kStart + 130ms);
  late.all_are_read(kStart + 200ms);
  late.note_step(kStart + 480ms);
  EXPECT_EQ(late.awaited_until(), kStart + 510ms);
  late.note_reply(kStart + 950ms);
  EXPECT_EQ(late.awaited_until(), kStart + 960ms);
}

TEST(LateReplies, NoWaitOutlastsTheWorstResume) {
  LateReplies late(kStart);
  late.all_are_read(kStart + 2500ms);
  late.note_reply(kStart + 2990ms);
  EXPECT_EQ(late.awaited_until(), kStart + 3s);
}

}  // namespace
}  // namespace holdfast::host
