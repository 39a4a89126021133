#include "order/turnstile.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "times.hpp"

namespace holdfast::order {
namespace {

using Ids = std::vector<std::uint64_t>;
using Status = WaitingInput::Status;

// A filter with the connections of one address. Each opens at the millisecond of its id.
class Turns : public testing::Test, public Turnstile::Host {
 public:
  Status& open(std::uint64_t id) {
    const Time opened = at(static_cast<int>(id));
    return all[id] = {.session = {id}, .opened_at = opened, .waits_since = opened, .arrived = 10};
  }
  void arrive(std::uint64_t id) { turnstile.add(open(id).session); }
  // At each of so many addresses, an odd id is another worker's and the next id waits for it.
  void arrive_at_addresses(std::uint8_t count) {
    for (std::uint8_t address = 1; address <= count; ++address) {
      const std::uint64_t id = std::uint64_t{2} * address;
      open(id - 1).session.peer = open(id).session.peer = Address{{address}};
      turnstile.add(all[id].session);
    }
  }
  // Its header has been read.
  Status& name(std::uint64_t id, std::uint32_t tag) {
    all[id].session.terminal_tag = all[id].terminal_tag = tag;
    return all[id];
  }
  void arrive_for(std::uint64_t id, std::uint32_t tag) {
    open(id);
    turnstile.add(name(id, tag).session);
  }
  // Gives those that were let through in that time.
  Ids run_for(std::chrono::microseconds span) {
    const Time end = time + span;
    while (time < end && (time = std::clamp(turnstile.due(), time, end)) < end) {
      turnstile.step(*this);
    }
    return std::exchange(granted, {});
  }
  Ids run() { return run_for(std::chrono::seconds(1)); }

  Time now() override { return time; }
  std::optional<Status> look(const Turnstile::Name& session) override {
    ++looks;
    time += time_for_a_look;
    return answers ? std::optional(all[session.id]) : std::nullopt;
  }
  std::optional<std::vector<Status>> survey(const Address& peer) override {
    ++surveys;
    std::vector<Status> found;
    for (const auto& [id, status] : all) {
      if (status.arrived > status.committed && status.session.peer == peer) found.push_back(status);
    }
    return found;
  }
  std::span<const Address> balancers() override { return listed; }
  void grant(std::uint64_t id) override { granted.push_back(id); }

  Turnstile turnstile;
  std::map<std::uint64_t, Status> all;
  Time time = at(10'000);
  Time::duration time_for_a_look{};
  bool answers = true;
  int surveys = 0;
  int looks = 0;
  std::vector<Address> listed;
  Ids granted;
};

TEST_F(Turns, ACrowdOfFreshRequestsGoesStrictlyInOrderAndWithoutPauses) {
  for (std::uint64_t id = 2; id <= 200; id += 2) {
    open(id - 1);  // Another worker's.
    arrive(id);
    ASSERT_EQ(run(), Ids{});
  }
  all[1].committed = 10;
  time = turnstile.due();
  ASSERT_EQ(run_for(std::chrono::milliseconds(1)), Ids{2});
  for (std::uint64_t id = 4; id <= 200; id += 2) {
    all[id - 2].committed = all[id - 1].committed = 10;
    ASSERT_EQ(run_for(std::chrono::milliseconds(1)), Ids{id});
  }
  EXPECT_EQ(surveys, 2);
}

TEST_F(Turns, AChainOfOneWorkerNeedsNoTimeToPass) {
  for (std::uint64_t id = 1; id <= 100; ++id) arrive(id);
  for (std::uint64_t id = 1; id <= 100; ++id) {
    ASSERT_TRUE(turnstile.step(*this));
    ASSERT_EQ(std::exchange(granted, {}), Ids{id});
    all[id].committed = 10;
  }
  EXPECT_FALSE(turnstile.step(*this));
  EXPECT_EQ(surveys, 1);
}

TEST_F(Turns, AStepIsShortHoweverManyAddressesWaitAndTheLastOfThemIsNotStarved) {
  time_for_a_look = std::chrono::milliseconds(1);
  arrive_at_addresses(200);
  const auto step = [&] {
    const int before = looks;
    time += std::chrono::milliseconds(100);  // Every address is due again.
    turnstile.step(*this);
    EXPECT_LE(looks - before, 12);
  };
  for (int i = 0; i < 50; ++i) step();
  ASSERT_EQ(granted, Ids{});
  all[399].committed = 10;
  for (int i = 0; i < 25; ++i) step();
  EXPECT_EQ(granted, Ids{400});
}

TEST_F(Turns, AllAddressesTogetherTakeAQuarterOfTheTimeForTheirLooks) {
  time_for_a_look = std::chrono::microseconds(50);
  arrive_at_addresses(200);
  run_for(std::chrono::milliseconds(40));
  looks = 0;
  ASSERT_EQ(run_for(std::chrono::milliseconds(60)), Ids{});
  EXPECT_LE(looks * time_for_a_look, std::chrono::milliseconds(20));
}

TEST_F(Turns, ThePeersBehindASilentOneAreAskedWhileItIsWaitedFor) {
  open(1).hidden_since = at(1);
  open(2).hidden_since = at(2);
  arrive(3);
  ASSERT_EQ(run_for(std::chrono::milliseconds(100)), Ids{});
  ASSERT_EQ(surveys, 1);
  ASSERT_EQ(run(), Ids{});
  EXPECT_EQ(surveys, 3);
  all[1].hidden_since = all[2].hidden_since = kNever;
  ASSERT_EQ(run(), Ids{});
  EXPECT_EQ(surveys, 3);
}

TEST_F(Turns, ABalancersTerminalsWaitOnlyForThemselves) {
  for (std::uint64_t id = 1; id <= 6; ++id) arrive_for(id, 1 + (id % 3));
  Ids first = run();
  std::ranges::sort(first);
  EXPECT_EQ(first, (Ids{1, 2, 3}));
  EXPECT_EQ(surveys, 1);
  all[2].committed = 10;
  EXPECT_EQ(run(), Ids{5});
}

TEST_F(Turns, AnUnnamedConnectionMayBeAnyTerminals) {
  open(1);
  arrive_for(2, 7);
  arrive_for(3, 8);
  open(4);
  ASSERT_EQ(run(), Ids{});
  name(1, 7);
  EXPECT_EQ(run(), Ids{3});
  all[1].committed = 10;
  EXPECT_EQ(run(), Ids{2});
}

TEST_F(Turns, OneThatLosesItsNameWithTheTableIsStillWaitedFor) {
  open(1);
  open(2);
  name(2, 7);
  arrive_for(3, 7);
  ASSERT_EQ(run(), Ids{});
  name(1, 8);
  name(2, 0);
  EXPECT_EQ(run(), Ids{});
  all[2].committed = 10;
  EXPECT_EQ(run(), Ids{3});
}

TEST_F(Turns, ATerminalIsOrderedAcrossTheListedBalancers) {
  listed = {Address{{1}}, Address{}};
  open(1).session.peer = listed[0];
  name(1, 7);
  arrive_for(2, 7);
  arrive_for(3, 8);
  EXPECT_EQ(run(), Ids{3});
  all[1].committed = 10;
  EXPECT_EQ(run(), Ids{2});
}

TEST_F(Turns, ACrowdBehindUnnamedConnectionsCostsAFewLooksForEach) {
  constexpr std::uint32_t kHalf = 1000;
  for (std::uint32_t id = 1; id <= kHalf; ++id) open(id);
  for (std::uint32_t id = kHalf + 1; id <= 2 * kHalf; ++id) arrive_for(id, id);
  turnstile.step(*this);
  for (std::uint32_t id = 1; id <= kHalf; ++id) name(id, id);
  EXPECT_EQ(run().size(), kHalf);
  EXPECT_LE(looks, 3 * kHalf);
  EXPECT_EQ(surveys, 2);
}

TEST_F(Turns, NobodyPassesWhileTheFilterDoesNotAnswer) {
  open(1);
  arrive(2);
  ASSERT_EQ(run(), Ids{});
  answers = false;
  arrive(3);
  all[1].committed = all[2].committed = 10;
  EXPECT_EQ(run(), Ids{});
  answers = true;
  EXPECT_EQ(run().size(), 2);
}

TEST_F(Turns, ATieThatANewTableBreaksTheOtherWayHoldsNobodyForGood) {
  open(1);
  Status& ours = open(2);
  ours.opened_at = at(1);
  ours.number = 1;
  turnstile.add(ours.session);
  ASSERT_EQ(run(), Ids{});
  all[1].number = 2;
  EXPECT_EQ(run(), Ids{2});
}

TEST_F(Turns, AConnectionFromBeforeAllWaitingInputNeedsNoSurvey) {
  arrive(1);
  all[1].all_handled_before = at(2);
  EXPECT_EQ(run(), Ids{1});
  EXPECT_EQ(surveys, 0);
}

TEST_F(Turns, OneThatSpeaksLateWaitsOnlyForWhatCameBeforeItAndNeedsNoSurvey) {
  open(1);
  open(3);
  arrive(5);
  ASSERT_EQ(run(), Ids{});
  arrive(2);
  ASSERT_EQ(run(), Ids{});
  all[1].committed = 10;
  ASSERT_EQ(run(), Ids{2});
  all[2].committed = all[3].committed = 10;
  ASSERT_EQ(run(), Ids{5});
  arrive(4);
  all[4].waits_since = time;
  EXPECT_EQ(run(), Ids{4});
  EXPECT_EQ(surveys, 1);
}

TEST_F(Turns, OneThatIsForgottenIsNotKeptWhileItsAddressWaits) {
  open(1);
  arrive(2);
  run();
  arrive(3);
  run();
  turnstile.forget(all[3].session);
  all[1].committed = all[2].committed = 10;
  EXPECT_EQ(run(), Ids{2});
}

}  // namespace
}  // namespace holdfast::order
