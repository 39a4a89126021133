// The control law, against a model of one link with a queue.
#include "protocol/pace.hpp"

#include <gtest/gtest.h>

#include <map>

#include "protocol/meter.hpp"

namespace holdfast::protocol {
namespace {

struct Link {
  double packets_per_s;
  double queue;
  Millis round_trip;
};

struct Outcome {
  double seconds;
  double dropped;
};

// Sends until the link has carried one packet for each session. `dead` of ten probes get no answer.
Outcome recover(const Link& link, u32 sessions, int dead = 0) {
  Pace pace(sessions, link.round_trip);
  constexpr Millis kMissed = -1;
  constexpr Millis kLost = -2;
  std::multimap<Millis, Millis> answers;  // Delays or those two, by when they come.
  double queued = 0;
  double carried = 0;
  double dropped = 0;
  double peak = 0;
  double lost_probes = 0;
  int probes = 0;
  Millis now = 0;
  for (; carried < sessions && now < 60'000; ++now) {
    for (; !answers.empty() && answers.begin()->first <= now; answers.erase(answers.begin())) {
      const Millis delay = answers.begin()->second;
      if (delay == kMissed) pace.missed();
      if (delay == kLost) pace.lost();
      if (delay >= 0) pace.answered(delay);
    }
    if (now > 100 + link.round_trip) pace.set_proven_rate(peak);
    pace.pass_time(1, true);
    const double sent = pace.rate() / 1000;
    const double served = min(queued + sent, link.packets_per_s / 1000);
    const double excess = max(queued + sent - served - link.queue, 0.0);
    queued += sent - served - excess;
    carried += served;
    raise(peak, 1000 * served);
    dropped += excess;
    if (now % pace.probe_gap() != 0) continue;
    const auto delay = static_cast<Millis>(1000 * queued / link.packets_per_s);
    lost_probes += excess / sent;
    const bool overflows = lost_probes >= 1;
    if (overflows) --lost_probes;
    if (overflows || probes++ % 10 < dead) {
      answers.emplace(now + link.round_trip + pace.patience(), kMissed);
      if (overflows) answers.emplace(now + 2 * link.round_trip + pace.patience() + delay, kLost);
    } else {
      answers.emplace(now + link.round_trip + delay, delay);
    }
  }
  return {static_cast<double>(now) / 1000, dropped};
}

TEST(Pace, ItKeepsALinkBusyWithoutKnowingItsRate) {
  for (const Link& link : {Link{55'000, 2000, 30}, Link{5000, 500, 30}, Link{6000, 4000, 200},
                           Link{16'000, 80, 20}, Link{20'000, 1000, 2}}) {
    const Outcome outcome = recover(link, 30'000);
    EXPECT_LT(outcome.seconds, 1.1 * 30'000 / link.packets_per_s) << link.packets_per_s;
    // Nothing can be known in the first round trips.
    const double blind = 60.0 * 3 * static_cast<double>(link.round_trip);
    EXPECT_LT(outcome.dropped, blind + 20'000) << link.packets_per_s;
  }
}

TEST(Pace, AnAmpleQueueHardlyOverflows) {
  EXPECT_LT(recover({55'000, 2000, 30}, 30'000).dropped, 300);
  EXPECT_EQ(recover({55'000, 2000, 30}, 10'000).dropped, 0);
}

TEST(Pace, AWideLinkIsFoundQuicklyThoughPeersAreDead) {
  EXPECT_LT(recover({1e7, 1e5, 1}, 30'000).seconds, 0.11);
  EXPECT_LT(recover({1e7, 1e5, 1}, 30'000, 3).seconds, 0.11);
}

TEST(Pace, SlowPathsAreIgnoredWhileOthersAreQuick) {
  Pace pace(30'000, 30);
  for (const Millis delay : {0, 900, 1, 800, 0, 700, 900, 600}) pace.answered(delay);
  EXPECT_EQ(pace.delay(), 1);
}

TEST(Pace, OtherTrafficCannotStopTheRecovery) {
  Pace pace(32'000, 30);
  for (int i = 0; i < 10'000; ++i) {
    pace.answered(500);
    if (i % 2 == 0) pace.missed();
    pace.pass_time(1, true);
  }
  EXPECT_EQ(pace.rate(), 4000);
}

TEST(Pace, ADelayThatNoRateChangesSlowsItOnlyForAWhile) {
  Pace pace(32'000, 30);
  for (int ms = 0; ms < 250; ++ms) {
    pace.answered(1000);
    pace.pass_time(1, true);
    if (ms < 10 || ms > 150) continue;
    ASSERT_EQ(pace.rate(), 4000) << ms;
  }
  EXPECT_GT(pace.rate(), 80'000);
}

TEST(Pace, MissesBehindAShortQueueSlowItOnlyIfAllPeersAreReachable) {
  for (const bool are_all : {false, true}) {
    Pace pace(4000, 70);
    pace.set_all_reachable(are_all);
    for (int ms = 0; ms < 500; ++ms) {
      pace.answered(5);
      if (ms % 2 == 0) pace.missed();
      pace.pass_time(1, true);
    }
    EXPECT_EQ(pace.rate() < 5000, are_all) << pace.rate();
  }
}

TEST(Meter, ItAllowsOneBurstAndThenItsRate) {
  Meter meter{.until = 5000, .packet_ns = kNsPerMs / 10};
  const auto drain = [&](Millis now) {
    int packets = 0;
    for (; credit_of(meter, now) == Credit::available; ++packets) charge(meter, 1, now);
    return packets;
  };
  EXPECT_EQ(drain(1000), 10 * kBurstMs);
  EXPECT_EQ(drain(1003), 30);
  EXPECT_EQ(credit_of(meter, 5000), Credit::unlimited);
}

}  // namespace
}  // namespace holdfast::protocol
