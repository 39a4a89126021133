#include "daemon/datapath/census.hpp"

#include <algorithm>
#include <cstring>

#include "control/convert.hpp"
#include "daemon/health/drains.hpp"
#include "daemon/sys/sockets.hpp"
#include "protocol/listen_queue.hpp"
#include "protocol/phase.hpp"

namespace holdfast::daemon {
namespace {

using protocol::raise;
using protocol::Session;

void add(Tally& tally, const Session& session, State state, Millis since, Millis time) {
  ++tally.by_state.at(static_cast<u8>(state));
  const bool is_served = state == State::live || (state == State::held && session.store_id != 0);
  if (is_served && !session.facts.agreed.outbound) ++tally.awaited;
  if (state == State::held && !is_served && !session.facts.agreed.outbound) ++tally.queued;
  if (state == State::unprotected && !session.facts.agreed.outbound) ++tally.unprotected_inbound;
  if (state != State::live && state != State::held) return;
  const u64 waiting = uncommitted_bytes(session);
  tally.uncommitted_bytes += waiting;
  if (protocol::is_refilled(session)) ++tally.provisional;
  if (protocol::is_held(session)) {
    tally.first_held_at = std::min(tally.first_held_at, session.changed_at);
    tally.first_deadline = std::min(tally.first_deadline, session.deadline);
  }
  if (state != State::live) return;
  if (waiting > 0) raise(tally.commit_lag, time - session.in.waiting_since);
  // Spliced, or taken back by its live owner after a refill.
  const bool returned = protocol::was_resumed(session) || session.tables_lost != 0;
  if (since != 0 && session.changed_at >= since && returned) {
    ++tally.resumed;
    raise(tally.last_resumed_at, session.changed_at);
  }
}

bool is_listening(const ServiceConfig& service, const std::vector<SocketInfo>& listeners,
                  u32 mark) {
  return std::ranges::any_of(listeners, [&](const SocketInfo& each) {
    return (each.mark & mark) != 0 && service.has_port(each.flow.local_port);
  });
}

// Whether it may get connections to an address where the service's application listens.
bool is_in_its_place(const Tables& tables, u8 service, const Address& bound) {
  bool found = false;
  tables["hf_listeners"].for_each<filter::Endpoint, u8>([&](const auto& each, u8 /*present*/) {
    const Address own = control::address_of(each.ip, each.port);
    found |= each.use == service && (control::accepts(bound, own) || control::accepts(own, bound));
  });
  return found;
}

bool has_fallback(const Setup& setup, u8 index, const std::vector<SocketInfo>& listeners) {
  const ServiceConfig& service = setup.services.at(index);
  const u32 mark = setup.settings.mark;
  bool found = false;
  for (const SocketInfo& each : listeners) {
    if ((each.mark & mark) != 0 || !service.has_port(each.flow.local_port)) continue;
    if (each.uid == 0 || each.uid == service.uid) {
      found = true;
    } else if (is_in_its_place(*setup.tables, index, control::local_of(each.flow))) {
      return false;
    }
  }
  return found;
}

// The services with a new owner that has yet to listen. It may end all their sessions first.
ServiceSet find_starting(const Setup& setup) {
  ServiceSet starting;
  if (!setup.tables->has("hf_starting")) return starting;
  for (const auto& [index, service] : setup.services) {
    starting[index] = (*setup.tables)["hf_starting"].find<Millis>(u32{index}) > now();
  }
  return starting;
}

}  // namespace

State state_of(const Session& session, bool owner_alive) {
  if (session.phase == Phase::ended) return State::ended;
  if (session.phase == Phase::unprotected) return State::unprotected;
  const bool is_served = session.phase == Phase::live && (owner_alive || session.owner == 0);
  return is_served ? State::live : State::held;
}

bool is_orphan(const Session& session, bool owner_alive) {
  return protocol::is_on_offer(session) ||
         (protocol::has_lost_owner(session, owner_alive) && protocol::is_blank(session));
}

u64 uncommitted_bytes(const Session& session) {
  return std::max<protocol::Offset>(
      0, std::min(session.in.received, session.in.fin) - session.in.committed);
}

void visit_sessions(const Tables& tables, const SessionVisitor& visit) {
  // Each owner is looked up after its first session was read, so a newcomer is never taken for
  // dead.
  std::unordered_map<u64, bool> alive;
  tables.for_each_session([&](const filter::Entry& entry) {
    const auto [owner, is_new] = alive.try_emplace(entry.session.owner);
    if (is_new) owner->second = tables.is_active_owner(owner->first);
    visit(entry, owner->second);
  });
}

void visit_outbound_sessions(const Tables& tables, const SessionVisitor& visit) {
  if (!tables.has("hf_outbound")) {  // An earlier release's filter is still in use.
    return visit_sessions(tables, [&](const filter::Entry& entry, bool owner_alive) {
      if (entry.session.facts.agreed.outbound) visit(entry, owner_alive);
    });
  }
  tables["hf_outbound"].for_each<u64, Flow>([&](u64 id, const Flow& flow) {
    if (const auto session = tables.find(flow, id)) {
      visit({.flow = flow, .session = *session}, tables.is_active_owner(session->owner));
    }
  });
}

Census take_census(const Tables& tables, const ByService& since, const SessionVisitor& visit) {
  Census census{.began_at = now()};
  visit_sessions(tables, [&](const filter::Entry& entry, bool owner_alive) {
    const Session& session = entry.session;
    ++census.entries;
    add(census.services.at(session.service), session, state_of(session, owner_alive),
        since.at(session.service), census.began_at);
    if (visit) visit(entry, owner_alive);
  });
  return census;
}

ServiceSet drained_services(const Setup& setup) {
  const Drains drains = read_drains(setup.config);
  ServiceSet drained;
  for (const auto& [index, service] : setup.services)
    drained[index] = drains.contains(service.name);
  return drained;
}

void write_first_prospects(const Setup& setup) {
  const ServiceSet drained = drained_services(setup);
  for (const auto& [index, service] : setup.services) {
    (*setup.tables)["hf_prospects"].put(u32{index}, filter::Prospect{.draining = drained[index]});
  }
}

void write_prospects(const Setup& setup, const Census& census, const ServiceSet& listened,
                     const std::vector<std::string>& sysctls_off) {
  const bool no_timestamps = std::ranges::count(sysctls_off, "net.ipv4.tcp_timestamps") != 0;
  const ServiceSet starting = find_starting(setup);  // First, since a listener ends that.
  const std::vector<SocketInfo> listeners = Sockets().listeners();
  const ServiceSet drained = drained_services(setup);
  const u64 capacity = setup.config.sizes.sessions;
  for (const auto& [index, service] : setup.services) {
    const Map& prospects = (*setup.tables)["hf_prospects"];
    const auto last = prospects.find<filter::Prospect>(u32{index}).value_or(filter::Prospect{});
    // While connections can open, only the filter knows that none has. So that is left as it is.
    const bool may_open = listened.test(index) || starting.test(index) ||
                          is_listening(service, listeners, setup.settings.mark);
    const bool awaited = census.services.at(index).awaited != 0;
    filter::Prospect next{.vacant = !awaited && (last.vacant || !may_open),
                          .few_options = !sysctls_off.empty(),
                          .swept = true,
                          .has_fallback = has_fallback(setup, index, listeners),
                          .no_timestamps = no_timestamps,
                          .draining = drained[index],
                          .awaited = awaited};
    const Tally& tally = census.services.at(index);
    const protocol::QueueLimits limits = protocol::limits_for(
        tally.awaited, tally.queued, capacity - std::min(capacity, census.entries));
    next.queue_full_at = limits.queue_full_at;
    next.table_full_at = limits.table_full_at;
    if (std::memcmp(&next, &last, sizeof next) != 0) prospects.put(u32{index}, next);
  }
}

}  // namespace holdfast::daemon
