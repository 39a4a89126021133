// Who may have a store: the requests that ask for one or give it up.
#include <algorithm>

#include "daemon/owners/owners.hpp"

namespace holdfast::daemon {
namespace {

constexpr std::size_t kMaxOwnersOfService = 512;

}  // namespace

void Owners::check_rejoin(const OwnerRecord& joiner, const Owner* known) {
  if (known && (!same_store(*known, joiner) || known->standing == Standing::fenced)) {
    throw Refusal(Errc::fenced, "another owner has had store {:016x} since", joiner.store_id);
  }
  if (known) return;
  // Those that have closed since the last check, as a start's observers do, take no room.
  if (owners_.size() >= kMaxOwnersOfService) forget_closed();
  const auto peers = std::ranges::count(owners_, joiner.service, &Owner::service);
  if (static_cast<std::size_t>(peers) >= kMaxOwnersOfService) {
    throw Refusal(Errc::table_full, "a service has at most {} owners", kMaxOwnersOfService);
  }
  if (owners_.size() >= filter::kMaxOwners) {
    throw Refusal(Errc::table_full, "a host has at most {} owners", filter::kMaxOwners);
  }
}

const Owners::Owner* Owners::live_rival(const OwnerRecord& joiner) {
  const auto rival = [&]() -> const Owner* {
    for (const Owner* each : owners_of(joiner)) {
      if (each->standing == Standing::active && each->cookie != joiner.cookie) return each;
    }
    return nullptr;
  };
  if (const Owner* away = rival(); away && !away->client) forget_closed();
  if (const Owner* dying = rival(); dying && dying->process.is_doomed()) {
    forget_if([&](const Owner& each) { return &each == dying; });
  }
  return rival();
}

Standing Owners::standing_for(const OwnerRecord& joiner, const control::Hello& hello) {
  if (hello.if_taken == control::kPassive) return Standing::standby;
  const Owner* rival = live_rival(joiner);
  if (!rival) return Standing::active;
  if (hello.rejoin_table_id != 0) {
    throw Refusal(Errc::fenced, "process {} has store {:016x} now", rival->pid, joiner.store_id);
  }
  if (hello.if_taken == control::kRefuseIfTaken) {
    throw Refusal(Errc::store_taken, "process {} has store {:016x}", rival->pid, joiner.store_id);
  }
  return hello.if_taken == control::kStandByIfTaken ? Standing::standby : Standing::active;
}

void Owners::join(const std::shared_ptr<Client>& client, const control::Hello& hello, u64 cookie) {
  const std::lock_guard lock(mutex_);
  if (stopping_) throw Refusal(Errc::no_daemon, "the daemon is stopping");
  const auto setup = datapath_.setup();
  const Owner* const known = find(cookie);
  const ServiceConfig& service = authorise(*setup, hello, client->uid, known ? known->service : "");
  if (hello.store_id == 0) throw Refusal(Errc::not_permitted, "a store id cannot be zero");
  datapath_.records().provide(setup->config, service);
  datapath_.records().hand_over(setup->config, service);
  const auto records = datapath_.records().of(service.name);
  const OwnerRecord joiner{cookie, hello.store_id, service.name};
  check_rejoin(joiner, known);
  const Standing standing = standing_for(joiner, hello);

  Owner* owner = find(cookie);
  if (owner && owner->standing == Standing::active)
    datapath_.records().leave_to_owner(service.name, hello.store_id);
  if (!owner) owner = &add({joiner});
  hang_up(owner->client);
  owner->client = client;
  client->owner = cookie;
  client->predates_debts = hello.wants_health_page == 0;  // Both came with the same release.
  owner->hello = hello;
  owner->records_id = records->id();
  if (hello.rejoin_table_id == 0) owner->first_records_id = records->id();
  owner->process = Process(client->process.pid(), client->process.started());
  owner->uid = client->uid;
  owner->pid = owner->process.pid();
  owner->started = owner->process.started();
  if (standing == Standing::active) {
    activate(*owner);
  } else {
    owner->standing = standing;
    publish(*owner);
  }
  const UniqueFd health = hello.wants_health_page != 0 ? monitor_.provide(*owner) : UniqueFd();
  send_welcome(*client, hello, *setup, service, *records, *pages_.provide(cookie), health,
               standing == Standing::active);
  if (!owner->listeners.empty() || owner->recovered) listeners_.taker_ready();
}

void Owners::disconnected(const Client& client) {
  const std::lock_guard lock(mutex_);
  Owner* owner = find(client);
  if (!owner) return;
  if (owner->standing == Standing::standby || owner->process.is_doomed()) {
    forget_if([&](const Owner& each) { return &each == owner; });
    return;
  }
  owner->client.reset();
  if (owner->standing != Standing::active) return;
  retire(*owner, Standing::away, EventKind::owner_left);
  promote_standby(*owner);
}

void Owners::hang_up_all() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  for (Owner& owner : owners_) hang_up(owner.client);
}

void Owners::take_over(const Client& client, control::Force force) {
  const std::lock_guard lock(mutex_);
  Owner& owner = owner_of(client);
  if (const Owner* rival = force == control::Force::if_free ? live_rival(owner) : nullptr) {
    throw Refusal(Errc::store_taken, "process {} has store {:016x}", rival->pid, owner.store_id);
  }
  activate(owner);
}

void Owners::require_free(const Client& client, u64 store_id) {
  const std::lock_guard lock(mutex_);
  const Owner& owner = owner_of(client);
  if (const Owner* rival = live_rival({owner.cookie, store_id, owner.service})) {
    throw Refusal(Errc::store_taken, "process {} has store {:016x}", rival->pid, store_id);
  }
}

void Owners::release(const Client& client) {
  const std::lock_guard lock(mutex_);
  Owner& owner = owner_of(client);
  retire(owner, Standing::fenced, EventKind::owner_left);
  promote_standby(owner);
}

}  // namespace holdfast::daemon
