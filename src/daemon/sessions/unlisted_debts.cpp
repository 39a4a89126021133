#include "daemon/sessions/unlisted_debts.hpp"

#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

// A store may have gone for good, and nothing else would end the marks.
constexpr Millis kLongestAbsenceMs = Millis{24} * 3600 * 1000;

}  // namespace

void UnlistedDebts::add_debt(Store store, u64 session, bool has_ended) {
  owing_.insert(store);
  if (has_ended) ended_.emplace(session, store);
}

bool UnlistedDebts::finish(const Setup& setup, Records& records, Millis time) {
  for (const auto& [session, store] : last_ended_) {
    if (!ended_.contains(session) && !owners_.contains(store)) losses_.insert(store);
  }
  bool awaits_owner = false;
  for (const auto& [index, service] : setup.services) {
    records.change_debtors(service.name, [&, &each = service, at = index](Debtors& debtors) {
      review(at, each, debtors, time);
      for (const auto& [id, lost_at] : debtors) {
        awaits_owner |= lost_at != 0 && owners_.contains({at, id});
      }
    });
  }
  last_ended_ = std::exchange(ended_, {});
  owners_.clear();
  owing_.clear();
  losses_.clear();
  return awaits_owner;
}

void UnlistedDebts::review(u8 index, const ServiceConfig& service, Debtors& debtors, Millis time) {
  for (const auto& [store, has_caught_up] : owners_) {
    if (store.first != index) continue;
    Millis& lost_at = debtors[store.second];
    if (has_caught_up) lost_at = 0;
  }
  // Its owner may have come and gone between two sweeps.
  for (const Store& store : owing_) {
    if (store.first == index && store.second != 0) debtors.try_emplace(store.second);
  }
  for (const Store& store : losses_) {
    // An entry without a store dates from a reboot, after which its store is on record anyway.
    if (store.first != index || store.second == 0) continue;
    if (std::exchange(debtors[store.second], time) != 0) continue;
    log("service {}: the table no longer lists what store {:016x} has yet to handle, so new "
        "connections are marked until that store is back",
        service.name, store.second);
  }
  std::erase_if(debtors, [&](const auto& each) {
    const Store store{index, each.first};
    const bool is_there = owners_.contains(store) || (each.second == 0 && owing_.contains(store));
    Millis& seen_at = seen_at_.try_emplace(store, time).first->second;
    if (is_there) seen_at = time;
    const Millis patience =
        each.second != 0 ? kLongestAbsenceMs : Millis{service.hold_seconds} * 1000;
    if (time - std::max(seen_at, each.second) <= patience) return false;
    if (each.second != 0) {
      log("service {}: store {:016x} has stayed away for a day, and no longer has connections "
          "marked",
          service.name, store.second);
    }
    seen_at_.erase(store);
    return true;
  });
}

}  // namespace holdfast::daemon
