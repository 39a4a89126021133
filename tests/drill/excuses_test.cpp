#include "judge/excuses.hpp"

#include <gmock/gmock.h>

#include <list>

#include "judge/long_waits.hpp"
#include "mapping.hpp"

namespace drill {
namespace {

using enum Ending;

// Faults strike at 10 s, and the hold time is 60 s.
class Schedule : public testing::Test {
 protected:
  void strike(const Fault& fault, double at_s = 10) {
    Incident& incident = incidents_.emplace_back(
        Incident{fault, from_seconds(at_s), from_seconds(at_s + fault.for_s)});
    if (fault.kind > FaultKind::reboot) return;
    Mark& mark = *marks_.emplace_back(map_shared<Mark>());
    mark.back = fault.returns ? incident.ended : 0;
    incident.mark = &mark;
  }
  static Loss loss(Ending how, double at_s, double opened_s = 0) {
    return {.how = how, .opened = from_seconds(opened_s), .time = from_seconds(at_s)};
  }
  bool excused(Ending how, double at_s, double opened_s = 0) {
    return Excuses(scenario_, incidents_, &wire_).charge(loss(how, at_s, opened_s));
  }
  // How much of a wait counts against the product.
  double unexplained_s(double from_s, double until_s) {
    const Wait wait{.began = from_seconds(from_s), .ended = from_seconds(until_s)};
    return to_seconds(find_long_waits(scenario_, incidents_, 0, {&wait, 1}).longest);
  }
  void advertise(std::uint16_t window, double at_s) {
    wire_.zero_windows.see({from_seconds(at_s), {}, {.flags = kAck, .window = window}, true});
  }

  Scenario scenario_{.resets_expected = true, .classes{{.name = "card", .count = 3}}};
  PeerTcp& tcp_ = scenario_.classes[0].tcp;
  std::list<Mapping<Mark>> marks_;
  std::deque<Incident> incidents_;
  WireFindings wire_;
};

TEST_F(Schedule, AnOutageExplainsAWaitOnlyWhileItLasts) {
  strike({.for_s = 20, .drop_state = true});
  EXPECT_EQ(unexplained_s(10, 33), 0);
  EXPECT_EQ(unexplained_s(10, 34), 4);
  EXPECT_EQ(unexplained_s(5, 31), 5);
  EXPECT_EQ(unexplained_s(40, 52), 12);
}

TEST_F(Schedule, ADeadLinkAlsoExplainsTheBackedOffTimerOfItsOwnClasses) {
  strike({.kind = FaultKind::blackout, .for_s = 8});
  EXPECT_EQ(unexplained_s(12, 27), 0);
  EXPECT_EQ(unexplained_s(12, 28), 4);
  EXPECT_EQ(unexplained_s(20, 24), 4);
  incidents_[0].fault.classes = {"another"};
  EXPECT_EQ(unexplained_s(12, 27), 15);
}

TEST_F(Schedule, AFaultExcusesNothingAtAHostThatItSpared) {
  strike({.for_s = 20, .hosts = 1, .store = StoreOnReturn::empty});
  Loss lost = loss(reset, 31);
  EXPECT_TRUE(Excuses(scenario_, incidents_, &wire_).charge(lost));
  lost.host = 1;
  EXPECT_FALSE(Excuses(scenario_, incidents_, &wire_).charge(lost));
  const Wait wait{.began = 10 * kSecond, .ended = 30 * kSecond, .host = 1};
  EXPECT_EQ(find_long_waits(scenario_, incidents_, 0, {&wait, 1}).longest, 20 * kSecond);
}

TEST_F(Schedule, FaultsThatDestroyNothingExcuseNoReset) {
  strike({.for_s = 20, .power_loss = true, .drop_state = true});
  strike({.fork = true});
  strike({.kind = FaultKind::reboot});
  EXPECT_FALSE(excused(reset, 11));
}

TEST_F(Schedule, AStaleStoreExcusesItsOwnSessionsUntilTheHoldTimeIsOver) {
  strike({.for_s = 1, .store = StoreOnReturn::old_copy});
  EXPECT_TRUE(excused(reset, 12));
  EXPECT_FALSE(excused(reset, 9));
  EXPECT_FALSE(excused(reset, 80));
  EXPECT_FALSE(excused(reset, 13, 12));
  EXPECT_FALSE(excused(gave_up, 12));
  scenario_.resets_expected = false;
  EXPECT_FALSE(excused(reset, 12));
}

TEST_F(Schedule, AStaleStoreExcusesNoSessionThatWasQuietSinceBeforeTheCopy) {
  strike({.kind = FaultKind::copy_store}, 8);
  strike({.for_s = 1, .store = StoreOnReturn::old_copy});
  const auto excused_after = [&](double progress_s, double owed_s) {
    Loss reset_one = loss(reset, 12);
    reset_one.last_progress = from_seconds(progress_s);
    reset_one.owed_since = from_seconds(owed_s);
    return Excuses(scenario_, incidents_, &wire_).charge(reset_one);
  };
  EXPECT_FALSE(excused_after(1, 0));
  EXPECT_FALSE(excused_after(1, 11.5));
  EXPECT_TRUE(excused_after(1, 9));
  EXPECT_TRUE(excused_after(9, 0));
}

TEST_F(Schedule, ACommandExcusesOnlyTheLossesThatItDeclares) {
  strike({.kind = FaultKind::run});
  EXPECT_FALSE(excused(reset, 11));
  strike({.kind = FaultKind::run, .most_lost = 1});
  EXPECT_TRUE(excused(reset, 11));
}

TEST_F(Schedule, AKillExcusesOnlyTheTlsHandshakesThatItCanHaveInterrupted) {
  strike({.for_s = 1});
  EXPECT_FALSE(excused(handshake_reset, 11.5, 9.9));
  scenario_.gateway.tls = TlsVersion::v1_3;
  EXPECT_TRUE(excused(handshake_reset, 11.5, 9.9));
  EXPECT_FALSE(excused(handshake_reset, 9.95, 9.9));
  EXPECT_FALSE(excused(handshake_reset, 11.5, 11.1));
  EXPECT_FALSE(excused(reset, 11.5, 9.9));
  incidents_.back().replaced = from_seconds(11.2);
  incidents_.back().ended = from_seconds(20);  // The drill has waited for the last splice.
  EXPECT_TRUE(excused(handshake_reset, 11.5, 11.1));
  EXPECT_FALSE(excused(handshake_reset, 11.5, 11.3));
}

TEST_F(Schedule, AnExcuseRunsOut) {
  strike({.store = StoreOnReturn::empty, .most_lost = 1});
  Excuses excuses(scenario_, incidents_, &wire_);
  EXPECT_TRUE(excuses.charge(loss(reset, 11)));
  EXPECT_FALSE(excuses.charge(loss(reset, 11)));
}

TEST_F(Schedule, AUserTimeOutNeedsBothAnOutageAndAZeroWindow) {
  tcp_.user_timeout_s = 2;
  advertise(0, 30);
  EXPECT_FALSE(excused(gave_up, 31));
  strike({.for_s = 5});
  EXPECT_FALSE(excused(gave_up, 12));
  wire_.zero_windows = {};
  advertise(0, 10.5);
  EXPECT_TRUE(excused(gave_up, 12));
  EXPECT_FALSE(excused(gave_up, 19));
}

TEST_F(Schedule, ALostTableExcusesNoTimeOutWhileTheDaemonRuns) {
  tcp_.keepalive_s = 2;
  strike({.for_s = 14, .drop_state = true});
  EXPECT_FALSE(excused(gave_up, 18));
  strike({.kind = FaultKind::reboot, .for_s = 14});
  EXPECT_TRUE(excused(gave_up, 18));
}

TEST_F(Schedule, ADeadLinkMustLastLongEnoughAndBeTheTerminalsOwn) {
  tcp_.keepalive_s = 2;
  strike({.kind = FaultKind::blackout, .for_s = 1});
  strike({.kind = FaultKind::blackout, .for_s = 5, .classes{"other"}});
  EXPECT_FALSE(excused(gave_up, 12));
  strike({.kind = FaultKind::blackout, .for_s = 5});
  EXPECT_TRUE(excused(gave_up, 16));
  EXPECT_FALSE(excused(gave_up, 19));
}

}  // namespace
}  // namespace drill
