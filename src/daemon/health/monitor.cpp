#include "daemon/health/monitor.hpp"

#include <cmath>

#include "daemon/sys/log.hpp"

namespace holdfast::daemon {

Event Monitor::Watched::event_of(const Stall& stall) const {
  return {.kind = stall.kind,
          .service = owner.service,
          .began = wall_beginnings.at(static_cast<u8>(stall.kind)),
          .duration = stall.until - stall.began,
          .is_over = stall.is_over,
          .store_id = owner.store_id,
          .pid = owner.pid};
}

// Sessions matter more than their figures, so an owner is let in without a page.
UniqueFd Monitor::provide(const OwnerRecord& owner) {
  const std::lock_guard lock(mutex_);
  Watched& watched = watched_[owner.cookie];
  watched.owner = owner;
  watched.provided_at = watched.committed_at = now();
  read(watched, now());
  watched.page.reset();
  watched.figures = {};
  watched.load_at = 0;
  try {
    UniqueFd page = make_health_page();
    watched.page = control::map_health_page(page.get());
    if (!drains_.empty()) tell_rates();  // Or it would listen until the next look.
    return page;
  } catch (const std::system_error& error) {
    log("service {}: process {} cannot show its health: {}", owner.service, owner.pid,
        error.what());
    return {};
  }
}

void Monitor::read(Watched& watched, Millis time) {
  if (!watched.page) return;
  const Totals before = watched.figures.totals;
  watched.figures = read_figures(*watched.page, time);
  services_[watched.owner.service].sums.totals.add_growth(before, watched.figures.totals);
  if (watched.figures.totals.requests != before.requests) watched.committed_at = time;
  if (!watched.is_quiet(time)) watched.uncommitted_since = 0;
  watched.figures.waits.uncommitted_since = watched.uncommitted_since;

  const Millis heard_at = watched.figures.waits.heard_at;
  const Millis span = heard_at - watched.load_at;
  if (span < 1000) return;
  const u64 busy_us = watched.figures.totals.busy_us;
  const auto busy_ms = static_cast<double>(busy_us - watched.load_busy_us) / 1000;
  if (watched.load_at != 0) watched.load = std::min(busy_ms / static_cast<double>(span), 1.0);
  watched.load_at = heard_at;
  watched.load_busy_us = busy_us;
}

void Monitor::report(Watched& watched, const std::vector<Stall>& changes,
                     std::vector<Event>& events) {
  for (const Stall& stall : changes) {
    if (const auto kind = static_cast<u8>(stall.kind); !stall.is_over) {
      watched.wall_beginnings.at(kind) = wall_clock() - (now() - stall.began);
      ++services_[watched.owner.service].sums.stalls.at(kind);
    }
    events_.record(events.emplace_back(watched.event_of(stall)));
  }
}

void Monitor::sample(const std::vector<OwnerRecord>& owners, Millis listed_at) {
  std::map<u64, Standing> standings;
  for (const OwnerRecord& each : owners) standings[each.cookie] = each.standing;
  std::vector<Event> events;
  std::map<std::string, u64> unanswered;
  std::unique_lock lock(mutex_);
  const Millis time = now();
  for (auto each = watched_.begin(); each != watched_.end();) {
    auto& [cookie, watched] = *each;
    const auto listed = standings.find(cookie);
    if (watched.provided_at < listed_at) {
      watched.owner.standing = listed != standings.end() ? listed->second : Standing::fenced;
    }
    read(watched, time);
    if (watched.is_active()) unanswered[watched.owner.service] += watched.figures.unanswered;
    report(watched,
           watched.is_active() ? watched.stalls.update(watched.figures.waits, time)
                               : watched.stalls.end_all(time),
           events);
    each = watched.owner.standing == Standing::fenced ? watched_.erase(each) : std::next(each);
  }
  for (auto& [name, service] : services_) {
    const Totals& sums = service.sums.totals;
    traffic_[name].note(wall_clock(),
                        {sums.requests, sums.replies, sums.hang_ups, sums.watched_requests},
                        unanswered[name]);
  }
  lock.unlock();  // A line can take 10 ms, for which no owner should wait.
  for (const Event& each : events) log("service {}: {}", each.service, explain(each));
}

bool Monitor::has_quiet_owner() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(watched_,
                             [](const auto& each) { return each.second.is_quiet(now()); });
}

void Monitor::note_uncommitted(const std::map<u64, Millis>& since) {
  const std::lock_guard lock(mutex_);
  for (auto& [cookie, each] : watched_) {
    const auto its = since.find(cookie);
    each.uncommitted_since = its == since.end() ? 0 : std::max(its->second, each.committed_at);
  }
}

void Monitor::share_out(const Drains& drains) {
  const std::lock_guard lock(mutex_);
  drains_ = drains;
  tell_rates();
}

void Monitor::tell_rates() {
  std::map<std::string, double> sharers;
  for (const auto& [cookie, each] : watched_) {
    if (each.is_active() && each.figures.heeds_drain) ++sharers[each.owner.service];
  }
  for (const auto& [cookie, each] : watched_) {
    const auto drain = drains_.find(each.owner.service);
    const double rate =
        drain == drains_.end() ? 0 : drain->second / std::max(sharers[each.owner.service], 1.0);
    if (each.page) each.page->drain_rate = static_cast<u64>(std::ceil(1000 * rate));
  }
}

void Monitor::note(const OwnerRecord& owner, EventKind kind) {
  events_.record({.kind = kind,
                  .service = owner.service,
                  .began = wall_clock(),
                  .store_id = owner.store_id,
                  .pid = owner.pid});
  const std::lock_guard lock(mutex_);
  Service& service = services_[owner.service];
  if (kind == EventKind::owner_died) ++service.sums.owner_deaths;
  if (kind == EventKind::owner_started && !service.started.insert(owner.store_id).second) {
    ++service.sums.restarts;
    service.started = {owner.store_id};
  }
}

ServiceHealth Monitor::health_of(const std::string& service) {
  const std::lock_guard lock(mutex_);
  const Millis time = now();
  for (auto& [cookie, each] : watched_) {
    if (each.owner.service == service) read(each, time);
  }
  ServiceHealth health = services_[service].sums;
  const auto raise = [&](Millis& longest, Millis since) {
    if (since != 0) longest = std::max(longest, time - since);
  };
  for (const auto& [cookie, each] : watched_) {
    if (each.owner.service != service) continue;
    // Its standing is that of the last sample, and it may have begun to serve since.
    if (each.figures.heeds_drain) ++health.heeding_drain;
    if (!each.is_active()) continue;
    const Waits& waits = each.figures.waits;
    health.unanswered += each.figures.unanswered;
    if (waits.heard_at == 0) continue;
    ++health.reporting;
    health.levels.merge(each.figures.levels);
    raise(health.silence, waits.heard_at);
    raise(health.oldest_unhandled, waits.unhandled_since);
    raise(health.sync_wait, waits.sync_since);
    if (waits.held_back_since != 0 && time - waits.held_back_since > health.held_back_wait) {
      health.held_back_wait = time - waits.held_back_since;
      health.held_back = each.figures.held_back;
    }
    if (each.figures.culprit.port != 0) health.culprit = each.figures.culprit;
    health.loop_load = std::max(health.loop_load, each.load);
  }
  return health;
}

TrafficByService Monitor::traffic() {
  const std::lock_guard lock(mutex_);
  return traffic_;
}

void Monitor::inherit(TrafficByService traffic) {
  const std::lock_guard lock(mutex_);
  traffic_ = std::move(traffic);
}

std::vector<Event> Monitor::events_since(Millis wall_time) {
  std::vector<Event> open;
  std::unique_lock lock(mutex_);
  for (const auto& [cookie, each] : watched_) {
    for (const Stall& stall : each.stalls.open()) open.push_back(each.event_of(stall));
  }
  lock.unlock();
  return events_.read(wall_time, open);
}

}  // namespace holdfast::daemon
