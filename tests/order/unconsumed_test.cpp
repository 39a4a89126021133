#include "order/unconsumed.hpp"

#include <gtest/gtest.h>

namespace holdfast::order {
namespace {

TEST(Unconsumed, WhatWasLookedAtAndLeftIsIncompleteUntilMoreComes) {
  Unconsumed input;
  input.note_look({0, 4});
  EXPECT_TRUE(input.may_have_message({0, 4}));
  input.end_turn(0);
  EXPECT_FALSE(input.may_have_message({0, 4}));
  EXPECT_TRUE(input.may_have_message({0, 5}));
}

TEST(Unconsumed, AMessageThatAFramingHasFoundIsOwedAlthoughItIsLeft) {
  Unconsumed input;
  input.note_look({0, 4});
  input.note_message();
  input.end_turn(0);
  EXPECT_TRUE(input.may_have_message({0, 4}));
  EXPECT_FALSE(input.needs_look({0, 4}));
  EXPECT_FALSE(input.may_have_message({4, 4}));
}

TEST(Unconsumed, WhatWasConsumedIsOwedAgainAfterARollBack) {
  Unconsumed input;
  input.note_look({0, 10});
  input.note_consumed(6);
  input.end_turn(0);
  EXPECT_TRUE(input.may_have_message({0, 10}));
}

TEST(Unconsumed, AMessageStaysOwedWhenALaterOneIsFound) {
  Unconsumed input;
  input.note_look({0, 10});
  input.end_turn(0);
  input.note_look({6, 10});
  input.note_message();
  EXPECT_TRUE(input.may_have_message({0, 10}));
}

TEST(Unconsumed, OnlyAFramingShowsThatPausedInputIsIncomplete) {
  Unconsumed input;
  input.note_look({0, 4});
  input.end_turn(0);
  input.forget_looks();
  EXPECT_TRUE(input.needs_look({0, 4}));
  input.note_look({0, 4});
  input.note_no_message();
  input.forget_looks();
  EXPECT_FALSE(input.may_have_message({0, 4}));
}

TEST(Unconsumed, WhatFollowsConsumedInputNeedsALookOfItsOwn) {
  Unconsumed input;
  input.note_look({0, 10});
  input.end_turn(6);
  EXPECT_TRUE(input.needs_look({6, 10}));
}

}  // namespace
}  // namespace holdfast::order
