#include "daemon/sessions/sweeper.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "control/convert.hpp"
#include "daemon/sessions/outage_crowds.hpp"
#include "daemon/sys/log.hpp"
#include "protocol/tick.hpp"

namespace holdfast::daemon {
namespace {

using filter::Counter;
using protocol::Call;

constexpr Millis kLongestWaitMs = 500;
constexpr Millis kRestMs = 4;  // Lets ticks gather, so that many share a call.
constexpr Millis kResumeQuietMs = 100;
constexpr Millis kLongestPostponementMs = 3000;

// The gap between sweeps, and the same as a multiple of one sweep's cost. The longer one counts.
struct Pace {
  Millis gap;
  Millis factor;
};
constexpr Pace kNudged{20, 2};
constexpr Pace kExpectant{500, 4};
constexpr Pace kUnsettled{500, 10};
constexpr Pace kChurning{1000, 50};
constexpr Pace kCalm{10'000, 500};

bool is_reset(Reason reason) { return reason != Reason::none && reason != Reason::finished; }

// To look for a record that is not there takes 128 reads. The collector frees any that this misses.
bool may_have_record(u64 store_id, Reason reason) {
  return store_id != 0 && reason != Reason::rebooted;
}

bool is_listening(const Owners::Summary& owner) {
  return owner.record.standing == Standing::active && !owner.listeners.empty();
}

Millis first_end_of(const Musters& musters) {
  return std::ranges::min(musters, {}, &Muster::ends_at).ends_at();
}

ServiceSet complete_among(const Musters& musters) {
  ServiceSet complete;
  for (u32 index = 0; index < musters.size(); ++index)
    complete[index] = musters.at(index).is_complete();
  return complete;
}

void publish_listeners(const Setup& setup, const Records& records, const Owners& owners) {
  std::map<std::string, u32> counts;
  for (const Owners::Summary& each : owners.list()) {
    if (is_listening(each)) ++counts[each.record.service];
  }
  for (const auto& [index, service] : setup.services) {
    if (const auto file = records.of(service.name)) {
      set_header_number(file->fd(), control::HeaderNumber::listeners, counts[service.name]);
    }
  }
}

void note_held(std::map<u8, ListenAddresses::Found>& listeners, const filter::Entry& entry) {
  const auto its = listeners.find(entry.session.service);
  if (its == listeners.end()) return;
  its->second.is_waiting = true;
  if (!entry.session.facts.agreed.outbound) its->second.held.insert(control::local_of(entry.flow));
}

filter::Notice notice_of_end(const filter::Entry& entry) {
  const protocol::Session& s = entry.session;
  return {.flow = entry.flow,
          .reason = s.reason,
          .service = s.service,
          .id = s.facts.id,
          .store_id = s.store_id,
          .cookie = s.splice.cookie,
          .at = s.changed_at};
}

}  // namespace

Sweeper::Sweeper(Datapath& datapath, Owners& owners, History& history, Recoveries& recoveries,
                 Nudges& nudges)
    : datapath_(datapath),
      owners_(owners),
      history_(history),
      recoveries_(recoveries),
      nudges_(nudges),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

Sweeper::~Sweeper() {
  thread_.request_stop();
  nudges_.wake();
}

void Sweeper::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "hf-sweeper");
  while (!stop.stop_requested()) {
    try {
      round();
      alive_at_ = now();
      wait();
    } catch (const std::exception& error) {
      log("looking after the table: {}", error.what());
      std::this_thread::sleep_for(std::chrono::seconds(1));
    }
  }
}

void Sweeper::round() {
  follow_tables();
  take_notices();
  missed_.answer();
  ticker_.run_due();
  reader_.set_ticks_waiting(ticker_.waits_for_credit());
  count_takers();
  // A table that is being refilled would seem to have lost its sessions.
  const bool sweeps = sweep_is_due() && setup_->tables->settings().refilling == 0;
  sweeps ? sweep() : offer_connections();
  if (setup_ == datapath_.setup()) strays_.review(*setup_, datapath_.records(), sockets_);
}

void Sweeper::take_notices() {
  const Millis timer_lag = reader_.pacing().timer_lag;
  for (const filter::Notice& notice : reader_.take_notices()) on_notice(notice, timer_lag);
  history_.record(std::exchange(resets_, {}));
}

void Sweeper::count_takers() {
  const bool has_new_taker = nudges_.offer_.exchange(false);
  const bool deals_anew = has_new_taker || now() >= first_end_of(musters_);
  if (deals_anew || nudges_.sweep_) count_workers();
  if (deals_anew) orphans_.retry_waiting();
  if (has_new_taker) has_new_taker_ = nudges_.sweep_;
  if (deals_anew) kept_syns_.find(complete_among(musters_));
}

void Sweeper::offer_connections() {
  unsettled_ |= orphans_.offer(musters_);  // A worker that is full declines, and says nothing.
  kept_syns_.deliver_some();
}

void Sweeper::Due::add(const filter::Entry& entry, bool owner_alive) {
  (is_orphan(entry.session, owner_alive) ? orphans : others)
      .push_back({.flow = entry.flow, .id = entry.session.facts.id});
}

// After a crash every session is due. An orphan can be offered as soon as its tick has held it.
void Sweeper::tick_between_offers(Due& due) {
  constexpr std::size_t kAtOnce = 2048;
  std::span<Call> part = due.orphans;
  std::span<Call> rest = due.others;
  do {
    ticker_.tick(part);
    take_notices();
    count_takers();
    offer_connections();
    part = rest.first(std::min(rest.size(), kAtOnce));
    rest = rest.subspan(part.size());
  } while (!part.empty());
}

void Sweeper::count_workers() {
  std::array<std::size_t, filter::kMaxServices> counts{};
  for (const Owners::Summary& each : owners_.list()) {
    if (is_listening(each)) ++counts.at(setup_->index_of(each.record.service));
  }
  for (u32 index = 0; index < counts.size(); ++index)
    musters_.at(index).note(counts.at(index), now());
}

void Sweeper::wait() {
  if (!kept_syns_.empty()) return;
  std::this_thread::sleep_for(std::chrono::milliseconds(kRestMs));
  const Millis longest = nudges_.sweep_ || !missed_.empty() ? kNudged.gap : kLongestWaitMs;
  pollfd nudged{nudges_.event_.get(), POLLIN, 0};
  const Millis due = std::min(ticker_.next_due(), first_end_of(musters_));
  poll(&nudged, 1, static_cast<int>(std::clamp<Millis>(due - now(), 0, longest)));
  eventfd_t ignored = 0;
  eventfd_read(nudges_.event_.get(), &ignored);
}

void Sweeper::follow_tables() {
  const auto setup = datapath_.setup();
  if (!setup_ || setup->tables != setup_->tables) {
    reader_.wake();
    nudges_.sweep_ = true;
  }
  setup_ = setup;
}

void Sweeper::on_notice(const filter::Notice& notice, Millis timer_lag) {
  if (missed_.take(notice)) return;
  if (notice.kind == filter::NoticeKind::orphan) {
    orphans_.add({{notice.flow, 0, notice.id}, notice.service, notice.store_id, notice.owner});
    return;
  }
  ticker_.follow(notice.flow, notice.id, timer_lag);
  if (notice.kind == filter::NoticeKind::ended) {
    on_reset(notice);
  }
}

void Sweeper::on_reset(const filter::Notice& ended) {
  if (ended.service == kSelfTestService) return;
  const std::string service = setup_->name_at(ended.service);
  if (may_have_record(ended.store_id, ended.reason)) {
    datapath_.records().end(service, ended.id, ended.reason);
  }
  const auto session = setup_->tables->find(ended.flow, ended.id);
  const Address peer =
      control::peer_of(ended.flow, session ? session->terminal : protocol::Terminal{});
  resets_.push_back({wall_clock() - (now() - ended.at), service, peer,
                     control::local_of(ended.flow), ended.id, name_of(ended.reason)});
  if (ended.cookie == 0) return;
  // So that its owner finds out.
  sockets_.destroy(ended.flow, session ? session->splice.ifindex : 0, ended.cookie);
}

// A sweep of a large table takes a tenth of a second, so one is made only as often as it can
// matter.
bool Sweeper::sweep_is_due() {
  const Millis idle = now() - swept_at_;
  const auto has_waited = [&](Pace pace) {
    return idle >= std::max(pace.gap, pace.factor * sweep_cost_);
  };
  const NoticeReader::Pacing pacing = reader_.pacing();
  const bool is_resuming = now() - nudges_.resuming_at_ < kResumeQuietMs || pacing.is_pressed;
  // Only a sweep finds a connection that a dead owner never stored, if its peer is waiting quietly.
  if (is_resuming && !has_new_taker_ && idle < kLongestPostponementMs) return false;
  if (nudges_.sweep_) return has_waited(kNudged);
  if (!has_waited(pacing.is_expectant ? kExpectant : kUnsettled)) return false;
  if (unsettled_ || has_waited(kCalm)) return true;
  if (now() >= first_expiry_ && has_waited(kChurning)) return true;
  const Counters counters = setup_->tables->counters();
  const auto moved = [&](Counter counter) {
    const auto index = static_cast<std::size_t>(counter);
    return counters.at(index) != counters_at_sweep_.at(index);
  };
  return moved(Counter::held) || moved(Counter::rebuilt) || moved(Counter::notices_lost) ||
         moved(Counter::drop_table_full) ||
         ((moved(Counter::opened) || moved(Counter::adopted)) && has_waited(kChurning));
}

std::map<u8, ListenAddresses::Found> Sweeper::find_listeners() const {
  std::map<u8, ListenAddresses::Found> found;
  const ServiceSet drained = drained_services(*setup_);
  for (const auto& [index, service] : setup_->services) found[index].is_drained = drained[index];
  for (const auto& [owner, client, listeners] : owners_.list_listening()) {
    const auto its = found.find(setup_->index_of(owner.service));
    if (its == found.end() || owner.standing != Standing::active) continue;
    its->second.is_waiting |= !client;
    for (const ListenerId& each : listeners) its->second.listening.insert(each.address);
  }
  return found;
}

void Sweeper::sweep() {
  nudges_.sweep_ = false;
  unsettled_ = has_new_taker_ = false;
  first_expiry_ = protocol::kNever;
  orphans_.forget_waiting();
  counters_at_sweep_ = setup_->tables->counters();
  const Millis time = now();
  const Millis cpu_time = thread_cpu_time();
  Due due;
  std::vector<std::pair<u8, u64>> spent;  // The tombstones that this sweep removes.
  Pacer::Survey survey;
  OutageCrowds crowds;
  lapsed_.begin(setup_, time);
  bool is_any_held = false;
  auto listeners = find_listeners();  // First, so that an owner that dies meanwhile counts.
  const ByService since = recoveries_.since();
  auto prospects_lock = datapath_.lock_prospects();
  const Census census = take_census(*setup_->tables, since, [&](const auto& entry, bool alive) {
    const protocol::Session& s = entry.session;
    if (protocol::tick_due(s, alive, time)) due.add(entry, alive);
    expiring_.add(entry, time);
    if (protocol::has_timer(s) && !ticker_.follows(s.facts.id))
      ticker_.follow(entry.flow, s.facts.id);
    ended_outages_.add(entry);
    lapsed_.add(entry);
    handled_.add(s, time);
    survey.add(entry.flow, s, state_of(s, alive) == State::held, time);
    if (state_of(s, alive) == State::held && s.store_id != 0) note_held(listeners, entry);
    if (is_orphan(s, alive)) {
      orphans_.add({{entry.flow, 0, s.facts.id}, s.service, s.store_id, s.owner});
      if (s.store_id == 0) crowds.add(s.service, control::peer_of(entry.flow));
    }
    if (s.phase == Phase::held && s.owner != 0 && alive) {
      orphans_.add_socketless(s.owner, {entry.flow, 0, s.facts.id});
    }
    if (s.phase == Phase::ended && s.deadline > time)
      first_expiry_ = std::min(first_expiry_, s.deadline);
    if (s.phase == Phase::ended && s.deadline <= time && !protocol::is_kept_for_store(s) &&
        may_have_record(s.store_id, s.reason)) {
      spent.emplace_back(s.service, s.facts.id);
    }
    if (s.phase == Phase::ended && is_reset(s.reason) && !history_.has(s.facts.id)) {
      on_reset(notice_of_end(entry));
    }
    is_any_held |= state_of(s, alive) == State::held;
    unsettled_ |= protocol::is_waking(s) || s.queue != protocol::Queue::none ||
                  (s.phase == Phase::live && s.owner == 0);
  });
  sweep_cost_ = thread_cpu_time() - cpu_time;
  first_expiry_ = std::min(first_expiry_, owners_.addresses().update(listeners, time));
  ServiceSet listened;
  for (const auto& [index, found] : listeners) listened[index] = !found.listening.empty();
  write_prospects(*setup_, census, listened, datapath_.tcp_options().switched_off());
  prospects_lock.unlock();
  crowds.publish(*setup_, datapath_.records(), listened, time);
  reader_.pass_on(std::move(survey));
  expiring_.prolong(owners_.hold_rule(), datapath_);
  tick_between_offers(due);
  std::vector<Call> unwanted =
      ended_outages_.take_resets(census, listened, drained_services(*setup_));
  datapath_.call_widely(protocol::Op::reset, unwanted);
  unsettled_ |= lapsed_.finish(census.entries);
  handled_.save(*setup_, datapath_.records(), time);
  // Workers that are away are likely to be back before the next sweep.
  if (!is_any_held) publish_listeners(*setup_, datapath_.records(), owners_);
  orphans_.report_socketless();
  for (const auto& tombstone : spent) {
    datapath_.records().change(setup_->name_at(tombstone.first),
                               [&](const RecordFile& file) { file.free(tombstone.second); });
  }
  history_.record(std::exchange(resets_, {}));
  history_.forget_unasked(time);
  const bool is_resuming = is_any_held || nudges_.resuming_at_ >= time - kResumeQuietMs;
  if (!is_resuming) datapath_.tcp_options().restore();
  unsettled_ |= is_resuming;
  // A table that has just been dropped still shows its sessions as live.
  if (setup_ == datapath_.setup()) recoveries_.update(*setup_, census, since);
  unsettled_ |= recoveries_.is_any_under_way(*setup_);
  swept_at_ = now();
}

}  // namespace holdfast::daemon
