#include <gtest/gtest.h>

#include "protocol/restore.hpp"

namespace holdfast::protocol {
namespace {

TEST(PresumedWait, AResetSessionHidesInputUntilItsOwnerIsDoneWithIt) {
  const World world{.now = 9000, .hold_ms = 60'000};
  Session s{};
  refill(s, 1, {.reason = Reason::reset_by_peer, .id = 5},
         {.facts = {.id = 5},
          .store_id = 7,
          .past = {.opened_at_us = 1'000'000, .handled_before = 4000}},
         world);
  Waiting seen{};
  describe_wait(s, seen, world);
  EXPECT_TRUE(seen.may_hide_input);
  EXPECT_EQ(seen.wait.began_at, 4000);

  note_owed(s, {.id = 5, .input = 1}, world);
  describe_wait(s, seen, world);
  EXPECT_TRUE(seen.may_hide_input);

  note_owed(s, {.flags = kInputEnded, .id = 5}, world);
  describe_wait(s, seen, world);
  EXPECT_FALSE(has_input(seen));
}

TEST(PresumedWait, APeerThatIsPacedMayHaveSentSinceItsResume) {
  Session s{.in = {.committed = 9, .received = 9, .fin = kNever}};
  s.phase = Phase::live;
  s.deadline = s.changed_at = 5000;
  s.window = Window::zero;
  s.queue = Queue::reopening;
  Waiting seen{};
  describe_wait(s, seen, {.now = 6000});
  EXPECT_TRUE(seen.may_hide_input);
  EXPECT_EQ(seen.wait.began_at, 5000);

  s.window = Window::open;
  s.queue = Queue::none;
  describe_wait(s, seen, {.now = 6000});
  EXPECT_FALSE(has_input(seen));
}

}  // namespace
}  // namespace holdfast::protocol
