#include "daemon/sessions/kept_syns.hpp"

#include <algorithm>

namespace holdfast::daemon {
namespace {

// The thread has other work, which waits for a few milliseconds.
constexpr std::size_t kAtOnce = 2048;
constexpr Millis kLongestGapMs = 64'000;  // Between two SYNs of Linux's.
// An overdue SYN may only have been lost. A crowd of them has given up, and would fill the link.
constexpr std::ptrdiff_t kMostUnlikely = 1024;

}  // namespace

// The time-out at most doubles (RFC 6298 section 5.5), so the next is the sum of all so far and the
// first. That is 1 s, or 3 s in older stacks.
bool may_still_dial(const protocol::Opening& kept, Millis time) {
  constexpr Millis kLongestFirstTimeOutMs = 3000;
  constexpr Millis kSlackMs = 500;
  const Millis waited = std::max<Millis>(kept.theirs_at - kept.kept_since, 0);
  const Millis first =
      waited == 0 ? kLongestFirstTimeOutMs : std::min(waited, kLongestFirstTimeOutMs);
  return time < kept.theirs_at + waited + first + kSlackMs;
}

void KeptSyns::find(const ServiceSet& listened) {
  const auto setup = datapath_.setup();
  const u64 unanswered =
      setup->tables->counters().at(static_cast<u32>(filter::Counter::drop_no_listener));
  ServiceSet due;
  for (u32 service = 0; service < filter::kMaxServices; ++service) {
    due[service] =
        listened[service] && std::exchange(unanswered_.at(service), unanswered) != unanswered;
  }
  if (due.none()) return;
  const Millis time = now();
  (*setup->tables)["hf_openings"].for_each<Flow, protocol::Opening>(
      [&](const Flow& flow, const protocol::Opening& opening) {
        if (protocol::is_kept(opening) && due[opening.service] &&
            time - opening.theirs_at < kLongestGapMs) {
          found_.push_back({may_still_dial(opening, time), opening.theirs_at, flow});
        }
      });
  std::ranges::sort(found_, {},
                    [](const Found& each) { return std::pair(each.is_likely, each.sent_at); });
  const auto unlikely = std::ranges::count(found_, false, &Found::is_likely);
  found_.erase(found_.begin(),
               found_.begin() + std::max(unlikely - kMostUnlikely, std::ptrdiff_t{0}));
}

void KeptSyns::deliver_some() {
  std::vector<protocol::Call> calls;
  for (; !found_.empty() && calls.size() < kAtOnce; found_.pop_back()) {
    calls.push_back({.flow = found_.back().flow});
  }
  if (!calls.empty()) datapath_.call_widely(protocol::Op::tick, calls);
}

}  // namespace holdfast::daemon
