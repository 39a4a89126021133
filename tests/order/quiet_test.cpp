#include <gtest/gtest.h>

#include <functional>
#include <vector>

#include "protocol/waiting.hpp"

namespace holdfast::protocol {
namespace {

constexpr Millis kNow = 100'000;

using Change = std::function<void(Session&)>;

Session idle_session() {
  Session s{.born_at = 1000, .deadline = kNow + 1000, .phase = Phase::live};
  s.in.received = s.in.committed = s.in.last_ack_sent = s.in.socket_rcv_nxt = 10;
  s.in.waiting_since = kNow - 1;
  s.in.fin = kNever;
  return s;
}

void begin_backlog(Session& s, Millis since) { backlog::begin(s, since, since); }

// Each is a fact on which a survey's answer depends.
const std::vector<Change> kChanges = {
    [](Session& s) { s.in.received = s.in.socket_rcv_nxt = 20; },
    [](Session& s) { s.in.last_ack_sent = 5; },
    [](Session& s) { s.in.fin = s.in.received++; },
    [](Session& s) { s.phase = Phase::held; },
    [](Session& s) { s.phase = Phase::refilled; },
    [](Session& s) { s.phase = Phase::ended; },
    [](Session& s) { s.wait.watched = true; },
    [](Session& s) { s.wait.owed_since = kNow - 5; },
    [](Session& s) { s.forerunner.wait.owed_since = kNow - 5; },
    [](Session& s) { s.may_hide_input = true; },
    [](Session& s) { s.queue = Queue::reopening; },
    [](Session& s) { begin_backlog(s, kNow - 10); },
    [](Session& s) { s.backlog.asked_at = kNow - kSilentBacklogMs; },
    [](Session& s) { s.backlog.unheard_since = 5, s.backlog.doubted_until = kNow + 10; },
    [](Session& s) {
      s.backlog = {.began_at = 5, .freed_at = kNow, .sent = 30, .signs = kSignsOfEnd};
    },
};

bool ever_has_input(const Session& s) {
  for (const Millis later : {Millis{0}, kLateAckMs, kSilentBacklogMs, kLongestBacklogMs}) {
    for (const bool owner_alive : {false, true}) {
      Waiting waiting{};
      describe_wait(s, waiting, {.now = kNow + later, .owner_alive = owner_alive});
      if (has_input(waiting)) return true;
    }
  }
  return false;
}

TEST(Quiet, NoSessionThatSurveysPassOverCanHaveInputBeforeItsNextEvent) {
  for (unsigned chosen = 0; chosen < 1U << kChanges.size(); ++chosen) {
    Session s = idle_session();
    for (std::size_t i = 0; i < kChanges.size(); ++i) {
      if ((chosen >> i & 1) != 0) kChanges[i](s);
    }
    ASSERT_FALSE(is_quiet(s, kNow) && ever_has_input(s)) << "changes " << std::hex << chosen;
  }
}

TEST(Quiet, SurveysPassOverIdleAndClosedSessions) {
  for (const Phase phase : {Phase::live, Phase::held, Phase::ended, Phase::unprotected}) {
    Session s = idle_session();
    s.phase = phase;
    EXPECT_TRUE(is_quiet(s, kNow));
  }
}

TEST(Quiet, ABacklogThatNobodyAskedAboutLapses) {
  Session s = idle_session();
  begin_backlog(s, kNow);
  EXPECT_FALSE(is_quiet(s, kNow + kLongestBacklogMs - 1));
  EXPECT_TRUE(is_quiet(s, kNow + kLongestBacklogMs));
}

}  // namespace
}  // namespace holdfast::protocol
