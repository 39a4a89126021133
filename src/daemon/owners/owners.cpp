// The list of owners, and what follows when one gains or loses its store.
#include "daemon/owners/owners.hpp"

#include <algorithm>

#include "control/convert.hpp"
#include "daemon/sys/log.hpp"
#include "daemon/sys/sockets.hpp"

namespace holdfast::daemon {
namespace {

using control::Kind;

constexpr std::size_t kMaxDiallers = 1024;
constexpr Millis kSocketCheckMs = 1000;

HoldRule::Store store_of(const OwnerRecord& owner) { return {owner.store_id, owner.service}; }

void expect_listener(const Setup& setup, u8 service, bool expected) {
  const auto found = setup.services.find(service);
  if (found == setup.services.end() || !setup.tables->has("hf_starting")) return;
  const Millis until = now() + Millis{found->second.hold_seconds} * 1000;
  (*setup.tables)["hf_starting"].put(u32{service}, expected ? until : Millis{0});
}

}  // namespace

Owners::Owners(Datapath& datapath, Monitor& monitor, Listeners listeners)
    : datapath_(datapath),
      monitor_(monitor),
      listeners_(std::move(listeners)),
      files_(datapath.setup()->config.beside_socket("owners")) {
  adopt();
  across([] {});
  forget_if([](const Owner& owner) { return owner.process.is_doomed(); });
  forget_closed();
}

void Owners::adopt() {
  for (const OwnerRecord& record : files_.load()) {
    add({record, Process(record.pid, record.started), nullptr});
    if (record.standing == Standing::fenced) fenced_with_other_file_.insert(record.cookie);
    if (record.standing == Standing::active && record.keeps_held) {
      hold_rule_.begin_recovery(store_of(record));
    }
  }
  const auto setup = datapath_.setup();
  const Map& callers = (*setup->tables)["hf_callers"];
  const auto udp_cookies = Sockets().udp_cookies();
  std::vector<u64> stale;
  callers.for_each<u64, filter::Caller>([&](u64 cookie, const filter::Caller& caller) {
    const Owner* known = find(cookie);
    const auto service = setup->services.find(caller.service);
    if (caller.role == filter::Role::daemon) {
      if (!udp_cookies.contains(cookie)) stale.push_back(cookie);
    } else if (!known && caller.role == filter::Role::owner && service != setup->services.end()) {
      // Its file is lost. It counts as alive for as long as its call socket is open.
      add({{cookie, caller.store_id, service->second.name, service->second.uid, 0, 0,
            Standing::active}});
    } else if (!known || known->standing != Standing::active) {
      stale.push_back(cookie);
    }
  });
  for (const u64 cookie : stale) callers.erase(cookie);
}

Owners::Owner& Owners::add(Owner owner) {
  Owner& added = owners_.emplace_back(std::move(owner));
  by_cookie_[added.cookie] = &added;
  by_store_id_.emplace(added.store_id, &added);
  return added;
}

Owners::Owner* Owners::find(u64 cookie) {
  const auto found = by_cookie_.find(cookie);
  return found == by_cookie_.end() ? nullptr : found->second;
}

Owners::Owner* Owners::find(const Client& client) {
  Owner* owner = find(client.owner);
  return owner && owner->client.get() == &client ? owner : nullptr;
}

std::vector<Owners::Owner*> Owners::owners_of(const OwnerRecord& store) {
  std::vector<Owner*> found;
  for (auto [each, end] = by_store_id_.equal_range(store.store_id); each != end; ++each) {
    if (same_store(*each->second, store)) found.push_back(each->second);
  }
  return found;
}

Owners::Owner* Owners::holder_of(const OwnerRecord& store) {
  const std::vector<Owner*> all = owners_of(store);
  const auto found = std::ranges::find(all, Standing::active, &Owner::standing);
  return found == all.end() ? nullptr : *found;
}

Owners::Owner& Owners::owner_of(const Client& client) {
  Owner* owner = find(client);
  if (!owner) throw Refusal(Errc::no_daemon, "this connection has ended: rejoin");
  if (owner->standing == Standing::fenced) {
    throw Refusal(Errc::fenced, "this owner no longer has the store");
  }
  return *owner;
}

void Owners::publish(const Owner& owner) {
  const auto setup = datapath_.setup();
  const auto role =
      owner.standing == Standing::active ? filter::Role::owner : filter::Role::standby;
  if (owner.standing == Standing::active) files_.save(owner);
  (*setup->tables)["hf_callers"].put(
      owner.cookie, filter::Caller{owner.store_id, setup->index_of(owner.service), role});
}

void Owners::note(const Owner& owner, EventKind kind) {
  if (owner.hello.is_observer == 0) monitor_.note(owner, kind);
}

void Owners::retire(Owner& owner, Standing standing, EventKind why) {
  const auto setup = datapath_.setup();
  const bool was_active = std::exchange(owner.standing, standing) == Standing::active;
  // The file first: if the daemon dies in between, the next one finishes the job.
  files_.save(owner);
  (*setup->tables)["hf_callers"].erase(owner.cookie);
  if (!was_active) return;
  note(owner, why);
  hold_rule_.lose_owner(store_of(owner), now());
  listeners_.owner_lost(setup->index_of(owner.service));
}

void Owners::abandon_listeners(Owner& owner) {
  std::ranges::copy(std::exchange(owner.listeners, {}), std::back_inserter(abandoned_listeners_));
}

void Owners::fence(Owner& owner) {
  abandon_listeners(owner);
  const bool had_store = owner.standing != Standing::standby;
  retire(owner, Standing::fenced, EventKind::owner_replaced);
  if (had_store) datapath_.records().rescue(owner.service, owner.store_id);
  const auto records = datapath_.records().of(owner.service);
  if (!records || records->id() != owner.first_records_id)
    fenced_with_other_file_.insert(owner.cookie);
  if (owner.client) notify(*owner.client, Kind::fenced);
  end_dials(owner);
}

// A frozen process would keep a connection that it has yet to claim, and an upstream may serve only
// one. Without its socket, the session is held and offered to the successor.
void Owners::end_dials(const Owner& owner) {
  const auto setup = datapath_.setup();
  const auto service = setup->services.find(setup->index_of(owner.service));
  if (service == setup->services.end() || owner.diallers.empty()) return;
  std::set<u16> ports;
  for (const Address& upstream : service->second.upstreams) ports.insert(upstream.port);
  Sockets sockets;
  for (const u16 port : ports) {
    for (const SocketInfo& each : sockets.connections_to(port)) {
      const auto entry = (*setup->tables)["hf_sessions"].find<filter::Entry>(each.flow);
      const bool is_unclaimed =
          !entry || (entry->session.phase == Phase::live && entry->session.owner == 0);
      if (is_unclaimed && std::ranges::count(owner.diallers, each.cookie) > 0) {
        sockets.destroy(each.flow, each.ifindex, each.cookie);
      }
    }
  }
}

void Owners::activate(Owner& owner) {
  for (Owner* const each : owners_of(owner)) {
    Owner& other = *each;
    if (&other == &owner) continue;
    if (other.standing == Standing::active) {
      log("service {}: process {} takes store {:016x} from process {}", owner.service, owner.pid,
          owner.store_id, other.pid);
    }
    if (other.standing == Standing::active || other.standing == Standing::away) fence(other);
  }
  if (std::exchange(owner.standing, Standing::active) != Standing::active) {
    note(owner, EventKind::owner_started);
    const auto setup = datapath_.setup();
    expect_listener(*setup, setup->index_of(owner.service), true);
  }
  publish(owner);
}

void Owners::promote_standby(const OwnerRecord& store) {
  if (holder_of(store)) return;
  for (Owner* const next : owners_of(store)) {
    if (next->standing != Standing::standby || !next->client ||
        next->hello.if_taken == control::kPassive || next->process.is_doomed()) {
      continue;
    }
    activate(*next);
    notify(*next->client, Kind::activated);
    return;
  }
}

void Owners::forget_if(const std::function<bool(const Owner&)>& is_gone) {
  std::list<Owner> gone;
  for (auto each = owners_.begin(); each != owners_.end();) {
    const auto owner = each++;
    if (!is_gone(*owner)) continue;
    by_cookie_.erase(owner->cookie);
    auto entry = by_store_id_.lower_bound(owner->store_id);
    while (entry->second != &*owner) ++entry;
    by_store_id_.erase(entry);
    gone.splice(gone.end(), owners_, owner);
  }
  const auto setup = datapath_.setup();
  for (Owner& owner : gone) {
    (*setup->tables)["hf_callers"].erase(owner.cookie);
    files_.erase(owner.cookie);
    hang_up(owner.client);
    if (owner.standing != Standing::active) continue;
    datapath_.records().rescue(owner.service, owner.store_id);
    abandon_listeners(owner);
    note(owner, EventKind::owner_died);
    hold_rule_.lose_owner(store_of(owner), now());
    listeners_.owner_lost(setup->index_of(owner.service));
    promote_standby(owner);
  }
}

// An owner is its call socket, so one that has closed it is gone, though its process lives on.
void Owners::forget_closed() {
  sockets_checked_at_ = now();
  if (std::ranges::none_of(owners_, [](const Owner& owner) { return !owner.client; })) return;
  const auto open = Sockets().udp_cookies();
  forget_if([&](const Owner& owner) { return !owner.client && !open.contains(owner.cookie); });
}

void Owners::reap() {
  const std::lock_guard lock(mutex_);
  forget_if([](const Owner& owner) { return !owner.client && owner.process.has_exited(); });
  if (now() - sockets_checked_at_ >= kSocketCheckMs) forget_closed();
}

std::vector<ListenerId> Owners::note_listeners(const Client& client,
                                               std::vector<ListenerId> listeners) {
  const std::lock_guard lock(mutex_);
  Owner& owner = owner_of(client);
  const auto setup = datapath_.setup();
  const u8 service = setup->index_of(owner.service);
  std::erase_if(listeners, [&](const ListenerId& each) {
    return !setup->services.at(service).has_port(each.address.port);
  });
  for (const ListenerId& each : listeners) addresses_.add(service, each.address);
  if (!listeners.empty()) expect_listener(*setup, service, false);
  owner.listeners = std::move(listeners);
  listeners_.taker_ready();
  return std::exchange(abandoned_listeners_, {});
}

void Owners::note_dialler(const Client& client, u64 cookie) {
  const std::lock_guard lock(mutex_);
  std::list<u64>& diallers = owner_of(client).diallers;
  if (diallers.size() == kMaxDiallers) diallers.pop_front();
  diallers.push_back(cookie);
}

void Owners::note_recovered(const Client& client) {
  const std::lock_guard lock(mutex_);
  Owner& owner = owner_of(client);
  if (owner.standing != Standing::active) throw Refusal(Errc::standing_by, "not the active owner");
  (*datapath_.setup()->tables)["hf_heirs"].put(owner.store_id, owner.cookie);
  if (!std::exchange(owner.recovered, true)) files_.save(owner);
  listeners_.taker_ready();
}

void Owners::keep_held(const Client& client, bool keeps) {
  const std::lock_guard lock(mutex_);
  Owner& owner = owner_of(client);
  if (owner.standing != Standing::active) throw Refusal(Errc::standing_by, "not the active owner");
  if (keeps) {
    hold_rule_.begin_recovery(store_of(owner));
  } else {
    hold_rule_.finish_recovery(store_of(owner));
  }
  if (std::exchange(owner.keeps_held, keeps) != keeps) files_.save(owner);
}

HoldRule Owners::hold_rule() const {
  const std::lock_guard lock(mutex_);
  return hold_rule_;
}

OwnerRecord Owners::record_of(const Client& client) {
  const std::lock_guard lock(mutex_);
  return static_cast<const OwnerRecord&>(owner_of(client));
}

bool Owners::is_out_of_reach(const protocol::Session& session) const {
  const std::lock_guard lock(mutex_);
  if (!fenced_with_other_file_.contains(session.owner)) return false;
  const auto records = datapath_.records().of(datapath_.setup()->name_at(session.service));
  return !records || !records->find(session.facts.id);
}

std::vector<Owners::Summary> Owners::list() const {
  const std::lock_guard lock(mutex_);
  std::vector<Summary> summaries;
  for (const Owner& owner : owners_) summaries.push_back({owner, owner.client, owner.listeners});
  return summaries;
}

std::vector<Owners::Summary> Owners::list_listening() const {
  std::vector<Summary> summaries = list();
  std::unordered_set<u64> open;
  for (const SocketInfo& each : Sockets().listeners()) open.insert(each.cookie);
  for (Summary& each : summaries) {
    std::erase_if(each.listeners, [&](const ListenerId& listener) {
      return listener.cookie != 0 && !open.contains(listener.cookie);
    });
  }
  return summaries;
}

}  // namespace holdfast::daemon
