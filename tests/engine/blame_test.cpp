#include "engine/blame.hpp"

#include <gtest/gtest.h>

#include <array>

namespace holdfast::engine {
namespace {

using namespace std::chrono_literals;

EventId message_of(std::uint64_t session) { return {Subject::session(session), Kind::message, 1}; }

class BlameTest : public testing::Test {
 protected:
  Event give(std::uint64_t session, bool alone) {
    Event event;
    event.id = message_of(session);
    blame.give(event, alone);
    return event;
  }
  void restart(Death death) { blame = Blame(notes, death); }
  void die_in(std::uint64_t session, Death death, int times = 1) {
    for (; times > 0; --times) {
      give(session, true);
      restart(death);
    }
  }
  [[nodiscard]] Treatment treatment(std::uint64_t session, bool upstream = false) const {
    return blame.treatment(message_of(session), upstream);
  }

  std::array<BlameNote, 256> notes{};
  Blame blame{notes, Death::blameless};
};

TEST_F(BlameTest, TwoFaultsSetATerminalsMessageAsideAndGiveAnUpstreamsUp) {
  die_in(1, Death::fault);
  EXPECT_EQ(treatment(1), Treatment::put_off);
  blame.put_off(message_of(1));
  EXPECT_EQ(treatment(1), Treatment::run_alone);
  die_in(1, Death::fault);
  EXPECT_EQ(treatment(1), Treatment::set_aside);
  EXPECT_EQ(treatment(1, true), Treatment::give_up);
  EXPECT_EQ(treatment(2), Treatment::run);
}

TEST_F(BlameTest, AnUpstreamIsNotGivenUpForItsOtherEvents) {
  Event event;
  event.id = {Subject::session(1), Kind::resumed};
  for (int deaths = 0; deaths < 2; ++deaths) {
    blame.give(event, true);
    restart(Death::fault);
  }
  EXPECT_EQ(blame.treatment(event.id, true), Treatment::set_aside);
}

TEST_F(BlameTest, ItTakesTwelveKills) {
  die_in(1, Death::killed, 11);
  EXPECT_EQ(treatment(1), Treatment::run_alone);
  die_in(1, Death::killed);
  EXPECT_EQ(treatment(1), Treatment::set_aside);
}

TEST_F(BlameTest, ThePausesDoubleUntilItIsGivenUp) {
  die_in(1, Death::fault, 2);
  for (const auto pause : {1min, 2min, 4min, 8min}) {
    ASSERT_EQ(treatment(1), Treatment::set_aside);
    EXPECT_EQ(blame.set_aside(message_of(1)), pause);
    EXPECT_EQ(treatment(1), Treatment::run_alone);
    die_in(1, Death::killed);
  }
  EXPECT_EQ(treatment(1), Treatment::give_up);
}

TEST_F(BlameTest, DeathsAmongOthersConvictNobody) {
  for (int deaths = 0; deaths < 10; ++deaths) {
    give(1, false);
    give(2, false);
    restart(Death::fault);
  }
  blame.put_off(message_of(1));
  EXPECT_EQ(treatment(1, true), Treatment::run_alone);
}

TEST_F(BlameTest, AFaultInACrowdIsolatesNobody) {
  for (std::uint64_t session = 0; session <= Blame::kMostSuspects; ++session) give(session, false);
  restart(Death::fault);
  EXPECT_EQ(treatment(1), Treatment::run);
}

TEST_F(BlameTest, OnlyAnOperatorsRestartGivesAnEarlyTry) {
  die_in(1, Death::fault, 2);
  die_in(2, Death::killed);
  EXPECT_EQ(treatment(1), Treatment::set_aside);
  restart(Death::orderly);
  EXPECT_EQ(treatment(1), Treatment::run_alone);
}

TEST_F(BlameTest, AnotherReleaseGetsAnEarlyTryEvenAfterAFault) {
  die_in(1, Death::fault, 2);
  give(2, true);
  blame = Blame(notes, Death::fault, true);
  EXPECT_EQ(treatment(1, true), Treatment::run_alone);
  EXPECT_EQ(treatment(1), Treatment::run_alone);
}

TEST_F(BlameTest, AFenceCountsAgainstNothing) {
  die_in(1, Death::blameless, 20);
  EXPECT_EQ(treatment(1), Treatment::run);
  EXPECT_EQ(give(1, false).deliveries, 21);
}

TEST_F(BlameTest, ExceptionsConvictOnlyJustAfterAnothersSuccess) {
  die_in(1, Death::orderly, 30);
  ASSERT_TRUE(blame.awaits_evidence(message_of(1)));
  EXPECT_EQ(treatment(1, true), Treatment::set_aside);
  blame.allow_last_try(message_of(1));
  die_in(1, Death::orderly);
  EXPECT_EQ(treatment(1), Treatment::give_up);
}

}  // namespace
}  // namespace holdfast::engine
