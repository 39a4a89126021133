#include "order/peer_backlog.hpp"

#include <gtest/gtest.h>

#include "times.hpp"

namespace holdfast::order {
namespace {

void shut(PeerBacklog& backlog, int from, int to) {
  backlog.note_window(true, at(from));
  backlog.note_window(true, at(to));
  backlog.note_window(false, at(to));
}

TEST(PeerBacklog, AShortPauseLeavesNone) {
  PeerBacklog backlog;
  shut(backlog, 0, 100);
  EXPECT_EQ(backlog.oldest(kNever, at(101)), kNever);
}

TEST(PeerBacklog, WhatFollowsAShutWindowIsOldUntilItIsHandled) {
  PeerBacklog backlog;
  shut(backlog, 0, 10'000);
  EXPECT_EQ(backlog.oldest(kNever, at(10'900)), at(0));
  EXPECT_EQ(backlog.oldest(at(10'950), at(60'000)), at(0));
  EXPECT_EQ(backlog.oldest(at(59'000), at(60'001)), at(59'000));
}

TEST(PeerBacklog, ItLastsWhileItKeepsShuttingTheWindow) {
  PeerBacklog backlog;
  shut(backlog, 0, 1000);
  for (int ms = 1000; ms < 30'000; ms += 100) shut(backlog, ms + 10, ms + 100);
  EXPECT_EQ(backlog.oldest(kNever, at(30'100)), at(0));
  EXPECT_EQ(backlog.oldest(kNever, at(30'300)), kNever);
}

TEST(PeerBacklog, LargeReadsProlongItForFiveSeconds) {
  PeerBacklog backlog;
  backlog.note_absence(at(0), at(1000));
  for (int ms = 1000; ms <= 6100; ms += 100) {
    backlog.note_read(PeerBacklog::kLargeRead, at(ms));
    EXPECT_EQ(backlog.oldest(kNever, at(ms)), ms <= 6000 ? at(0) : kNever) << ms;
  }
}

TEST(PeerBacklog, APeerThatIsAlwaysAheadDoesNotStopTime) {
  PeerBacklog backlog;
  for (int ms = 0; ms < 5000; ms += 1000) {
    shut(backlog, ms, ms + 1000);
    backlog.note_read(PeerBacklog::kMostBytes, at(ms + 1000));
  }
  EXPECT_EQ(backlog.oldest(kNever, at(5000)), at(4000));
}

TEST(PeerBacklog, NeitherDoesAServerThatIsAlwaysLate) {
  PeerBacklog backlog;
  for (int ms = 0; ms < 2000; ms += 500) backlog.note_absence(at(ms), at(ms + 500));
  EXPECT_EQ(backlog.oldest(kNever, at(2000)), kNever);
}

}  // namespace
}  // namespace holdfast::order
