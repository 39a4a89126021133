#include "recovery/start.hpp"

#include <gtest/gtest.h>

#include "recovery/acceptance.hpp"

#include <vector>

namespace holdfast::recovery {
namespace {

constexpr Candidate kCurrent;
constexpr Candidate kOld{.verdict = Verdict::old_copy};
constexpr Candidate kMissing{.verdict = Verdict::old_copy, .present = false};

Candidate elsewhere(Candidate store) {
  store.served_elsewhere = true;
  return store;
}

Start start(const std::vector<Candidate>& stores) { return judge_start(stores, false); }
Start takeover(const std::vector<Candidate>& stores) { return judge_start(stores, true); }

TEST(Start, ANewOrCurrentDirectoryIsAdmitted) {
  EXPECT_EQ(start({}), Start::admitted);
  EXPECT_EQ(start({kCurrent, kCurrent}), Start::admitted);
}

TEST(Start, OneRefusedStoreStopsThemAll) {
  EXPECT_EQ(start({kCurrent, kOld}), Start::loses_data);
  EXPECT_EQ(start({kCurrent, kMissing}), Start::loses_data);
  EXPECT_EQ(takeover({kOld, kCurrent}), Start::loses_data);
}

TEST(Start, ACopyOfARunningServersDirectoryCannotBeAccepted) {
  EXPECT_EQ(start({elsewhere(kCurrent), elsewhere(kOld)}), Start::served_elsewhere);
  EXPECT_EQ(start({elsewhere(kCurrent), kMissing}), Start::served_elsewhere);
}

TEST(Start, AStoreThatIsServedElsewhereStopsNoOther) {
  EXPECT_EQ(start({kCurrent, elsewhere(kOld)}), Start::admitted);
  EXPECT_EQ(start({kCurrent, elsewhere(kMissing)}), Start::admitted);
}

TEST(Start, OnlyAWhollyCurrentCopyTakesOverFromARunningServer) {
  EXPECT_EQ(takeover({elsewhere(kCurrent), elsewhere(kCurrent)}), Start::admitted);
  EXPECT_EQ(takeover({elsewhere(kCurrent), elsewhere(kMissing)}), Start::served_elsewhere);
  EXPECT_EQ(takeover({elsewhere(kCurrent), kOld}), Start::served_elsewhere);
}

TEST(Acceptance, TheOptionLapsesUnlessAStartHasBeenWithoutIt) {
  constexpr std::uint64_t kMinute = 60'000'000;
  const Acceptance first = Acceptance::at_start(true, 0, 100 * kMinute);
  EXPECT_TRUE(first.counts);
  const Acceptance retried = Acceptance::at_start(true, first.since, 110 * kMinute);
  EXPECT_TRUE(retried.counts);
  EXPECT_FALSE(Acceptance::at_start(true, retried.since, 120 * kMinute).counts);
  EXPECT_FALSE(Acceptance::at_start(true, retried.since, 90 * kMinute).counts);
  const Acceptance without = Acceptance::at_start(false, retried.since, 120 * kMinute);
  EXPECT_FALSE(without.counts);
  EXPECT_TRUE(Acceptance::at_start(true, without.since, 121 * kMinute).counts);
}

}  // namespace
}  // namespace holdfast::recovery
