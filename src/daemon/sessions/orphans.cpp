#include "daemon/sessions/orphans.hpp"

#include <algorithm>
#include <unordered_set>

#include "control/convert.hpp"
#include "protocol/waiting.hpp"

namespace holdfast::daemon {
namespace {

constexpr std::size_t kShortestRun = 16;

struct Taker {
  Owners::Summary owner;
  std::vector<control::Ref> refs;
  std::size_t room = SIZE_MAX;  // For connections that any worker may have.
};

bool may_take(const Taker& taker, const Orphan& orphan, bool outbound) {
  const OwnerRecord& owner = taker.owner.record;
  if (orphan.store_id == 0) {
    const auto accepts = [&](const ListenerId& each) {
      return control::accepts(each.address, control::local_of(orphan.ref.flow));
    };
    return outbound ? owner.recovered
                    : taker.room > 0 && std::ranges::any_of(taker.owner.listeners, accepts);
  }
  return owner.recovered && owner.store_id == orphan.store_id && owner.cookie != orphan.last_owner;
}

Taker* choose(std::vector<Taker>& takers, const Orphan& orphan, bool outbound, std::size_t& turn) {
  for (std::size_t tried = 0; tried < takers.size(); ++tried) {
    Taker& taker = takers[turn++ % takers.size()];
    if (may_take(taker, orphan, outbound)) return &taker;
  }
  return nullptr;
}

struct Offer {
  Orphan orphan;
  Millis opened_at;
  u64 place;
  bool is_out_of_reach;
};

// Each address's in the order of their opening.
std::map<Address, std::vector<Offer>> by_address(const std::vector<Orphan>& orphans,
                                                 const Tables& tables, const Owners& owners) {
  std::map<Address, std::vector<Offer>> offers;
  std::unordered_set<u64> seen;  // A notice and a sweep may both have found one.
  for (const Orphan& orphan : orphans) {
    if (!seen.insert(orphan.ref.id).second) continue;
    // Most have been resumed from their tickets by now.
    const auto s = tables.find(orphan.ref.flow, orphan.ref.id);
    if (!s || !protocol::is_on_offer(*s)) continue;
    offers[{control::peer_of(orphan.ref.flow).ip}].push_back(
        {orphan, s->wait.opened_at, protocol::place_in_tie(s->wait, s->line),
         owners.is_out_of_reach(*s)});
  }
  for (auto& [address, its] : offers) {
    std::ranges::sort(its, {},
                      [](const Offer& each) { return std::pair(each.opened_at, each.place); });
  }
  return offers;
}

std::size_t count_of(u8 service, const std::map<Address, std::vector<Offer>>& addresses) {
  std::size_t count = 0;
  for (const auto& [address, offers] : addresses) {
    count +=
        std::ranges::count(offers, service, [](const Offer& each) { return each.orphan.service; });
  }
  return count;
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

bool Orphans::offer(Musters& musters) {
  if (fresh_.empty()) return false;
  const auto setup = datapath_.setup();
  std::map<u8, std::vector<Taker>> takers;
  for (const Owners::Summary& owner : owners_.list_listening()) {
    if (owner.record.standing != Standing::active || !owner.client) continue;
    takers[setup->index_of(owner.record.service)].push_back({owner});
  }
  const auto taker_for = [&](const Orphan& orphan, std::size_t& turn) {
    const auto service = setup->services.find(orphan.service);
    const bool outbound = service != setup->services.end() &&
                          !service->second.listens_on(control::local_of(orphan.ref.flow));
    return choose(takers[orphan.service], orphan, outbound, turn);
  };
  std::erase_if(fresh_, [&](const Orphan& orphan) {
    std::size_t turn = 0;
    if (taker_for(orphan, turn) != nullptr) return false;
    waiting_[orphan.ref.id] = orphan;
    return true;
  });
  std::erase_if(fresh_, [&](const Orphan& orphan) {
    return musters.at(orphan.service).has_dealt(orphan.ref.id);
  });
  const auto addresses = by_address(std::exchange(fresh_, {}), *setup->tables, owners_);
  for (auto& [service, its] : takers) {
    const std::size_t undealt = count_of(service, addresses);
    for (Taker& taker : its)
      taker.room = musters.at(service).room_of(taker.owner.record.cookie, undealt);
  }
  bool has_offered = false;
  // A connection waits for a sync if the one before it is another worker's. So an address's are
  // shared out in runs.
  for (const auto& [address, offers] : addresses) {
    std::size_t in_run = 0;
    for (const Offer& offer : offers) {
      const control::Ref& ref = offer.orphan.ref;
      if (offer.is_out_of_reach) {
        protocol::Call reset{.flow = ref.flow, .reason = Reason::no_record, .id = ref.id};
        datapath_.call(protocol::Op::reset, {&reset, 1});
        continue;
      }
      std::size_t next_turn = turn_;
      Taker* const taker = taker_for(offer.orphan, next_turn);
      if (taker == nullptr) {
        waiting_[ref.id] = offer.orphan;
        continue;
      }
      taker->refs.push_back(ref);
      if (offer.orphan.store_id == 0 && taker->room > 0) {
        musters.at(offer.orphan.service).deal(ref.id, taker->owner.record.cookie);
        --taker->room;
      }
      has_offered = true;
      ++in_run;
      const bool is_full =
          in_run >= kShortestRun && in_run * takers[offer.orphan.service].size() >= offers.size();
      if (!is_full && &offer != &offers.back()) continue;
      in_run = 0;
      turn_ = next_turn;
    }
  }
  for (const auto& [service, each] : takers) {
    for (const Taker& taker : each)
      send_refs(*taker.owner.client, control::Kind::orphans, taker.refs);
  }
  return has_offered;
}

}  // namespace holdfast::daemon
