#include "daemon/sessions/pacer.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/window.hpp"

namespace holdfast::daemon {

using protocol::i64;
using protocol::Meter;
using protocol::Op;
using protocol::Rank;
using protocol::u32;

namespace {

// Fewer replies than this fit the queue of most links.
constexpr u32 kLargeRecovery = 32;
// With so many waiting a large recovery is likely, and the panel needs time to learn.
constexpr u32 kLikelyLarge = 24;
// A shorter outage leaves little backlog, and gives the panel no time.
constexpr Millis kBacklogWaitMs = 400;
// Until most of the waiting sessions have joined the queue, spare credit does not show that the
// first replies are through. Some may never join it.
constexpr Millis kHeadStartMs = 500;
// For so long the repeats are mostly of first replies that were lost, and go before any window
// opens.
constexpr Millis kRepeatsFirstMs = 1000;
// A spliced socket has timed only the filter's handshake, so it repeats its output after 200 ms
// on any path. Less a delayed ACK and a margin, that covers this much of the real round trip.
constexpr Millis kCoveredMs = 140;
// A link is wide if the host's usual traffic has as many packets in this time as there are first
// replies. Half of the sessions are taken to wait, or a short outage would make any link seem wide.
constexpr double kWideSeconds = 0.8;
// Usual traffic of fewer packets a second may be one burst, and says too little of a link to risk
// overrunning it. Nor would early replies gain, since one worker splices several times as fast.
constexpr double kFastRate = 4000;
// Nor is a link wide once its queue has been over the target for this long. A stall is shorter.
constexpr Millis kLongestWideQueueMs = 300;
// The prices of reopenings come to about this many times the packets that the host then sends.
constexpr double kPricePerPacket = 2;
// A little more than the time between two runs.
constexpr Millis kLeadMs = 2;
// Only a wide link gives credit for so many at once. One thread could not keep it busy.
constexpr std::size_t kLargestBatch = 512;

}  // namespace

void Pacer::Survey::add(const protocol::Flow& flow, const protocol::Session& s, bool held,
                        Millis time) {
  const SessionRef session{flow, s.facts.id, s.service};
  if (s.queue != protocol::Queue::none) {
    queued.push_back({session, protocol::rank_of(s), protocol::weight_of(s, time),
                      protocol::stays_backed_off(s)});
  }
  if (!held || s.facts.agreed.outbound) return;
  auto& [count, waiting, backlogged, sample] = services[s.service];
  ++count;
  if (s.in.received > s.in.last_ack_sent) {
    ++waiting;
    if (time - s.in.waiting_since >= kBacklogWaitMs) ++backlogged;
  }
  // The table's order is that of a keyed hash.
  const bool may_probe = !protocol::is_unheard(s.window) && protocol::is_heard_lately(s, time);
  if (sample.size() < Panel::kSize && may_probe) sample.push_back(session);
}

u32 Pacer::Survey::total(u32 Service::* count) const {
  u32 sum = 0;
  for (const auto& [index, service] : services) sum += service.*count;
  return sum;
}

bool Pacer::take(const Survey& survey, Millis time) {
  if (is_recovering()) return false;
  surveyed_ = survey.services;
  for (auto& [index, service] : surveyed_) {
    service.sample.resize(std::min(service.sample.size(), Panel::size_for(service.held)));
  }
  pace_ = {survey.total(&Survey::Service::waiting), 0};
  const bool was_on =
      std::exchange(is_on_, survey.total(&Survey::Service::backlogged) >= kLargeRecovery);
  is_wide_ =
      usual_traffic_.rate() * kWideSeconds >=
      std::max(survey.total(&Survey::Service::waiting), survey.total(&Survey::Service::held) / 2);
  is_fast_ = usual_traffic_.rate() >= kFastRate;
  const bool is_likely_large = survey.total(&Survey::Service::waiting) >= kLikelyLarge;
  std::erase_if(panels_, [&](const auto& each) {
    const auto service = surveyed_.find(each.first);
    return !is_likely_large || service == surveyed_.end() || recovering_.contains(each.first) ||
           !each.second.represents(service->second.sample);
  });
  for (const auto& [index, service] : surveyed_) {
    if (is_likely_large) panels_.try_emplace(index, service.sample, service.held);
  }
  recovering_.clear();
  // Their notices were lost, or went to an earlier daemon.
  for (const auto& [session, rank, weight, backed_off] : survey.queued) {
    add(session, rank, weight, time, backed_off);
  }
  if (!was_on) on_at_ = time;
  return is_on_ && !was_on;
}

void Pacer::watch_traffic(const std::function<protocol::u64()>& count_packets, Millis time) {
  if (usual_traffic_.is_due(time)) usual_traffic_.read(count_packets(), time);
  if (is_on_ || !panels_.empty() || is_recovering()) usual_traffic_.disturb();
}

// On a wide and fast link the first rate is twice as high.
void Pacer::expect(u32 waiting) { pace_.expect(is_wide_ && is_fast_ ? 2 * waiting : waiting); }

void Pacer::recover(protocol::u8 service) {
  if (recovering_.empty()) {
    const auto panel = panels_.find(service);
    pace_ = {0, panel != panels_.end() ? panel->second.round_trip() : 0};
    ack_clock_ = {};
    flight_.reset();
    if (panel != panels_.end() && panel->second.round_trip() != 0) flight_.emplace();
    has_reopened_ = false;
    waiting_ = joined_ = 0;
    queued_for_ = 0;
  }
  recovering_.insert(service);
  waiting_ += surveyed_[service].waiting;
  expect(waiting_);
}

void Pacer::add(const SessionRef& session, Rank rank, protocol::u16 weight, Millis time,
                bool backed_off) {
  if (recovering_.empty()) began_at_ = time;
  if (!recovering_.contains(session.service)) recover(session.service);
  if (weight != 0) {
    reopenings_.add(session, weight, backed_off);
    expect(++joined_);
  }
  if (rank == Rank::request) requests_.push_back(session);
  if (rank == Rank::reply) replies_.push_back(session);
  if (rank == Rank::repeat) unconfirmed_.emplace_back(session, time);
}

void Pacer::answered(protocol::u64 id, Millis round_trip) {
  for (auto& [service, panel] : panels_) {
    if (round_trip == protocol::kCrossed) panel.excuse(id);
    protocol::Pace unused{0, 0};
    panel.answered(id, round_trip, recovering_.contains(service) ? pace_ : unused);
  }
}

bool Pacer::is_busy() const {
  return is_recovering() ||
         std::ranges::any_of(panels_, [](const auto& each) { return each.second.is_learning(); });
}

void Pacer::probe(Millis time) {
  Millis silence = protocol::kNever;
  for (auto& [service, panel] : panels_) {
    const bool steers = is_recovering() && recovering_.contains(service);
    if (steers) silence = std::min(silence, panel.note_overdue(call_filter_, pace_, time));
    if (steers || panel.is_learning()) panel.probe(call_filter_, pace_, steers, time);
  }
  pace_.set_silence(silence == protocol::kNever ? 0 : silence);
}

Millis Pacer::heard_up_to() const {
  Millis time = 0;
  for (const auto& [service, panel] : panels_) {
    if (recovering_.contains(service)) time = std::max(time, panel.heard_up_to());
  }
  return time;
}

// Other hosts' backlogs take a time that grows with the outage. Busy sessions give way for two
// fifths of its length, and so leave most of the time for which the filter lets them wait.
bool Pacer::is_saving(Millis time) const {
  const Millis longest = std::min(began_at_ - on_at_, protocol::kLongestPacingMs) * 2 / 5;
  return is_on_ && !is_wide_ && !is_pressed() && reopenings_.is_busy_next() &&
         time - began_at_ < longest;
}

// The sessions that other hosts have opened keep the queue full, and would keep what this host's
// shut sessions used to have. The first second is left to everybody's first replies.
double Pacer::own_share(Millis time) const {
  if (!is_fast_ || !has_reopened_ || reopenings_.empty() || reopenings_.is_busy_next() ||
      time - began_at_ < kRepeatsFirstMs) {
    return 0;
  }
  return std::min(kPricePerPacket * usual_traffic_.rate(), ack_clock_.peak());
}

bool Pacer::may_reopen(Millis time) const {
  const bool have_joined = joined_ >= waiting_ - waiting_ / 8 || time - began_at_ >= kHeadStartMs;
  const bool has_room = !is_on_ || !flight_ || flight_->room() > 0;
  // Some of those ticks repeat a reopening that was lost.
  if (are_ticks_waiting_ && is_saving(time)) return false;
  return have_joined && has_room && !stragglers_.are_many() && !reopenings_.empty();
}

bool Pacer::is_wanted(Millis time) const {
  return is_pressed() || !repeats_.empty() || may_reopen(time);
}

bool Pacer::is_behind(const Meter& meter, Millis time) const {
  return is_wanted(time) && credit(meter, time) > 0;
}

// The filter lets new output go whenever the meter has credit. By running a little into debt, the
// daemon keeps that credit for the sessions that are ahead in the queue.
i64 Pacer::credit(const Meter& meter, Millis time) const {
  return credit_ns(meter, time) + (is_pressed() ? kLeadMs * protocol::kNsPerMs : 0);
}

void Pacer::steer(const Meter& meter, Millis time) {
  const Millis elapsed = time - std::exchange(ran_at_, time);
  if (!has_queue()) stragglers_ = {meter, time};
  stragglers_.read(meter, pace_.usual_round_trip(), time);
  pace_.set_all_reachable(has_reopened_ && stragglers_.are_few());
  ack_clock_.read(meter.acknowledged, is_pressed(), time);
  // A slow gateway still has first replies after its first reopening.
  const bool is_replying = !has_reopened_ || is_pressed();
  pace_.set_proven_rate(is_replying ? ack_clock_.rate(pace_.usual_round_trip()) : 0);
  if (is_recovering() && pace_.room() < 0) queued_for_ += elapsed;
  if (is_recovering() && queued_for_ > kLongestWideQueueMs) is_wide_ = false;
  pace_.set_unopened(is_replying || is_wide_ ? 0 : reopenings_.size());
  pace_.set_own_share(own_share(time));
  pace_.set_saving(has_reopened_ && is_saving(time));
  pace_.pass_time(elapsed, is_held_back_);
  if (flight_) flight_->read(pace_, heard_up_to(), time);
}

void Pacer::run(Meter& meter, Millis time) {
  const Millis lag = is_on_ ? std::min(pace_.round_trip() - kCoveredMs, protocol::kMeterLifeMs) : 0;
  for (; !unconfirmed_.empty() && time >= unconfirmed_.front().second + lag;
       unconfirmed_.pop_front()) {
    repeats_.push_back(unconfirmed_.front().first);
  }
  steer(meter, time);
  meter.packet_ns = static_cast<i64>(1e9 / pace_.rate());
  meter.until = is_on_ ? time + protocol::kMeterLifeMs : 0;
  meter.wide = is_wide_ && is_fast_ && pace_.room() >= 0 ? 1 : 0;
  give_turns(meter, time);
  // Another thread gives the ticks their turns, and may itself be what holds them back.
  const bool is_in_use = credit_ns(meter, time) < protocol::kBurstMs * protocol::kNsPerMs;
  is_held_back_ = is_wanted(time) ? !is_behind(meter, time) : are_ticks_waiting_ && is_in_use;
  // Ahead of a batch, a probe would always find room in a short queue that the batch overflows.
  probe(time);
}

void Pacer::give_turns(Meter& meter, Millis time) {
  if (!replies_.empty()) return release(replies_, meter, time);
  const bool repeats_go_first = !repeats_.empty() && time - began_at_ < kRepeatsFirstMs;
  if (!requests_.empty() && !repeats_go_first) return release(requests_, meter, time);
  // A server that pushes refills the line of repeats for ever, so reopenings get every other batch.
  const bool yields = has_repeated_ && may_reopen(time) && !repeats_go_first;
  if (credit(meter, time) > 0) has_repeated_ = !yields;
  if (!repeats_.empty() && !yields) return release(repeats_, meter, time);
  if (may_reopen(time)) reopen(meter, time);
}

void Pacer::excuse(const SessionRef& session) {
  const auto panel = panels_.find(session.service);
  if (panel != panels_.end()) panel->second.excuse(session.id);
}

// One batch. Many sessions turn out to have sent meanwhile, and those cost nothing. The filter
// charges the meter for the segments that it makes, and this for the output that a turn sets off.
void Pacer::release(Line& line, Meter& meter, Millis time) {
  const bool opens = &line == &requests_;
  std::vector<protocol::Call> calls;
  for (i64 left = is_on_ ? credit(meter, time) : INT64_MAX;
       left > 0 && !line.empty() && calls.size() < kLargestBatch; line.pop_front()) {
    calls.push_back({.flow = line.front().flow, .id = line.front().id});
    left -= (opens ? 2 : 1) * meter.packet_ns;
    if (opens) excuse(line.front());
  }
  if (calls.empty()) return;
  call_filter_(Op::release, calls);
  const i64 sent = std::ranges::count(calls, protocol::Status::ok, &protocol::Call::status);
  if (is_on_) charge(meter, sent, time);
}

// The same for reopenings.
void Pacer::reopen(Meter& meter, Millis time) {
  has_reopened_ = true;
  const bool flies = is_on_ && flight_;
  i64 left = is_on_ ? (credit(meter, time) + meter.packet_ns - 1) / meter.packet_ns : INT64_MAX;
  if (flies) left = std::min(left, static_cast<i64>(std::ceil(flight_->room())));
  std::vector<protocol::Call> calls;
  std::vector<i64> prices;
  while (left > 0 && !reopenings_.empty() && calls.size() < kLargestBatch) {
    auto& [session, packets, unsaved] = reopenings_.next();
    if (unsaved != 0 && is_saving(time)) {
      const i64 saved = std::min(unsaved, left);
      charge(meter, saved, time);
      unsaved -= saved;
      left -= saved;
      continue;
    }
    calls.push_back({.flow = session.flow, .id = session.id});
    prices.push_back(packets);
    left -= packets + 1;
    excuse(session);
    reopenings_.pop();
  }
  if (calls.empty()) return;
  call_filter_(Op::reopen, calls);
  for (std::size_t i = 0; i < calls.size() && is_on_; ++i) {
    if (calls[i].status != protocol::Status::ok) continue;
    charge(meter, prices[i], time);
    if (flies) flight_->add(static_cast<double>(prices[i] + 1), time);
  }
}

}  // namespace holdfast::daemon
