// The pacer and its panel, against a model of the filter, of the sockets and of one shared link.
// Time is the model's own, so the machine's load moves nothing.
#include "daemon/sessions/pacer.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace holdfast::daemon {
namespace {

using protocol::Call;
using protocol::Op;
using protocol::Rank;
using protocol::u32;

constexpr u32 kSessions = 2000;
constexpr Millis kCrash = 1000;
constexpr Millis kReturn = 5000;
constexpr Millis kSocketTimeoutMs = 200;
constexpr Millis kInboundQueueMs = 100;
constexpr protocol::u16 kWeight = 5;

struct Path {
  u32 sessions = kSessions;
  double packets_per_ms = 5;
  double queue = 200;
  Millis round_trip = 30;
  Millis detour = 0;  // Added to the round trip from just before the return.
  Millis jitter = 0;  // Up to so much more, for each packet.
  // So many peers of each five are in branches, whose own queues add half a second from the return
  // on.
  u32 slow_in_five = 0;
  // The way back has a queue too, which the peers' retries fill by so much in each millisecond.
  double inbound_growth = 0;
  // The gateway is slow: it splices a tenth of the sessions at once, and the rest so much later.
  Millis second_splice = 0;
  // Each reopening sets off a backlog that takes the way back for so long. Its queue holds 100 ms.
  Millis backlog_ms = 0;
  bool refuses_probes = false;  // From the return on, as when output is always in flight.
  // Other traffic keeps a queue of up to so long, in a sawtooth, from a second before the return.
  Millis others_queue = 0;
  // In between it delivers nothing, and loses nothing, as when the host is short of CPU.
  Millis stalls_at = 0;
  Millis stalls_until = 0;
  u32 dead_in_three = 0;  // So many peers of each three die shortly before the return.
  u32 neighbours = 0;  // Another service's peers, who die then too. It went down first, for good.
};

struct Outcome {
  Millis resumed_after =
      0;  // Until the last live peer outside the slow branches had its first reply.
  Millis reopened_after = 0;
  u32 dropped = 0;  // First replies, and their repeats.
  u32 dropped_in_outage = 0;
  u32 repeats = 0;
  u32 early_reopenings = 0;  // Those that left ahead of some first reply.
  u32 reopenings = 0;
  u32 crowding = 0;  // Those that left while an eighth of the peers still lacked their reply.
  u32 dropped_backlogs = 0;
};

class Recovery {
 public:
  explicit Recovery(const Path& path, u32 surveyed = 0) : path_(path) {
    if (surveyed == 0) surveyed = path.sessions;
    Pacer::Survey survey;
    if (path.neighbours != 0) {
      auto& neighbours = survey.services[1] = {path.neighbours, path.neighbours, path.neighbours};
      for (u32 i = 0; i < std::min<u32>(path.neighbours, Panel::kSize); ++i) {
        neighbours.sample.push_back({.id = kSessions + i, .service = 1});
      }
      pacer_.take(survey, now_);
    }
    auto& own = survey.services[0] = {3 * path.sessions, surveyed, surveyed};
    for (u32 id = 0; id < std::min<u32>(path.sessions, Panel::kSize); ++id) {
      own.sample.push_back({.id = id});
    }
    pacer_.take(survey, now_);
  }

  Outcome run() {
    for (; now_ < 20'000; ++now_) {
      if (now_ == kReturn) splice(0, path_.sessions / 10);
      if (now_ == kReturn + path_.second_splice) splice(path_.sessions / 10, path_.sessions);
      while (!events_.empty() && events_.begin()->first <= now_) {
        events_.extract(events_.begin()).mapped()();
      }
      pacer_.run(meter_, now_);
    }
    EXPECT_EQ(outcome_.reopenings, path_.sessions);
    EXPECT_GE(answered_.size(), path_.sessions * (3 - path_.dead_in_three) / 3);
    return outcome_;
  }

 private:
  void splice(u32 first, u32 end) {
    for (u32 id = first; id < end; ++id) pacer_.add({.id = id}, Rank::reply, kWeight, now_);
  }

  [[nodiscard]] bool is_dead(protocol::u64 id) const {
    return (id >= kSessions || id % 3 < path_.dead_in_three) && now_ > kReturn - 500;
  }

  // False if the link drops it. Otherwise a live peer's answer comes a round trip later.
  bool send(protocol::u64 id, std::function<void()> on_answer) {
    const auto time = static_cast<double>(now_);
    if ((free_at_ - time) * path_.packets_per_ms >= path_.queue) {
      if (now_ < kReturn) ++outcome_.dropped_in_outage;
      return false;
    }
    free_at_ = std::max(free_at_, time) + 1 / path_.packets_per_ms;
    Millis at = static_cast<Millis>(free_at_) + path_.round_trip;
    if (now_ > kReturn - 100) at += path_.detour;
    if (now_ > kReturn - 1000) at += path_.others_queue * (1400 + now_ % 600) / 2000;
    at += static_cast<Millis>(dice_()) % (path_.jitter + 1);
    if (now_ >= kReturn && id % 5 < path_.slow_in_five) at += 500;
    if (now_ >= kReturn && tries_.size() < path_.sessions) {
      at += static_cast<Millis>(path_.inbound_growth * (time - kReturn));
    }
    const Millis inbound_wait = inbound_free_at_ - now_;
    if (inbound_wait > kInboundQueueMs) return true;
    at += std::max<Millis>(inbound_wait, 0);
    if (at >= path_.stalls_at) at = std::max(at, path_.stalls_until);
    if (!is_dead(id)) events_.emplace(at, std::move(on_answer));
    return true;
  }

  void release(Call& call) {
    const protocol::u64 id = call.id;
    if (answered_.contains(id)) return;
    const int tries = ++tries_[id];
    if (tries == 1) ++meter_.replied;
    if (tries > 1) ++outcome_.repeats;
    const bool sent = send(id, [this, id] {
      if (!answered_.insert(id).second) return;
      ++meter_.acknowledged;
      if (id % 5 >= path_.slow_in_five) outcome_.resumed_after = now_ - kReturn;
    });
    if (!sent) ++outcome_.dropped;
    events_.emplace(now_ + (kSocketTimeoutMs << (tries - 1)), [this, id] {
      if (!answered_.contains(id)) pacer_.add({.id = id}, Rank::repeat, 0, now_);
    });
  }

  void serve(Op op, Call& call) {
    call.status = protocol::Status::ok;
    if (op == Op::release) return release(call);
    if (op == Op::probe && path_.refuses_probes && now_ >= kReturn) {
      call.status = protocol::Status::out_of_range;
      return;
    }
    if (op == Op::probe) {
      send(call.id, [this, id = call.id, at = now_] { pacer_.answered(id, now_ - at); });
      return;
    }
    ++outcome_.reopenings;
    outcome_.reopened_after = now_ - kReturn;
    if (tries_.size() < path_.sessions) ++outcome_.early_reopenings;
    if (answered_.size() < path_.sessions * 7 / 8) ++outcome_.crowding;
    charge(meter_, 1, now_);
    if (inbound_free_at_ - now_ > kInboundQueueMs) {
      ++outcome_.dropped_backlogs;
    } else {
      inbound_free_at_ = std::max(inbound_free_at_, now_) + path_.backlog_ms;
    }
    for (int i = 0; i <= kWeight; ++i) send(call.id, [] {});
  }

  Path path_;
  Millis now_ = kCrash;
  double free_at_ = 0;
  Millis inbound_free_at_ = 0;
  std::minstd_rand dice_{path_.sessions};
  protocol::Meter meter_{};
  Pacer pacer_{[this](Op op, std::span<Call> calls) {
    for (Call& call : calls) serve(op, call);
  }};
  std::multimap<Millis, std::function<void()>> events_;
  std::map<protocol::u64, int> tries_;
  std::set<protocol::u64> answered_;
  Outcome outcome_;
};

// The link needs 400 ms for the first replies.
Millis goal(const Path& path) { return 600 + 3 * path.round_trip; }

TEST(Pacer, FirstRepliesAreNotLostBehindTheBacklog) {
  const Outcome outcome = Recovery({}).run();
  EXPECT_EQ(outcome.early_reopenings, 0);
  EXPECT_EQ(outcome.dropped, 0);
  EXPECT_EQ(outcome.repeats, 0);
  EXPECT_LT(outcome.resumed_after, goal({}));
}

TEST(Pacer, AStallCostsLittleMoreThanItsLength) {
  const Path path{.stalls_at = kReturn + 100, .stalls_until = kReturn + 600};
  const Outcome outcome = Recovery(path).run();
  EXPECT_LT(outcome.resumed_after, 500 + goal(path));
  EXPECT_LT(outcome.repeats, kSessions / 20);
}

TEST(Pacer, ALongRoundTripIsNoReasonToRepeat) {
  const Path path{.queue = 2000, .round_trip = 400};
  EXPECT_EQ(Recovery(path).run().repeats, 0);
}

TEST(Pacer, ALongerRouteIsNotTakenForAQueueForLong) {
  const Millis usual = Recovery({}).run().reopened_after;
  for (const Millis detour : {10, 14, 16, 20, 30, 50, 100}) {
    for (const Millis jitter : {0, 8}) {
      const Outcome outcome = Recovery({.detour = detour, .jitter = jitter}).run();
      EXPECT_LT(outcome.reopened_after, usual + 2000) << detour << " " << jitter;
      EXPECT_EQ(outcome.dropped, 0) << detour << " " << jitter;
    }
  }
}

TEST(Pacer, JitterIsNotTakenForAQueue) {
  Path path{.packets_per_ms = 1000, .round_trip = 80};
  const Millis steady = Recovery(path).run().reopened_after;
  for (const Millis jitter : {10, 25, 40}) {
    path.jitter = jitter;
    EXPECT_LT(Recovery(path).run().reopened_after, steady * 6 / 5) << jitter;
  }
}

TEST(Pacer, NorAreUnreachablePeersOnASlightlyLongerRoute) {
  const Outcome outcome = Recovery({.packets_per_ms = 1000, .detour = 8, .dead_in_three = 1}).run();
  // At the first rate these take 400 and 2,800 ms, and reopenings wait 500 ms for the dead.
  EXPECT_LT(outcome.resumed_after, 550);
  EXPECT_LT(outcome.reopened_after, 3300);
}

TEST(Pacer, SlowBranchesDelayNoFirstReplyAndReopeningsOnlyUntilTheirOwnHaveCome) {
  const Outcome usual = Recovery({.packets_per_ms = 1000}).run();
  const Outcome outcome = Recovery({.packets_per_ms = 1000, .slow_in_five = 3}).run();
  EXPECT_LT(outcome.resumed_after, usual.resumed_after + 50);
  EXPECT_EQ(outcome.crowding, 0);
  // Their late answers also keep the rate from its quick first rise.
  EXPECT_LT(outcome.reopened_after, usual.reopened_after + 500 + 700);
}

TEST(Pacer, AQueueOnTheWayBackDoesNotHoldUpFirstReplies) {
  const Path path{.inbound_growth = 0.2};
  EXPECT_LT(Recovery(path).run().resumed_after, goal(path));
}

TEST(Pacer, NorThoseThatASlowGatewayMakesAfterTheFirstReopening) {
  const Path path{.inbound_growth = 0.05, .second_splice = 600};
  const Outcome outcome = Recovery(path).run();
  EXPECT_GT(outcome.early_reopenings, 0);
  // The ACKs overrule the probes once replies have waited for a round trip and a measurement.
  EXPECT_LT(outcome.resumed_after, path.second_splice + 250 + goal(path));
}

// Peers that lose their backlog together retry together, and impatient ones then give up.
TEST(Pacer, ReopeningsDoNotOverrunTheWayBackAtTheRateOfFirstReplies) {
  for (const Millis backlog_ms : {4, 8, 13}) {
    const Path path{
        .sessions = 900, .packets_per_ms = 3, .round_trip = 60, .backlog_ms = backlog_ms};
    const Outcome outcome = Recovery(path).run();
    EXPECT_LT(outcome.dropped_backlogs, 20) << backlog_ms;
    EXPECT_LT(outcome.reopened_after, 1500 + path.sessions * backlog_ms * 11 / 10) << backlog_ms;
  }
}

TEST(Pacer, NorAreTheyHeldBackByAQueueThatWasThereBeforeThem) {
  for (const Millis queue : {100, 200, 300}) {
    const Path path{
        .sessions = 900, .packets_per_ms = 100, .round_trip = 60, .others_queue = queue};
    EXPECT_LT(Recovery(path).run().reopened_after, 1500 + 10 * queue) << queue;
  }
}

TEST(Pacer, ReopeningsDoNotWaitForProbesThatCannotLeave) {
  const Outcome outcome = Recovery({.packets_per_ms = 1000, .refuses_probes = true}).run();
  EXPECT_LT(outcome.reopened_after, 4000);  // At the first rate they take 2,800 ms.
}

TEST(Pacer, ASlowLinkIsNeitherFilledWithProbesNorLeftIdle) {
  for (const u32 sessions : {40, 170, 450}) {
    const Path path{.sessions = sessions, .packets_per_ms = 0.4, .queue = 20};
    const Outcome outcome = Recovery(path).run();
    EXPECT_EQ(outcome.dropped_in_outage, 0) << sessions;
    EXPECT_LT(outcome.resumed_after, 200 + 2 * sessions / path.packets_per_ms) << sessions;
  }
}

TEST(Pacer, AShortQueueIsFoundByItsLosses) {
  const Path path{.queue = 25, .round_trip = 20};
  const Outcome outcome = Recovery(path).run();
  EXPECT_LT(outcome.dropped, kSessions / 4);
  EXPECT_LT(outcome.resumed_after, goal(path) + 3 * kSocketTimeoutMs);
}

TEST(Pacer, DeadPeersHoldUpNobody) {
  const Path path{.dead_in_three = 1};
  EXPECT_LT(Recovery(path).run().resumed_after, goal(path) + 200);
}

TEST(Pacer, TheDeadPeersOfAnotherServiceHoldUpNobody) {
  for (const u32 neighbours : {70, 300, 60'000}) {
    const Outcome outcome = Recovery({.neighbours = neighbours}).run();
    EXPECT_LT(outcome.resumed_after, goal({})) << neighbours;
    EXPECT_EQ(outcome.dropped, 0) << neighbours;
  }
}

TEST(Pacer, TheFirstRateIsThatOfAllWhoTurnOutToWait) {
  const Path path{.packets_per_ms = 100};
  EXPECT_EQ(Recovery(path, 256).run().resumed_after, Recovery(path).run().resumed_after);
}

TEST(Pacer, PushesDoNotKeepTheWindowsShut) {
  constexpr u32 kPushed = 400;
  u32 reopened = 0;
  Pacer pacer([&](Op op, std::span<Call> calls) {
    for (Call& call : calls) call.status = protocol::Status::ok;
    if (op == Op::reopen) reopened += calls.size();
  });
  protocol::Meter meter{};
  Pacer::Survey outage;
  outage.services[0] = {kPushed, kPushed, kPushed};
  pacer.take(outage, kCrash);
  for (u32 id = 0; id < kPushed; ++id) pacer.add({.id = id}, Rank::reply, 2, kReturn);
  for (Millis now = kReturn; now < kReturn + 4000; ++now) {
    for (u32 id = now % 40; id < kPushed; id += 40) pacer.add({.id = id}, Rank::repeat, 0, now);
    pacer.run(meter, now);
  }
  EXPECT_EQ(reopened, kPushed);
}

// A host of 6,000 sessions whose peers answer probes after 30 ms and the link's queue.
class Host {
 public:
  void serve(u32 packets_per_s, Millis duration) {
    for (const Millis end = now_ + duration; now_ < end; ++now_) {
      packets_ += packets_per_s / 1000;
      while (!answers_.empty() && answers_.begin()->first <= now_) {
        answers_.extract(answers_.begin()).mapped()();
      }
      pacer_.watch_traffic([&] { return packets_; }, now_);
      pacer_.run(meter_, now_);
    }
  }

  void crash(u32 waiting, u32 held = 6000) {
    Pacer::Survey outage;
    outage.services[0] = {held, waiting, waiting};
    for (u32 id = 0; id < Panel::kSize; ++id) outage.services[0].sample.push_back({.id = id});
    pacer_.take(outage, now_);
    serve(0, 20'000);
  }

  void come_back(u32 waiting, Millis queue) {
    queue_ = queue;
    for (u32 id = 0; id < waiting; ++id) pacer_.add({.id = id}, Rank::reply, kWeight, now_);
  }

  void add_busy(u32 first, u32 end) {
    for (u32 id = first; id < end; ++id) pacer_.add({.id = id}, Rank::reopening, 2000, now_);
  }

  void set_queue(Millis queue) { queue_ = queue; }
  void set_ticks_waiting(bool are_waiting) { pacer_.set_ticks_waiting(are_waiting); }
  [[nodiscard]] u32 reopened() const { return reopened_; }
  void settle() { pacer_.take({}, now_); }
  [[nodiscard]] bool is_wide() const { return protocol::is_wide(meter_, now_); }

 private:
  Millis now_ = kCrash;
  Millis queue_ = 0;
  u32 reopened_ = 0;
  protocol::u64 packets_ = 0;
  protocol::Meter meter_{};
  std::multimap<Millis, std::function<void()>> answers_;
  Pacer pacer_{[this](Op op, std::span<Call> calls) {
    for (Call& call : calls) {
      call.status = protocol::Status::ok;
      if (op == Op::reopen) ++reopened_;
      if (op != Op::probe) continue;
      answers_.emplace(now_ + 30 + queue_,
                       [this, id = call.id, at = now_] { pacer_.answered(id, now_ - at); });
    }
  }};
};

TEST(Pacer, ALinkIsKnownToBeWideBeforeTheFirstReplyByWhatItUsuallyCarries) {
  const auto is_wide = [](u32 packets_per_s, u32 waiting) {
    Host host;
    host.serve(packets_per_s, 3000);
    host.crash(waiting);
    return host.is_wide();
  };
  EXPECT_TRUE(is_wide(5000, 3100));  // The main job.
  EXPECT_FALSE(is_wide(5000, 6000));
  EXPECT_FALSE(is_wide(2000, 3100));  // wan.toml.
  EXPECT_FALSE(is_wide(2000, 100));
  EXPECT_FALSE(is_wide(0, 100));
}

TEST(Pacer, AFewBusySessionsDoNotShowThatALinkCanTakeEarlyReplies) {
  Host host;
  host.serve(1600, 3000);
  host.crash(900, 900);
  EXPECT_FALSE(host.is_wide());
}

TEST(Pacer, NeitherAnOutageNorABurstChangesWhatIsKnownOfTheLink) {
  for (const u32 usual : {2000, 5000}) {
    Host host;
    host.serve(usual, 6000);
    host.crash(3100);
    host.come_back(3100, 0);
    host.serve(50'000, 10'000);
    host.settle();
    host.serve(50'000, 3000);
    host.crash(3100);
    EXPECT_EQ(host.is_wide(), usual == 5000);
  }
}

TEST(Pacer, ALinkWithAQueueIsNotWide) {
  for (const Millis queue : {0, 40}) {
    Host host;
    host.serve(5000, 3000);
    host.crash(3100);
    host.come_back(3100, queue);
    host.serve(5000, 150);
    EXPECT_EQ(host.is_wide(), queue == 0);
  }
}

TEST(Pacer, BusySessionsSaveForTheirBacklogsUnlessTheLinkIsWide) {
  for (const u32 usual : {2000, 5000}) {
    Host host;
    host.serve(usual, 3000);
    host.crash(100);
    host.add_busy(0, 100);
    host.serve(0, 800);
    EXPECT_EQ(host.reopened() > 50, usual == 5000) << host.reopened();
    host.serve(0, 3000);
    EXPECT_EQ(host.reopened(), 100);
  }
}

TEST(Pacer, ALastingQueueEndsTheWideLinksPrivilege) {
  Host host;
  host.serve(5000, 3000);
  host.crash(3100);
  host.come_back(3100, 0);
  host.serve(0, 100);
  ASSERT_TRUE(host.is_wide());
  host.set_queue(40);
  host.serve(0, 600);
  host.set_queue(0);
  host.serve(0, 300);
  EXPECT_FALSE(host.is_wide());
}

TEST(Pacer, TicksGoBeforeSavingsButKeepNoWindowShutForLong) {
  Host host;
  host.crash(100);
  host.add_busy(0, 100);
  host.set_ticks_waiting(true);
  host.serve(0, 7000);
  EXPECT_EQ(host.reopened(), 0);
  host.serve(0, 5000);
  EXPECT_EQ(host.reopened(), 100);
}

TEST(Pacer, TheMeterStaysOnWhileTicksWaitForIt) {
  Pacer pacer([](Op, std::span<Call>) {});
  protocol::Meter meter{};
  Pacer::Survey outage;
  outage.services[0] = {100, 100, 100};
  pacer.take(outage, kCrash);
  for (const bool are_waiting : {true, false}) {
    pacer.set_ticks_waiting(are_waiting);
    pacer.take({}, kReturn);
    pacer.run(meter, kReturn);
    EXPECT_EQ(credit_of(meter, kReturn) != protocol::Credit::unlimited, are_waiting);
  }
}

}  // namespace
}  // namespace holdfast::daemon
