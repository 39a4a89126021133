#include "order/opening_order.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <ranges>

#include "times.hpp"

namespace holdfast::order {
namespace {

using Ids = std::vector<std::uint64_t>;

// The connections of one address.
class Openings : public testing::Test {
 public:
  Standing& open(std::uint64_t id, int opened, int sent) {
    return all[id] = {
               .id = id, .opening = {at(opened), id}, .waits_since = at(sent), .arrived = 10};
  }

  OpeningOrder survey(const Ids& ids) {
    std::vector<Standing> waiting;
    waiting.reserve(all.size());
    for (const auto& [id, standing] : all) waiting.push_back(standing);
    std::vector<OpeningOrder::Newcomer> newcomers;
    for (const std::uint64_t id : ids) newcomers.push_back({id, all.at(id).opening});
    return {waiting, newcomers};
  }

  Ids advance(OpeningOrder& order, int now) {
    return order.advance([&](std::span<const std::uint64_t> ids) {
      std::vector<Standing> standings;
      for (const std::uint64_t id : ids) {
        ++looks;
        all[id].seen_at = at(now);
        standings.push_back(all[id]);
      }
      return standings;
    });
  }

  std::map<std::uint64_t, Standing> all;
  int looks = 0;
};

TEST_F(Openings, AReversalWaitsUntilAllOfItsPaymentIsHandled) {
  Standing& payment = open(1, 0, 5);
  open(2, 100, 101);
  OpeningOrder order = survey({2});
  payment.taken = 9;
  EXPECT_EQ(advance(order, 200), Ids{});
  payment.taken = 10;
  EXPECT_EQ(advance(order, 201), Ids{2});
  EXPECT_TRUE(order.done());
}

TEST_F(Openings, AReversalWaitsForWhatAnUnreadConnectionHasKeptBack) {
  Standing& payment = open(1, 0, 5);
  payment.hidden_since = payment.backlog_since = at(5);
  open(2, 1000, 1001);
  OpeningOrder order = survey({2});
  payment.taken = 10;
  EXPECT_EQ(advance(order, 2000), Ids{});
  payment.hidden_since = kNever;
  payment.arrived = 20;
  EXPECT_EQ(advance(order, 2001), Ids{});
  payment.taken = 20;
  EXPECT_EQ(advance(order, 2002), Ids{2});
}

TEST_F(Openings, ACrowdOfUnreadConnectionsIsNotAskedOneByOne) {
  for (int id = 1; id <= OpeningOrder::kMostAskedInTurn + 1; ++id) {
    open(id, id, id).hidden_since = at(id);
  }
  OpeningOrder order = survey({2});
  EXPECT_EQ(advance(order, 2000), Ids{});
  all[1].taken = 10;
  EXPECT_EQ(advance(order, 2001), Ids{2});
}

TEST_F(Openings, OnlyOneSilentPeerOfAnUnreadConnectionIsWaitedFor) {
  for (int id = 1; id <= 3; ++id) open(id, id, id).hidden_since = at(id);
  OpeningOrder order = survey({2, 3});
  all[1].taken = 10;
  EXPECT_EQ(advance(order, 1000), Ids{});
  all[1].unheard_since = std::exchange(all[1].hidden_since, kNever);
  EXPECT_EQ(advance(order, 4000), Ids{2});
  all[2].taken = 10;
  EXPECT_EQ(advance(order, 4001), Ids{3});
  EXPECT_TRUE(order.may_overtake(all[3].opening));
  all[3].taken = 10;
  open(4, 3000, 3000);
  OpeningOrder next = survey({4});
  next.follow(order);
  EXPECT_EQ(advance(next, 4002), Ids{4});
}

TEST_F(Openings, InputThatCameAfterTheOpeningIsNotOrdered) {
  open(1, 0, 150);
  open(2, 100, 300);
  open(3, 200, 300);
  OpeningOrder order = survey({3, 2});
  EXPECT_EQ(advance(order, 400), Ids{2});
}

TEST_F(Openings, AcknowledgedInputCountsUntilItsStepIsCommitted) {
  Standing& payment = open(1, 0, 5);
  payment.taken = 10;
  payment.owed_since = at(150);  // Its worker read it late.
  open(2, 100, 101);
  OpeningOrder order = survey({2});
  EXPECT_EQ(advance(order, 200), Ids{});
  payment.owed_since = kNever;
  EXPECT_EQ(advance(order, 201), Ids{2});
}

TEST_F(Openings, AConnectionThatIsNeverIdleHoldsNobodyForGood) {
  Standing& busy = open(1, 0, 5);
  busy.taken = 10;
  busy.owed_since = at(5);
  open(2, 100, 101);
  OpeningOrder order = survey({2});
  EXPECT_EQ(advance(order, 200), Ids{});
  busy.arrived = 1000;
  busy.owed_since = at(201);
  EXPECT_EQ(advance(order, 300), Ids{2});
}

TEST_F(Openings, InputThatIsSetAsideOrGoneHoldsNothing) {
  open(1, 0, 5);
  open(2, 10, 15);
  open(3, 100, 101);
  OpeningOrder order = survey({3});
  all[1].set_aside = true;
  EXPECT_EQ(advance(order, 200), Ids{});
  all[2] = {};
  EXPECT_EQ(advance(order, 201), Ids{3});
}

TEST_F(Openings, AChainWithinOneMillisecondGoesOneByOneAtTwoLooksEach) {
  Ids ids;
  for (std::uint64_t id = 1; id <= 100; ++id) ids.push_back(open(id, 0, 0).id);
  OpeningOrder order = survey(ids);
  for (const std::uint64_t id : ids) {
    ASSERT_EQ(advance(order, 1), Ids{id});
    all[id].taken = 10;
  }
  EXPECT_LE(looks, 200);
}

TEST_F(Openings, TheEndsOfManyBacklogsAreNotWaitedForInTurn) {
  Ids ids;
  for (int id = 1; id <= 50; ++id) {
    Standing& busy = open(id, 0, 10 * id);
    busy.taken = 10;
    busy.backlog_since = at(10 * id);
    ids.push_back(open(100 + id, 10 * id + 5, 5000).id);
  }
  OpeningOrder order = survey(ids);
  // Whenever one is looked at, it has input that came after the last look.
  for (const int now : {6000, 6001}) {
    for (int id = 1; id <= 50; ++id) all[id].taken = std::exchange(all[id].arrived, now);
    EXPECT_EQ(advance(order, now), now == 6000 ? Ids{} : ids);
  }
}

TEST_F(Openings, ANewcomerGoesExactlyWhenNoEarlierInputIsLeft) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto below = [&](int end) { return static_cast<int>(random() % end); };
  for (int round = 0; round < 50; ++round) {
    all.clear();
    Ids ours;
    Ids handled;
    for (std::uint64_t id = 1; id <= 200; ++id) {
      const int opened = below(100);
      open(id, opened, opened + below(1 + round)).taken = below(2);
      handled.push_back(id);
      if (below(4) == 0) ours.push_back(id);
    }
    std::ranges::shuffle(handled, random);
    OpeningOrder order = survey(ours);
    for (const std::uint64_t next : handled) {
      all[next].taken = 10;
      const auto is_held = [&](std::uint64_t id) {
        return std::ranges::any_of(all | std::views::values, [&](const Standing& each) {
          return each.taken < 10 && each.opening < all[id].opening &&
                 each.waits_since <= all[id].opening.at;
        });
      };
      const auto free = std::ranges::partition(ours, is_held);
      Ids expected(free.begin(), free.end());
      ours.erase(free.begin(), free.end());
      std::ranges::sort(expected, {}, [&](std::uint64_t id) { return all[id].opening; });
      ASSERT_EQ(advance(order, 1000), expected);
    }
  }
}

TEST_F(Openings, InputThatALostTableMayHaveHadHoldsUntilItsEndIsKnown) {
  open(1, 0, 5).arrived = Standing::kUnknown;
  open(2, 100, 101);
  OpeningOrder order = survey({2});
  all[1].taken = 10;
  EXPECT_EQ(advance(order, 200), Ids{});
  all[1].arrived = 20;
  EXPECT_EQ(advance(order, 201), Ids{});
  all[1].arrived = 30;
  all[1].taken = 20;
  EXPECT_EQ(advance(order, 202), Ids{2});
}

}  // namespace
}  // namespace holdfast::order
