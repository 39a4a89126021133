#include "daemon/sessions/lapsed_debts.hpp"

#include <algorithm>

#include "protocol/debt.hpp"

namespace holdfast::daemon {

using protocol::Term;

void LapsedDebts::begin(std::shared_ptr<const Setup> setup, Millis time) {
  setup_ = std::move(setup);
  time_ = time;
  served_ = list_served();
  was_away_since_ = std::exchange(away_since_, {});
  awaits_owners_ = false;
  forgiven_.clear();
  ended_.clear();
  lapsed_.clear();
  note_owners();
}

void LapsedDebts::note_owners() {
  for (const auto& [store, cookie] : served_) {
    const auto caller = (*setup_->tables)["hf_callers"].find<filter::Caller>(cookie);
    unlisted_.add_owner(store, cookie != 0 && caller && !caller->has_inherited_debts);
  }
}

LapsedDebts::Served LapsedDebts::list_served() const {
  Served found;
  for (const Owners::Summary& each : owners_.list()) {
    const OwnerRecord& owner = each.record;
    if (owner.standing != Standing::active) continue;
    const auto caller = (*setup_->tables)["hf_callers"].find<filter::Caller>(owner.cookie);
    const bool has_named =
        (caller && caller->has_named_debts) || (each.client && each.client->predates_debts);
    found[{setup_->index_of(owner.service), owner.store_id}] =
        owner.recovered && has_named ? owner.cookie : 0;
  }
  return found;
}

void LapsedDebts::add(const filter::Entry& entry) {
  const protocol::Session& s = entry.session;
  add({.flow = entry.flow, .id = s.facts.id}, {s.service, s.store_id}, s.wait,
      s.phase == Phase::ended ? s.deadline : protocol::kNever);
  // A table from before 0.6.0 names a forerunner's store only if it has presumed the debt.
  const protocol::Forerunner& earlier = s.forerunner;
  const u64 its_store = s.forerunner_store_id != 0 ? s.forerunner_store_id : earlier.wait.debtor;
  add({.flow = entry.flow, .id = earlier.id}, {s.service, its_store}, earlier.wait, earlier.until);
  if (protocol::is_refilled(s)) check_record(entry);
}

// `until` is the end of the hold time that follows the session.
void LapsedDebts::add(protocol::Call call, Store store, const protocol::Wait& wait, Millis until) {
  if (wait.owed_since == 0) return;
  call.input = static_cast<protocol::Offset>(wait.debtor);
  // The entry of a session from before a reboot names no store.
  const auto owner = store.second != 0
                         ? served_.find(store)
                         : std::ranges::find(served_, wait.debtor, &Served::value_type::second);
  const u64 named_by = owner != served_.end() ? owner->second : 0;
  if (named_by != 0) {
    const bool is_left = wait.term == Term::stored && time_ >= until;
    if (named_by != wait.debtor || is_left) forgiven_.push_back(call);
    return;
  }
  awaits_owners_ |= wait.term == Term::served || time_ < until;
  if (wait.owed_since > 0) {
    unlisted_.add_debt(store, call.id, until != protocol::kNever);
    if (wait.term != Term::served && time_ >= until) lapsed_.emplace_back(store, call);
  }
  const auto service = setup_->services.find(store.first);
  if (owner != served_.end() || wait.term != Term::served) return;
  const Millis since = was_away_since_.try_emplace(wait.debtor, time_).first->second;
  away_since_[wait.debtor] = since;
  if (service == setup_->services.end() ||
      time_ - since >= Millis{service->second.hold_seconds} * 1000) {
    call.flags = protocol::kLeftToStore;
    forgiven_.push_back(call);
  }
}

// A record can end just after the refill has read it, and then nobody comes for its entry.
void LapsedDebts::check_record(const filter::Entry& entry) {
  const protocol::Session& s = entry.session;
  const auto owner = served_.find({s.service, s.store_id});
  if (owner == served_.end() || owner->second == 0) return;
  const auto file = datapath_.records().of(setup_->name_at(s.service));
  const auto record = file ? file->find(s.facts.id) : std::nullopt;
  if (!record || record->state.ended == Reason::none) return;
  ended_.push_back({.flow = entry.flow,
                    .flags = protocol::kIfHeld,
                    .reason = record->state.ended,
                    .id = s.facts.id});
}

// Each waits for a later sweep than the one that has its service's new connections marked.
void LapsedDebts::make_room() {
  std::map<u8, Debtors> debtors;
  for (const auto& [index, service] : setup_->services) {
    debtors[index] = datapath_.records().debtors(service.name);
  }
  for (const auto& [store, call] : lapsed_) {
    unlisted_.add_loss(store);
    const bool is_marked = debtors[store.first][store.second] != 0 || store.second == 0 ||
                           !setup_->services.contains(store.first);
    if (is_marked) forgiven_.push_back(call);
  }
  awaits_owners_ |= !lapsed_.empty();
}

bool LapsedDebts::finish(u64 entries) {
  if (!ended_.empty()) datapath_.call(protocol::Op::reset, ended_);
  const u64 places = setup_->config.sizes.sessions;
  if (entries >= places - (places / 8)) make_room();
  awaits_owners_ |= unlisted_.finish(*setup_, datapath_.records(), time_);
  // If an owner has changed during the sweep, a debtor may be a successor.
  if (!forgiven_.empty()) {
    awaits_owners_ |= list_served() != served_ ||
                      datapath_.call(protocol::Op::forgive, forgiven_) != protocol::Status::ok;
  }
  setup_.reset();
  return awaits_owners_;
}

}  // namespace holdfast::daemon
