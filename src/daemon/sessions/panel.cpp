#include "daemon/sessions/panel.hpp"

#include <algorithm>
#include <utility>

namespace holdfast::daemon {
namespace {

// Linux answers one probe in half a second.
constexpr Millis kLeastGapMs = 550;
constexpr Millis kLongestRoundTripMs = 1000;
constexpr std::size_t kTriesPerProbe = 8;
// Fewer probes may all have gone to dead peers.
constexpr std::size_t kProbesOfASilence = 4;

Millis median(std::span<Millis> times) {
  if (times.empty()) return 0;
  const auto middle = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, middle);
  return *middle;
}

}  // namespace

std::size_t Panel::size_for(protocol::u32 held) {
  return std::clamp<std::size_t>(held / 12, 48, kSize);
}

Panel::Panel(const std::vector<SessionRef>& sessions, protocol::u32 held)
    : lesson_gap_(std::clamp<Millis>(12'000 / std::max(held, 1U), 1, 20)) {
  for (const SessionRef& session : sessions) {
    places_[session.id] = members_.size();
    members_.push_back({session});
  }
}

Panel::Member* Panel::find(protocol::u64 id) {
  const auto place = places_.find(id);
  return place != places_.end() ? &members_[place->second] : nullptr;
}

Millis Panel::round_trip() const {
  std::vector<Millis> known;
  for (const Member& member : members_) {
    if (member.least != protocol::kNever) known.push_back(member.least);
  }
  return median(known);
}

bool Panel::represents(const std::vector<SessionRef>& sessions) const {
  const auto is_member = [&](const SessionRef& each) { return places_.contains(each.id); };
  return 4 * std::ranges::count_if(sessions, is_member) >= std::ssize(sessions);
}

bool Panel::ask(const CallFilter& call_filter, Member& member, Millis time) {
  protocol::Call call{.flow = member.session.flow, .id = member.session.id};
  call_filter(protocol::Op::probe, {&call, 1});
  if (call.status != protocol::Status::ok) return false;
  member.asked_at = time;
  member.is_asked_again = false;
  return true;
}

// Only a peer that answers the second probe is known to be reachable. Linux does so only if the
// first never got to it, so a loss on the way back does not count either.
Millis Panel::note_overdue(const CallFilter& call_filter, protocol::Pace& pace, Millis time) {
  for (; !awaited_.empty(); awaited_.pop_front()) {
    const auto [member, sent_at] = awaited_.front();
    if (member->unanswered == 0) continue;
    const Millis overdue = time - (sent_at + member->least + pace.patience());
    if (overdue < 0) break;
    if (heard_up_to_ <= sent_at) return awaited_.size() >= kProbesOfASilence ? overdue : 0;
    pace.missed();
    member->is_asked_again = ask(call_filter, *member, time);
  }
  return 0;
}

void Panel::probe(const CallFilter& call_filter, const protocol::Pace& pace, bool steers,
                  Millis time) {
  if (time < next_at_ || members_.empty()) return;
  next_at_ = time + (is_learning() && !steers ? lesson_gap_ : pace.probe_gap());
  for (std::size_t i = 0; i < kTriesPerProbe; ++i) {
    Member& member = members_[turns_ % members_.size()];
    if (time - member.asked_at < kLeastGapMs) return;
    ++turns_;
    const bool is_known = member.least != protocol::kNever;
    // An answer could not be told from that to its last probe.
    if (member.unanswered != 0 && time - member.asked_at < kLongestRoundTripMs) continue;
    if (!is_known && member.unanswered >= kLessons) continue;  // It is dead, or answers no probe.
    if (!ask(call_filter, member, time)) continue;
    if (member.unanswered++ == 0 && is_known && steers) awaited_.push_back({&member, time});
    return;
  }
}

void Panel::answered(protocol::u64 id, Millis round_trip, protocol::Pace& pace) {
  Member* const member = find(id);
  if (member == nullptr || std::exchange(member->unanswered, 0) == 0) return;
  if (member->is_asked_again) {
    // At any other time it is the first probe's answer, which has stood in some branch's queue.
    const bool is_prompt =
        round_trip >= member->least && round_trip <= member->least + pace.patience();
    return is_prompt ? pace.lost() : pace.answered_late();
  }
  heard_up_to_ = std::max(heard_up_to_, member->asked_at);
  if (member->least != protocol::kNever) {
    pace.answered(std::max<Millis>(round_trip - member->least - jitter_, 0));
    // Some other segment may have crossed the probe.
    if (!is_learning()) return;
    changes_.push_back(std::abs(round_trip - member->least));
    if (awaited_.empty()) jitter_ = median(changes_);  // Not once the recovery has begun.
  }
  member->least = std::min(member->least, round_trip);
}

void Panel::excuse(protocol::u64 id) {
  if (Member* const member = find(id)) member->unanswered = 0;
}

}  // namespace holdfast::daemon
