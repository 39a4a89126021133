#include <gmock/gmock.h>

#include <csignal>

#include "judge/exits.hpp"
#include "mapping.hpp"
#include "report/results.hpp"

namespace drill {
namespace {

using enum FaultKind;
using enum Exit::Of;

TEST(Verdicts, PromiseOneDoesNotHoldIfNothingWasJudged) {
  const auto board = map_shared<Board>();
  WireFindings wire;
  const auto describe = [&] { return describe_run({{}, *board, {}, {{}, {}}, {}, &wire}); };
  EXPECT_FALSE(passed(describe()));
  EXPECT_EQ(describe()["promises"][0]["judged"], false);
  wire.segments_checked = 1;
  EXPECT_TRUE(passed(describe()));
}

TEST(Verdicts, LeavingExcusesOnlyWhatIsSentAfterwards) {
  const auto board = map_shared<Board>();
  const Flow flow{.number = 7};
  board->classes[0].endings.at(static_cast<std::size_t>(Ending::left)).add("");
  board->departures.add({.flow = flow, .time = 2 * kSecond});
  const auto with_reset_at = [&](Nanos time) {
    WireFindings wire;
    wire.disturbances[flow.key()] = {.time = time, .is_reset = true};
    return describe_run({{}, *board, {}, {{}, {}}, {}, &wire});
  };
  EXPECT_EQ(with_reset_at(3 * kSecond)["promise_violations"], 0);
  EXPECT_EQ(with_reset_at(3 * kSecond)["sessions_lost"], 0);
  EXPECT_EQ(with_reset_at(kSecond)["promises"][2]["violations"], 1);
}

TEST(Verdicts, TheHostsAreRankedByWhenTheyResumed) {
  const auto board = map_shared<Board>();
  Mark& mark = board->begin_mark(kSecond, 10);
  for (std::uint32_t host = 0; host < 10; ++host) {
    mark.note_return(host, (2 + host) * kSecond);
    mark.hosts.at(host).waiting = 1;
    if (host != 0) mark.hosts.at(host).resume.add((10 - host) * kSecond);
  }
  const Scenario fleet{.hosts = 10, .classes{{.name = "card"}}};
  const Json fault =
      describe_run({fleet, *board, {}, {{}, {}}, {{.mark = &mark}}, nullptr})["faults"][0];
  EXPECT_EQ(fault["hosts_half_s"], 5);
  EXPECT_EQ(fault["hosts_90_s"], 9);
  EXPECT_TRUE(fault["hosts_last_s"].is_null());
  EXPECT_EQ(fault["hosts"][9]["outage_s"], 10);
}

// How many of the exits are left over when these faults all last from 0 to 1 s.
std::size_t left_over(const std::vector<Exit>& exits, const std::vector<FaultKind>& kinds) {
  static const auto mark = map_shared<Mark>();
  std::deque<Incident> incidents;
  for (const FaultKind kind : kinds) {
    incidents.push_back(
        {.fault{.kind = kind}, .ended = kSecond, .mark = kind <= reboot ? mark.get() : nullptr});
  }
  return unexplained(exits, incidents).size();
}

TEST(Exits, NoFaultExcusesACrash) {
  for (int kind = 0; kind <= static_cast<int>(run); ++kind) {
    EXPECT_EQ(left_over({{.of = worker, .signal = SIGSEGV}, {.of = gateway, .signal = SIGABRT}},
                        {kill, static_cast<FaultKind>(kind)}),
              2);
  }
}

TEST(Exits, AKillWorkerExplainsOneDeath) {
  const Exit death{.of = worker, .signal = SIGKILL};
  EXPECT_EQ(left_over({death}, {kill_worker}), 0);
  EXPECT_EQ(left_over({death, death}, {kill_worker}), 1);
}

TEST(Exits, ADeadDaemonExcusesOnlyAFailedStart) {
  const Exit error{.of = gateway, .status = 1};
  EXPECT_EQ(left_over({error}, {daemon_kill, kill}), 0);
  EXPECT_EQ(left_over({error}, {daemon_kill}), 1);
  EXPECT_EQ(left_over({error}, {kill}), 1);
}

TEST(Exits, AFailingDiskExcusesAWorkerForAShortWhile) {
  EXPECT_EQ(left_over({{.time = 2 * kSecond, .of = worker, .status = 1}}, {disk_fail}), 0);
  EXPECT_EQ(left_over({{.time = 4 * kSecond, .of = worker, .status = 1}}, {disk_fail}), 1);
}

}  // namespace
}  // namespace drill
