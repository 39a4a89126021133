#include "daemon/sessions/collector.hpp"

#include <condition_variable>
#include <unordered_map>

#include "daemon/sys/log.hpp"
#include "protocol/debt.hpp"

namespace holdfast::daemon {
namespace {

constexpr std::chrono::milliseconds kLookGap{250};
constexpr Millis kIdleGapMs = 60'000;  // While no session opens, no room is needed.
// The rest after a collection, as a multiple of the time that it took.
constexpr Millis kUsualRest = 100;
constexpr Millis kCrowdedRest = 2;

struct Place {
  const ServiceConfig* service;
  u64 slot;
  bool may_vouch;
};

}  // namespace

Collector::Collector(Datapath& datapath)
    : datapath_(datapath),
      collected_at_(now()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Collector::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "hf-collector");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  while (!pause.wait_for(lock, stop, kLookGap, [&] { return stop.stop_requested(); })) {
    try {
      step();
    } catch (const std::exception& error) {
      log("freeing version records: {}", error.what());
      rests_until_ = now() + kIdleGapMs;
    }
  }
}

void Collector::step() {
  const Millis began_at = now();
  if (began_at < rests_until_) return;
  const auto setup = datapath_.setup();
  const u64 opened = setup->tables->counters().at(static_cast<u32>(filter::Counter::opened));
  if (std::exchange(opened_, opened) == opened && began_at - collected_at_ < kIdleGapMs) return;
  const bool crowded = collect(*setup);
  collected_at_ = now();
  rests_until_ = collected_at_ + (collected_at_ - began_at) * (crowded ? kCrowdedRest : kUsualRest);
}

// The records are read first. A session has its entry before it has a record, so one that the table
// lacks afterwards has gone.
bool Collector::collect(const Setup& setup) {
  const Tables& tables = *setup.tables;
  const filter::Settings settings = tables.settings();
  if (settings.refilling != 0) return true;
  std::unordered_multimap<u64, Place> unmatched;  // By id.
  bool crowded = false;
  for (const auto& each : setup.services) {
    const ServiceConfig& service = each.second;
    const auto file = datapath_.records().of(service.name);
    if (!file) continue;
    // An owner may have made a record just too late for the refill, and has yet to adopt.
    const bool may_return = now() - settings.born_at < Millis{service.hold_seconds} * 1000;
    u64 taken = 0;
    file->for_each([&](u64 slot, u64 id, const std::optional<control::Record>& record) {
      ++taken;
      if (may_return && record && record->state.ended == Reason::none &&
          first_table(record->origin.facts) != settings.table_id) {
        return;
      }
      const bool may_vouch = record && record->state.ended != Reason::none &&
                             record->state.versioned && record->progress.input > 0;
      unmatched.emplace(id, Place{&service, slot, may_vouch});
    });
    crowded |= taken > file->slots() / 2;
  }
  if (unmatched.empty()) return crowded;
  tables.for_each_session([&](const filter::Entry& entry) {
    unmatched.erase(entry.session.facts.id);
    // Only its record would tell a new table that the flow's connection has to wait for it.
    const protocol::Forerunner& earlier = entry.session.forerunner;
    if (protocol::outlasts_hold(earlier.wait) ||
        (earlier.wait.owed_since > 0 && now() < earlier.until)) {
      unmatched.erase(earlier.id);
    }
  });
  // Tables that have been replaced lack the sessions that began since.
  if (filter::generation_in(tables.turn().read()) != tables.generation()) return true;
  const auto kept = std::exchange(kept_until_, {});
  for (const auto& each : unmatched) {
    const auto known = kept.find(each.first);
    const Millis hold = Millis{each.second.service->hold_seconds} * 1000;
    const Millis until = known != kept.end() ? known->second : now() + hold;
    // An owner that finds no free slot takes one of these by itself.
    if (each.second.may_vouch && now() < until) {
      kept_until_.emplace(each.first, until);
      continue;
    }
    datapath_.records().change(each.second.service->name, [&](const RecordFile& file) {
      file.free_slot(each.second.slot, each.first);
    });
  }
  return crowded && unmatched.size() > kept_until_.size();
}

}  // namespace holdfast::daemon
