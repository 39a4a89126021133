#include "daemon/sessions/muster.hpp"

#include <gmock/gmock.h>

#include "daemon/sessions/outage_crowds.hpp"

namespace holdfast::daemon {
namespace {

// Four workers have died, and 4,000 connections wait.
struct AfterAnOutage : testing::Test {
  AfterAnOutage() {
    muster.note(4, 0);
    muster.note(0, 1000);
  }

  std::size_t take_all(u64 owner) {
    const std::size_t count = std::min(muster.room_of(owner, undealt), undealt);
    for (std::size_t i = 0; i < count; ++i) muster.deal(undealt--, owner);
    return count;
  }

  Muster muster;
  std::size_t undealt = 4000;
};

TEST(OutageCrowds, AddressesStayWithOneWorkerOnlyIfThatPilesUpNone) {
  OutageCrowds crowds;
  const auto dial = [&](u8 address, std::uint16_t count) {
    for (std::uint16_t port = 0; port < count; ++port) crowds.add(1, {{address}, port});
  };
  for (u8 address = 0; address < 32; ++address) {
    EXPECT_FALSE(crowds.is_large_and_spread(1));
    dial(address, 16);
  }
  EXPECT_TRUE(crowds.is_large_and_spread(1));
  EXPECT_FALSE(crowds.is_large_and_spread(2));
  dial(32, 100);
  EXPECT_FALSE(crowds.is_large_and_spread(1));
}

TEST_F(AfterAnOutage, EachWorkerGetsItsShareAsItComes) {
  for (u64 worker = 1; worker <= 4; ++worker) {
    EXPECT_FALSE(muster.is_complete());
    muster.note(worker, 20'000 + static_cast<Millis>(worker));
    if (worker > 1 && worker < 4) {
      EXPECT_EQ(take_all(1), 0U);
    }
    EXPECT_EQ(take_all(worker), 1000U);
  }
  EXPECT_TRUE(muster.is_complete());
  EXPECT_FALSE(muster.has_dealt(4000));
}

TEST_F(AfterAnOutage, WorkersThatStayAwayAreWaitedForOnce) {
  muster.note(1, 20'000);
  EXPECT_EQ(take_all(1), 1000U);
  EXPECT_TRUE(muster.has_dealt(4000));
  ASSERT_EQ(muster.ends_at(), 20'000 + Muster::kPatienceMs);
  muster.note(1, muster.ends_at());
  EXPECT_EQ(take_all(1), 3000U);
  muster.note(0, 30'000);
  muster.note(1, 40'000);
  EXPECT_TRUE(muster.is_complete());
}

TEST_F(AfterAnOutage, AFewConnectionsWaitForNobody) {
  undealt = 100;
  muster.note(1, 20'000);
  EXPECT_EQ(take_all(1), 100U);
}

TEST(Muster, TheSurvivorsOfOneWorkerTakeEverything) {
  Muster muster;
  muster.note(4, 0);
  muster.note(3, 1000);
  EXPECT_TRUE(muster.is_complete());
  EXPECT_EQ(muster.room_of(1, 4000), SIZE_MAX);
}

}  // namespace
}  // namespace holdfast::daemon
