#include "daemon/sessions/missed_segments.hpp"

#include <algorithm>
#include <set>

#include "protocol/late_answer.hpp"

namespace holdfast::daemon {

bool MissedSegments::take(const filter::Notice& notice) {
  using filter::NoticeKind;
  const auto add = [&](u16 flags) {
    calls_.push_back(
        {.flow = notice.flow, .flags = flags, .missed = notice.missed, .window = notice.window});
  };
  if (notice.kind == NoticeKind::missed_reset) {
    add(0);
  } else if (notice.kind == NoticeKind::missed_input) {
    add(protocol::kIfHeld);     // Once an owner has the session, that wakes the peer.
    add(protocol::kPeerWaits);  // Some keep-alives have a byte.
  } else if (notice.kind == NoticeKind::missed_empty) {
    add(protocol::kPeerWaits);
  } else {
    return false;
  }
  return true;
}

void MissedSegments::answer() {
  if (calls_.empty()) return;
  const auto tables = datapath_.setup()->tables;
  if (tables->settings().refilling != 0) return;
  std::vector<protocol::Call> calls;
  std::set<std::pair<u64, u16>> seen;  // A peer may have sent a whole window of segments.
  for (protocol::Call& call : std::exchange(calls_, {})) {
    const auto entry = (*tables)["hf_sessions"].find<filter::Entry>(call.flow, BPF_F_LOCK);
    if (!entry) continue;
    if (has_flag(call, protocol::kPeerWaits) && !was_probe(entry->session, call.missed)) continue;
    call.id = entry->session.facts.id;
    if (seen.emplace(call.id, call.flags).second) calls.push_back(call);
  }
  datapath_.call_widely(protocol::Op::answer, calls);
  // A freeze can outlast a call's patience, and a call can miss the filter as the turn passes.
  std::ranges::copy_if(calls, std::back_inserter(calls_), [](const protocol::Call& call) {
    return call.status == protocol::Status::busy || call.status == protocol::Status::untouched;
  });
}

}  // namespace holdfast::daemon
