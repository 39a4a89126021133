#include "daemon/admin/inquiries.hpp"

#include <deque>

#include "daemon/admin/listing.hpp"
#include "daemon/admin/verdict.hpp"

namespace holdfast::daemon {
namespace {

constexpr std::size_t kMostOfEachKind = 1000;  // A subnet can match every session of the host.

// Since when each store has had one of the peer's present sessions, by service.
using Tenures = std::map<std::string, std::map<u64, Millis>>;

// Nothing says which store had the peer before its present sessions, so any may have.
const char* bearing_of(const Event& event, const Tenures& tenures) {
  const auto stores = tenures.find(event.service);
  if (stores == tenures.end()) return "possible";
  bool was_elsewhere = false;
  for (const auto& [store, from] : stores->second) {
    if (from > event.ended()) continue;
    if (event.store_id == store) return "certain";
    was_elsewhere = was_elsewhere || (event.store_id != 0 && store != 0);
  }
  return was_elsewhere ? nullptr : "possible";
}

Json describe(const Event& event, const char* bearing) {
  return {{"time", time_text(event.began)},
          {"service", event.service},
          {"kind", name_of(event.kind)},
          {"seconds", seconds(event.duration)},
          {"over", event.is_over},
          {"pid", event.pid},
          {"store_id", fmt::format("{:016x}", event.store_id)},
          {"bearing", bearing},
          {"text", explain(event)}};
}

void keep_newest(std::deque<Json>& list, Json item) {
  list.push_back(std::move(item));
  if (list.size() > kMostOfEachKind) list.pop_front();
}

std::map<std::string, Evidence> gather(const Sources& sources, const Setup& setup,
                                       const Selection& selection, Millis since) {
  const Millis time = wall_clock();
  const Millis held_from = now() - (time - since);
  std::array<u64, filter::kMaxServices> untried{};
  std::array<u64, filter::kMaxServices> resuming{};
  const Census census = take_census(*setup.tables, {}, [&](const filter::Entry& entry, bool alive) {
    const protocol::Session& s = entry.session;
    const bool is_new = !protocol::is_held(s) || s.held_at >= held_from;
    if (state_of(s, alive) == State::held && is_new) {
      ++(is_resuming(s, setup) ? resuming : untried).at(s.service);
    }
  });
  TrafficByService traffic = sources.monitor.traffic();
  const Drains drains = read_drains(setup.config);
  std::map<std::string, Evidence> all;
  for (const ServiceConfig& service : setup.config.services) {
    if (!selection.has_service(service.name)) continue;
    const u8 index = setup.index_of(service.name);
    const Tally& tally = census.services.at(index);
    all[service.name] = {.since = since,
                         .time = time,
                         .traffic = std::move(traffic[service.name]),
                         .health = sources.monitor.health_of(service.name),
                         .sessions = tally.count(State::live) + tally.count(State::held),
                         .untried = untried.at(index),
                         .resuming = resuming.at(index),
                         .commit_lag = tally.commit_lag,
                         .is_draining = drains.contains(service.name)};
  }
  const auto with = [&](const std::string& service, const auto& use) {
    if (const auto found = all.find(service); found != all.end()) use(found->second);
  };
  sources.history.read(
      [&](const Reset& reset) { with(reset.service, [&](Evidence& its) { its.add(reset); }); });
  for (const Event& event : sources.monitor.events_since(since)) {
    with(event.service, [&](Evidence& its) { its.events.push_back(event); });
  }
  for (const Owners::Summary& owner : sources.owners.list()) {
    if (owner.record.standing != Standing::active) continue;
    with(owner.record.service, [&](Evidence& its) {
      ++its.active_owners;
      if (!owner.client) its.unjoined = now() - sources.started_at;
    });
  }
  return all;
}

}  // namespace

Json tell_story(const Sources& sources, const Setup& setup, const Selection& selection,
                Millis since) {
  std::deque<Json> sessions;
  Tenures tenures;
  Sockets sockets;
  selection.for_each([&](const Selected& each) {
    const Millis born = wall_clock() - (now() - each.session.born_at);
    auto& stores = tenures[setup.name_at(each.session.service)];
    Millis& from = stores.try_emplace(each.session.store_id, born).first->second;
    from = std::min(from, born);
    if (sessions.size() < kMostOfEachKind) {
      sessions.push_back(Json::parse(describe(each, setup, sockets)));
    }
  });
  std::deque<Json> resets;
  sources.history.read([&](const Reset& reset) {
    if (reset.wall_time < since || !selection.matches(reset)) return;
    tenures.try_emplace(reset.service);
    keep_newest(resets, Json::parse(describe(reset)));
  });
  std::deque<Json> events;
  for (const Event& event : sources.monitor.events_since(since)) {
    const bool is_its_service =
        tenures.empty() ? selection.has_service(event.service) : tenures.contains(event.service);
    const char* const bearing = is_its_service ? bearing_of(event, tenures) : nullptr;
    if (bearing != nullptr) keep_newest(events, describe(event, bearing));
  }
  return {{"sessions", sessions}, {"resets", resets}, {"events", events}};
}

Json verify(const Sources& sources, const Setup& setup, const Selection& selection, Millis since) {
  Json answer{{"since", time_text(since)}, {"problems", Json::array()}, {"notes", Json::array()}};
  for (const auto& [service, evidence] : gather(sources, setup, selection, since)) {
    const Verdict verdict = judge(evidence);
    for (const auto& [kind, text, is_final] : verdict.problems) {
      answer["problems"].push_back(
          {{"service", service}, {"kind", kind}, {"text", text}, {"final", is_final}});
    }
    for (const std::string& text : verdict.notes) {
      answer["notes"].push_back({{"service", service}, {"text", text}});
    }
  }
  return answer;
}

}  // namespace holdfast::daemon
