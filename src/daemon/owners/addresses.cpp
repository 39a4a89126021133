#include "daemon/owners/addresses.hpp"

#include "control/convert.hpp"

namespace holdfast::daemon {
namespace {

using protocol::kNever;

constexpr Millis kGraceMs = 5000;

filter::Endpoint key_of(u8 service, const Address& address) {
  return {control::ip_of(address), address.port, service};
}

}  // namespace

ListenAddresses::ListenAddresses(Datapath& datapath) : datapath_(datapath) {
  (*datapath_.setup()->tables)["hf_listeners"].for_each<filter::Endpoint, u8>(
      [&](const filter::Endpoint& each, u8 /*present*/) {
        known_.at(each.use)[control::address_of(each.ip, each.port)] = kNever;
      });
}

void ListenAddresses::keep(u8 service, const Address& address, Millis time) {
  auto& known = known_.at(service);
  if (!known.contains(address)) {
    if (known.size() == filter::kMaxListenersOfService) return;
    (*datapath_.setup()->tables)["hf_listeners"].put(key_of(service, address), u8{1});
  }
  known[address] = time;
}

void ListenAddresses::add(u8 service, const Address& address) {
  const std::lock_guard lock(mutex_);
  keep(service, address, kNever);
}

Millis ListenAddresses::update(const std::map<u8, Found>& found, Millis found_at) {
  const std::lock_guard lock(mutex_);
  Millis next_due = kNever;
  bool is_outage = false;
  for (u8 service = 1; service < filter::kMaxServices; ++service) {
    const auto its = found.find(service);
    const bool exists = its != found.end();
    auto& known = known_.at(service);
    // These are all that a daemon knows if the filter was lost, or was an earlier release's.
    for (const Address& local : exists ? its->second.held : std::set<Address>()) {
      const auto takes = [&](const auto& each) { return control::accepts(each.first, local); };
      if (std::ranges::none_of(known, takes)) keep(service, local, kNever);
    }
    for (auto each = known.begin(); each != known.end();) {
      auto& [address, forget_at] = *each;
      const bool is_open = exists && its->second.listening.contains(address);
      const bool is_drained = exists && its->second.is_drained;
      const bool is_needed = is_open || is_drained || (exists && its->second.is_waiting);
      forget_at = is_needed ? kNever : std::min(forget_at, now() + kGraceMs);
      if (forget_at <= found_at && !is_needed) {
        (*datapath_.setup()->tables)["hf_listeners"].erase(key_of(service, address));
        each = known.erase(each);
        continue;
      }
      is_outage |= !is_open && !is_drained;
      next_due = std::min(next_due, forget_at);
      ++each;
    }
  }
  outage_ended_at_ = is_outage ? kNever : std::min(outage_ended_at_.load(), now());
  return next_due;
}

}  // namespace holdfast::daemon
