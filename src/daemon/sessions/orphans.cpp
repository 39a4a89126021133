#include "daemon/sessions/orphans.hpp"

#include "control/convert.hpp"

namespace holdfast::daemon {
namespace {

struct Taker {
  Owners::Summary owner;
  std::vector<control::Ref> refs;
};

bool may_take(const Owners::Summary& taker, const Orphan& orphan, bool outbound) {
  const OwnerRecord& owner = taker.record;
  if (orphan.store_id == 0) {
    const auto accepts = [&](const ListenerId& each) {
      return control::accepts(each.address, control::local_of(orphan.ref.flow));
    };
    return outbound ? owner.recovered : std::ranges::any_of(taker.listeners, accepts);
  }
  return owner.recovered && owner.store_id == orphan.store_id && owner.cookie != orphan.last_owner;
}

Taker* choose(std::vector<Taker>& takers, const Orphan& orphan, bool outbound, std::size_t& turn) {
  for (std::size_t tried = 0; tried < takers.size(); ++tried) {
    Taker& taker = takers[turn++ % takers.size()];
    if (may_take(taker.owner, orphan, outbound)) return &taker;
  }
  return nullptr;
}

}  // namespace

void Orphans::retry_waiting() {
  for (const auto& [id, orphan] : std::exchange(waiting_, {})) add(orphan);
}

void Orphans::add_socketless(u64 owner, const control::Ref& ref) {
  std::vector<control::Ref>& refs = socketless_[owner];
  if (refs.size() < control::kMaxRefs) refs.push_back(ref);
}

void Orphans::report_socketless() {
  if (socketless_.empty()) return;
  for (const Owners::Summary& owner : owners_.list()) {
    const auto refs = socketless_.find(owner.record.cookie);
    if (refs == socketless_.end() || !owner.client) continue;
    send_refs(*owner.client, control::Kind::held, refs->second);
  }
  socketless_.clear();
}

void Orphans::offer() {
  if (fresh_.empty()) return;
  const auto setup = datapath_.setup();
  std::map<u8, std::vector<Taker>> takers;
  for (const Owners::Summary& owner : owners_.list_listening()) {
    if (owner.record.standing != Standing::active || !owner.client) continue;
    takers[setup->index_of(owner.record.service)].push_back({owner});
  }
  for (const Orphan& orphan : std::exchange(fresh_, {})) {
    const control::Ref& ref = orphan.ref;
    const auto service = setup->services.find(orphan.service);
    const bool outbound = service != setup->services.end() &&
                          !service->second.listens_on(control::local_of(ref.flow));
    Taker* taker = choose(takers[orphan.service], orphan, outbound, turn_);
    if (!taker) {
      waiting_[ref.id] = orphan;
      continue;
    }
    // Most have been resumed from their tickets by now.
    const auto session = setup->tables->find(ref.flow, ref.id);
    if (!session || !protocol::is_on_offer(*session)) continue;
    if (owners_.is_out_of_reach(*session)) {
      protocol::Call reset{.flow = ref.flow, .reason = Reason::no_record, .id = ref.id};
      datapath_.call(protocol::Op::reset, {&reset, 1});
      continue;
    }
    taker->refs.push_back(ref);
  }
  for (const auto& [service, each] : takers) {
    for (const Taker& taker : each)
      send_refs(*taker.owner.client, control::Kind::orphans, taker.refs);
  }
}

}  // namespace holdfast::daemon
