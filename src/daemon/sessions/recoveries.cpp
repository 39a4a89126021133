#include "daemon/sessions/recoveries.hpp"

#include <algorithm>

#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

constexpr Millis kResetLogMs = 10'000;

}  // namespace

void Recoveries::begin(u8 service, Millis at) {
  const std::lock_guard lock(mutex_);
  Record& record = records_.at(service);
  record.last_loss_at = now();
  if (record.began_at == 0) record.began_at = at;
}

void Recoveries::start_afresh(u8 service, const std::string& name) {
  const std::lock_guard lock(mutex_);
  records_.at(service) = {.logged = history_.counts(name)};
}

ByService Recoveries::since() const {
  const std::lock_guard lock(mutex_);
  ByService times{};
  std::ranges::transform(records_, times.begin(), &Record::began_at);
  return times;
}

void Recoveries::finish(Record& record, const std::string& service, const Tally& tally) {
  const Millis began_at = std::exchange(record.began_at, 0);
  if (!std::exchange(record.held_any, false) && tally.resumed == 0) return;
  const ResetCounts counts = history_.counts(service);
  Recovery recovery{0, tally.resumed, counts - std::exchange(record.logged, counts)};
  const bool ended_by_deadline = tally.resumed == 0 || recovery.resets.contains("hold_expired");
  recovery.duration = (ended_by_deadline ? now() : tally.last_resumed_at) - began_at;
  log("service {}: recovery over after {:.3f} s: {} sessions resumed, {} reset{}", service,
      seconds(recovery.duration), recovery.resumed, total(recovery.resets),
      recovery.resets.empty() ? "" : fmt::format(" ({})", describe(recovery.resets)));
  record.last = std::move(recovery);
  ++record.completed;
}

void Recoveries::log_other_resets(Record& record, const std::string& service) {
  if (now() - record.logged_at < kResetLogMs) return;
  const ResetCounts counts = history_.counts(service);
  const ResetCounts fresh = counts - std::exchange(record.logged, counts);
  if (fresh.empty()) return;
  record.logged_at = now();
  log("service {}: {} sessions reset ({}); see `holdfast resets`", service, total(fresh),
      describe(fresh));
}

void Recoveries::update(const Setup& setup, const Census& census, const ByService& since) {
  const std::lock_guard lock(mutex_);
  for (const auto& [index, service] : setup.services) {
    Record& record = records_.at(index);
    const Tally& tally = census.services.at(index);
    if (tally.count(State::held) > 0) {
      if (record.began_at == 0) record.began_at = census.began_at;
      record.began_at = std::min(record.began_at, tally.first_held_at);
      record.held_any = true;
    } else if (record.began_at == 0) {
      log_other_resets(record, service.name);
    } else if (since.at(index) != 0 && record.last_loss_at < census.began_at) {
      finish(record, service.name, tally);
    }
  }
}

bool Recoveries::is_any_under_way(const Setup& setup) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(
      setup.services, [&](const auto& each) { return records_.at(each.first).began_at != 0; });
}

Recoveries::Record Recoveries::record_of(u8 service) const {
  const std::lock_guard lock(mutex_);
  return records_.at(service);
}

}  // namespace holdfast::daemon
