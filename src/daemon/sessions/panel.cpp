#include "daemon/sessions/panel.hpp"

#include <algorithm>
#include <unordered_set>
#include <utility>

namespace holdfast::daemon {
namespace {

// Linux answers one probe in half a second.
constexpr Millis kLeastGapMs = 550;
constexpr std::size_t kTriesPerProbe = 8;

}  // namespace

Panel::Panel(const std::vector<SessionRef>& sessions) {
  for (const SessionRef& session : sessions) members_.push_back({session});
}

Millis Panel::round_trip() const {
  std::vector<Millis> known;
  for (const Member& member : members_) {
    if (member.least != protocol::kNever) known.push_back(member.least);
  }
  std::ranges::sort(known);
  return known.empty() ? 0 : known[known.size() / 2];
}

bool Panel::represents(const std::vector<SessionRef>& sessions) const {
  std::unordered_set<protocol::u64> ids;
  for (const Member& member : members_) ids.insert(member.session.id);
  const auto is_member = [&](const SessionRef& each) { return ids.contains(each.id); };
  return 4 * std::ranges::count_if(sessions, is_member) >= 3 * std::ssize(sessions);
}

Millis Panel::note_overdue(protocol::Pace& pace, Millis time) {
  for (; !awaited_.empty(); awaited_.pop_front()) {
    const auto [member, sent_at] = awaited_.front();
    if (member->unanswered == 0) continue;
    const Millis overdue = time - (sent_at + member->least + pace.patience());
    if (overdue < 0) break;
    if (heard_up_to_ <= sent_at) return overdue;
    pace.missed();
  }
  return 0;
}

void Panel::probe(const CallFilter& call_filter, const protocol::Pace& pace, Millis time) {
  if (time < next_at_ || members_.empty()) return;
  next_at_ = time + (is_learning() ? 1 : pace.probe_gap());
  for (std::size_t i = 0; i < kTriesPerProbe; ++i) {
    Member& member = members_[turns_ % members_.size()];
    if (time - member.asked_at < kLeastGapMs) return;
    ++turns_;
    const bool is_known = member.least != protocol::kNever;
    if (!is_known && member.unanswered >= kLessons) continue;  // It is dead, or answers no probe.
    protocol::Call call{.flow = member.session.flow, .id = member.session.id};
    call_filter(protocol::Op::probe, {&call, 1});
    if (call.status != protocol::Status::ok) continue;
    member.asked_at = time;
    if (member.unanswered++ == 0 && is_known) awaited_.push_back({&member, time});
    return;
  }
}

void Panel::answered(protocol::u64 id, Millis round_trip, protocol::Pace& pace) {
  const auto member = std::ranges::find(members_, id, [](const Member& m) { return m.session.id; });
  if (member == members_.end() || std::exchange(member->unanswered, 0) == 0) return;
  heard_up_to_ = std::max(heard_up_to_, member->asked_at);
  if (member->least != protocol::kNever) {
    pace.answered(std::max<Millis>(round_trip - member->least, 0));
    // Some other segment may have crossed the probe.
    if (!is_learning()) return;
  }
  member->least = std::min(member->least, round_trip);
}

}  // namespace holdfast::daemon
