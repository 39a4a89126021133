#include "daemon/admin/verdict.hpp"

namespace holdfast::daemon {
namespace {

constexpr Millis kShortestPeriodMs = 30'000;
constexpr Millis kLongestStallMs = 5000;
constexpr Millis kRecentMs = 10'000;
constexpr Millis kUsualMs = 300'000;
constexpr u64 kMostDeathsOfStore = 2;
constexpr u64 kMostStartsOfStore = 5;
constexpr u64 kStraySessions = 2;
constexpr double kFewestExpectedReplies = 10;

// Who can bring a reset about.
enum class Blame { nobody, peer, either, host };

Blame blame_for(const std::string& reason) {
  if (reason == "reset_by_operator" || reason == "rebooted") return Blame::nobody;
  for (const char* each : {"reset_by_peer", "timed_out", "abandoned"}) {
    if (reason == each) return Blame::peer;
  }
  for (const char* each : {"aborted", "message_too_long", "bad_message", "handler_failed",
                           "over_limit", "tls_failed"}) {
    if (reason == each) return Blame::either;
  }
  return Blame::host;
}

ResetCounts blamed_on(Blame blame, ResetCounts counts) {
  std::erase_if(counts, [&](const auto& each) { return blame_for(each.first) != blame; });
  return counts;
}

// The median, so that an earlier bad release does not excuse this one.
u64 usual_resets(const Evidence& evidence, Blame blame) {
  std::array<u64, Evidence::kEarlierPeriods> counts{};
  for (std::size_t i = 0; i < counts.size(); ++i) {
    counts.at(i) = total(blamed_on(blame, evidence.resets.at(i + 1)));
  }
  std::ranges::sort(counts);
  return counts[counts.size() / 2];
}

void judge_resets(const Evidence& evidence, Verdict& verdict) {
  for (const Blame blame : {Blame::host, Blame::either, Blame::peer}) {
    const ResetCounts counts = blamed_on(blame, evidence.resets[0]);
    if (counts.empty()) continue;
    const u64 strays = std::max(std::min(kStraySessions, evidence.sessions),
                                blame == Blame::peer ? evidence.sessions / 100 : 0);
    const u64 allowed = blame == Blame::host ? 0 : (2 * usual_resets(evidence, blame)) + strays;
    std::string text = fmt::format("{} sessions were reset ({}), where {} would be tolerated",
                                   total(counts), describe(counts), allowed);
    if (total(counts) > allowed) {
      verdict.problems.push_back({"sessions_lost", std::move(text), true});
    } else {
      verdict.notes.push_back(std::move(text));
    }
  }
}

double share_answered(const Traffic::Counts& counts) {
  return static_cast<double>(std::min(counts.replies, counts.requests)) /
         static_cast<double>(counts.requests);
}

// A terminal that waits for its reply sends no more requests, so their count hides it.
void judge_unanswered(const Evidence& evidence, Verdict& verdict) {
  const Traffic& traffic = evidence.traffic;
  const Traffic::Counts before = traffic.before(evidence.since);
  if (static_cast<double>(std::min(before.replies, before.requests)) < kFewestExpectedReplies)
    return;
  const auto needing_none =
      static_cast<u64>((1 - share_answered(before)) * static_cast<double>(evidence.sessions));
  const u64 usual =
      std::max(traffic.unanswered(evidence.since - kUsualMs, evidence.since), needing_none);
  const u64 allowed = (3 * usual) + std::max(kStraySessions, evidence.sessions / 100);
  const u64 waiting = traffic.unanswered(evidence.time - kRecentMs, evidence.time);
  if (waiting <= allowed) return;
  verdict.problems.push_back(
      {"sessions_unanswered",
       fmt::format("{} sessions have had no reply to their last input, where {} would be tolerated",
                   waiting, allowed)});
}

// Some protocols answer little or nothing, so the measure is what this service did before.
void judge_replies(const Evidence& evidence, Verdict& verdict) {
  bool is_judged = false;
  for (const Millis from : {evidence.since, std::max(evidence.since, evidence.time - kRecentMs)}) {
    const Traffic::Counts before = evidence.traffic.before(from);
    const Traffic::Counts after = evidence.traffic.after(from);
    if (before.requests == 0) continue;
    const double expected = share_answered(before) * static_cast<double>(after.requests);
    if (expected < kFewestExpectedReplies) continue;
    is_judged = true;
    if (static_cast<double>(after.replies) >= expected / 4) continue;
    verdict.problems.push_back(
        {"replies_stopped", fmt::format("{} requests had {} replies, where {:.0f} would be usual",
                                        after.requests, after.replies, expected)});
    return;
  }
  if (!is_judged) verdict.notes.emplace_back("too little traffic is known to judge its replies");
}

// Some services close after each reply, and others after a time, so either measure may excuse it.
void judge_hang_ups(const Evidence& evidence, Verdict& verdict) {
  const Traffic& traffic = evidence.traffic;
  const Traffic::Counts before = traffic.before(evidence.since);
  const Traffic::Counts after = traffic.after(evidence.since);
  const u64 strays = std::max(kStraySessions, evidence.sessions / 4);
  if (after.hang_ups <= strays || evidence.is_draining ||
      std::ranges::count(evidence.events, EventKind::drain, &Event::kind) > 0) {
    return;
  }
  if (static_cast<double>(before.watched_requests) < kFewestExpectedReplies) {
    verdict.notes.push_back(
        fmt::format("it has closed {} sessions, and too little is known of how many it did before",
                    after.hang_ups));
    return;
  }
  const u64 usual =
      std::max(before.hang_ups * after.requests / before.watched_requests,
               before.hang_ups * static_cast<u64>(evidence.time - evidence.since) /
                   static_cast<u64>(std::max<Millis>(1, evidence.since - traffic.known_since())));
  if (const u64 allowed = (3 * usual) + strays; after.hang_ups > allowed) {
    verdict.problems.push_back(
        {"sessions_closed", fmt::format("it has closed {} sessions, where {} would be tolerated",
                                        after.hang_ups, allowed)});
  }
}

void judge_events(const Evidence& evidence, Verdict& verdict) {
  std::map<u64, u64> deaths;
  std::map<u64, u64> starts;
  for (const Event& event : evidence.events) {
    const bool is_long = event.ended() - std::max(event.began, evidence.since) > kLongestStallMs;
    // Any peer can hold back its own address, which is no fault of the release.
    // What is set aside has a rule of its own.
    const bool is_peers = event.kind == EventKind::held_back || event.kind == EventKind::set_aside;
    if (event.is_stall() && !is_peers && is_long) {
      verdict.problems.push_back({name_of(event.kind), explain(event), true});
    }
    if (event.kind == EventKind::owner_died) ++deaths[event.store_id];
    if (event.kind == EventKind::owner_started) ++starts[event.store_id];
  }
  // A program that ends by an exception gives its store up in order.
  for (const auto& [store, count] : starts) {
    if (count <= kMostStartsOfStore ||
        (deaths.contains(store) && deaths.at(store) > kMostDeathsOfStore))
      continue;
    verdict.problems.push_back(
        {"keeps_dying", fmt::format("store {:016x} was started {} times", store, count), true});
  }
  for (const auto& [store, count] : deaths) {
    std::string text = fmt::format("deaths among the owners of store {:016x}: {}", store, count);
    if (count > kMostDeathsOfStore) {
      verdict.problems.push_back({"keeps_dying", std::move(text), true});
    } else {
      verdict.notes.push_back(std::move(text));
    }
  }
}

void judge_present(const Evidence& evidence, Verdict& verdict) {
  const auto add_if = [&](bool is_so, const char* kind, std::string text) {
    if (is_so) verdict.problems.push_back({kind, std::move(text)});
  };
  const auto add_wait = [&](Millis wait, Millis most, const char* kind, const char* what) {
    add_if(wait > most, kind, fmt::format("{} for {:.1f} s", what, seconds(wait)));
  };
  const ServiceHealth& health = evidence.health;
  const Levels& levels = health.levels;
  add_if(evidence.active_owners == 0, "no_owner", "no application owns it");
  add_if(evidence.untried > 0, "sessions_held",
         fmt::format("{} sessions are held, and nobody is resuming them", evidence.untried));
  // A few resumes may fail for good, since their terminals cannot be reached.
  add_if(evidence.resuming > kStraySessions + (evidence.sessions / 10), "sessions_held",
         fmt::format("{} sessions are held, although they are being resumed", evidence.resuming));
  add_if(levels.set_aside > std::min(kStraySessions, evidence.sessions / 2), "set_aside",
         fmt::format("{} events are set aside, because they failed", levels.set_aside));
  add_wait(health.silence, Stalls::kShortestMs, "frozen", "an owner has been frozen");
  add_wait(evidence.unjoined, kLongestStallMs, "frozen", "an owner has not rejoined the daemon");
  add_wait(health.oldest_unhandled, kLongestStallMs, "slow_handling",
           "a message has waited for the application");
  // An owner that publishes says why its input waits, and leaves out peers that do not read.
  if (health.reporting < evidence.active_owners) {
    add_wait(evidence.commit_lag, kLongestStallMs, "commits_stalled",
             "input has waited for its commit");
  }
  add_if(levels.records_paused > 0, "records_paused", "the reader of records keeps failing");
  add_if(levels.disk_full > 0, "disk_full", "a store's disk is full");
  for (const auto& [address, links] : levels.upstreams) {
    add_if(links.connected == 0, "upstream_down",
           fmt::format("upstream {} is not connected", address.to_string()));
  }
}

}  // namespace

void Evidence::add(const Reset& reset) {
  const Millis length = std::max(time - since, kShortestPeriodMs);
  const auto period = static_cast<std::size_t>(
      reset.wall_time >= since ? 0 : 1 + ((since - 1 - reset.wall_time) / length));
  if (period < resets.size()) ++resets.at(period)[reset.reason];
}

Verdict judge(const Evidence& evidence) {
  Verdict verdict;
  judge_resets(evidence, verdict);
  judge_replies(evidence, verdict);
  judge_unanswered(evidence, verdict);
  judge_hang_ups(evidence, verdict);
  judge_events(evidence, verdict);
  judge_present(evidence, verdict);
  return verdict;
}

}  // namespace holdfast::daemon
