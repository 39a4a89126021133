#include "engine/blame.hpp"

#include <gtest/gtest.h>

#include <array>

#include "engine/isolation.hpp"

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
  void restart(Death death, bool seems_new = false) {
    blame = Blame({notes, traces, histories}, death, now, seems_new, faulted_thread);
  }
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
  std::array<BlameTrace, 256> traces{};
  std::array<BlameHistory, 4> histories{};
  Time now{1h};
  std::int32_t faulted_thread = 0;
  Blame blame{{notes, traces, histories}, Death::blameless, now};
};

TEST_F(BlameTest, TwoFaultsSetATerminalsMessageAsideAndGiveAnUpstreamsUp) {
  die_in(1, Death::fault);
  EXPECT_EQ(treatment(1), Treatment::run_watched);
  EXPECT_EQ(treatment(1, true), Treatment::run_watched);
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

TEST_F(BlameTest, KillsAmongOthersAreAmongTheTwelveButNeverTheLast) {
  const auto kill_both = [this](int times) {
    for (; times > 0; --times) {
      give(1, false);
      give(2, false);
      restart(Death::killed);
    }
  };
  kill_both(6);
  EXPECT_EQ(treatment(1), Treatment::run_in_group);
  kill_both(1);
  die_in(1, Death::killed, 4);
  EXPECT_EQ(treatment(1), Treatment::run_alone);
  kill_both(20);
  EXPECT_EQ(treatment(1), Treatment::run_alone);
  EXPECT_EQ(treatment(2), Treatment::run_alone);
  die_in(1, Death::killed);
  EXPECT_EQ(treatment(1), Treatment::set_aside);
}

TEST_F(BlameTest, ThePausesDoubleUntilItIsGivenUp) {
  die_in(1, Death::fault, 2);
  for (const auto pause : {1min, 2min, 4min, 8min}) {
    ASSERT_EQ(treatment(1), Treatment::set_aside);
    EXPECT_EQ(blame.set_aside(message_of(1)), now += pause);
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
  for (std::uint64_t session = 0; session <= 64; ++session) give(session, false);
  restart(Death::fault);
  EXPECT_EQ(treatment(1), Treatment::run_watched);
}

TEST_F(BlameTest, TheSecondFaultOfOneStepsThreadPutsOffOnlyThatStep) {
  faulted_thread = 7;
  for (const Treatment expected : {Treatment::run_watched, Treatment::put_off}) {
    traces.at(give(1, false).note).thread = 7;
    traces.at(give(2, false).note).thread = 8;
    restart(Death::fault);
    EXPECT_EQ(treatment(1), expected);
    EXPECT_EQ(blame.strikes(message_of(2)), 0);
  }
  blame.put_off(message_of(1));
  EXPECT_EQ(treatment(1, true), Treatment::run_alone);
}

TEST_F(BlameTest, AThreadWithSeveralStepsSinglesNoneOut) {
  faulted_thread = 7;
  for (const Treatment expected : {Treatment::run_watched, Treatment::run_in_group}) {
    for (int session = 0; session < 8; ++session) traces.at(give(session, false).note).thread = 7;
    restart(Death::fault);
    for (int session = 0; session < 8; ++session) EXPECT_EQ(treatment(session), expected);
  }
  EXPECT_EQ(blame.places(message_of(0)), 4);
}

TEST_F(BlameTest, AVerdictFreesOnlyThoseThatNoFaultHasPointedAt) {
  give(2, false);
  give(3, false);
  restart(Death::fault);
  die_in(4, Death::fault);
  die_in(1, Death::fault, 2);
  EXPECT_EQ(blame.strikes(message_of(2)), 0);
  EXPECT_EQ(blame.strikes(message_of(4)), Blame::kFaultStrikes);
}

TEST_F(BlameTest, ASuspectOfAReleaseThatKeptNoTracesRunsAlone) {
  die_in(1, Death::fault);
  traces = {};
  restart(Death::blameless);
  EXPECT_EQ(treatment(1), Treatment::run_alone);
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
  restart(Death::fault, true);
  EXPECT_EQ(treatment(1, true), Treatment::run_alone);
  EXPECT_EQ(treatment(1), Treatment::run_alone);
}

TEST_F(BlameTest, NoSignOfAMendedProgramHastensItsEndOrKeepsALoopGoing) {
  for (const Death between : {Death::blameless, Death::killed, Death::fault}) {
    for (const bool seems_new : {false, true}) {
      notes = {};
      restart(Death::blameless);
      die_in(1, Death::fault, 2);
      const Time guilty_at = now;
      for (int deaths = 2; treatment(1) != Treatment::give_up; ++deaths) {
        ASSERT_LE(deaths, 15);
        restart(between, seems_new);
        if (treatment(1) == Treatment::set_aside) now = blame.set_aside(message_of(1));
        die_in(1, Death::fault);
      }
      EXPECT_GE(now - guilty_at, Blame::kTimeForRollback);
    }
  }
}

TEST_F(BlameTest, AFaultInAnotherStoreGivesNoEarlyTry) {
  die_in(1, Death::fault, 2);
  restart(Death::fault);
  EXPECT_EQ(treatment(1), Treatment::set_aside);
}

TEST_F(BlameTest, ARestartDoesNotBeginThePauseAgain) {
  die_in(1, Death::fault, 2);
  const Time until = blame.set_aside(message_of(1));
  now += 30s;
  die_in(2, Death::fault);
  EXPECT_EQ(blame.set_aside(message_of(1)), until);
}

TEST_F(BlameTest, ARollBackInEachLifeDoesNotKeepASuspectAmongOthers) {
  for (const Treatment expected : {Treatment::run, Treatment::run_alone}) {
    give(1, false);
    restart(Death::fault);
    blame.put_off(message_of(1));
    blame.take_back(give(1, true), false);
    EXPECT_EQ(treatment(1), expected);
  }
}

TEST_F(BlameTest, ASuspectWhoseTriesAreSlowStopsTheOthersLongerOnlyAfterMoreDeaths) {
  for (const Treatment expected :
       {Treatment::run, Treatment::run, Treatment::run, Treatment::run, Treatment::run_alone}) {
    give(1, false);
    restart(Death::fault);
    blame.put_off(message_of(1));
    blame.take_back(give(1, true), false, 1500ms);
    EXPECT_EQ(treatment(1), expected);
  }
}

TEST_F(BlameTest, StrikesFromAReleaseThatKeptNoTimesLeaveTheWholeTimeForARollback) {
  die_in(1, Death::fault, 2);
  now += 1h;
  notes[0].strikes = 30;
  die_in(1, Death::fault);
  ASSERT_EQ(treatment(1), Treatment::set_aside);
  EXPECT_EQ(blame.set_aside(message_of(1)), now + 1min);
}

TEST(IsolationTest, ASuspectWaitsLongerToBeAloneAfterEachDeath) {
  for (const unsigned deaths : {1, 2}) {
    Isolation isolation;
    EXPECT_TRUE(isolation.keeps_back(deaths, Time()));
    EXPECT_TRUE(isolation.keeps_back(deaths, Time(8s)));
    EXPECT_EQ(isolation.keeps_back(deaths, Time(12s)), deaths == 2);
  }
}

TEST_F(BlameTest, AFenceCountsAgainstNothing) {
  die_in(1, Death::blameless, 20);
  EXPECT_EQ(treatment(1), Treatment::run);
  EXPECT_EQ(give(1, false).deliveries, 21);
}

TEST_F(BlameTest, AnothersFirstExceptionIsNoRestartByAnOperator) {
  die_in(1, Death::orderly, 11);
  die_in(2, Death::orderly);
  ASSERT_EQ(treatment(1), Treatment::set_aside);
  EXPECT_EQ(blame.set_aside(message_of(1)), now + Blame::kFirstPause);
}

TEST_F(BlameTest, OnlyTriesThatHadEvidenceDelayTheNextSuchTry) {
  die_in(1, Death::orderly, 30);
  EXPECT_EQ(blame.allow_last_try(message_of(1)), now);
  die_in(1, Death::orderly);
  EXPECT_EQ(blame.allow_last_try(message_of(1)), now + Blame::kShortestPause);
}

TEST_F(BlameTest, ExceptionsConvictOnlyJustAfterAnothersSuccess) {
  die_in(1, Death::orderly, 30);
  ASSERT_TRUE(blame.awaits_evidence(message_of(1)));
  now += Blame::kTimeForRollback;
  die_in(1, Death::orderly);
  EXPECT_EQ(treatment(1, true), Treatment::set_aside);
  blame.allow_last_try(message_of(1));
  die_in(1, Death::orderly);
  EXPECT_EQ(treatment(1), Treatment::give_up);
}

}  // namespace
}  // namespace holdfast::engine
