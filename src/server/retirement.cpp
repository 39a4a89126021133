#include "server/retirement.hpp"

#include <algorithm>

#include "server/link.hpp"
#include "server/undelivered.hpp"

namespace holdfast::server {
namespace {

constexpr std::chrono::seconds kBetweenChecks{1};
// For the upstreams' last answers, and for what the handler sends when a terminal leaves.
constexpr std::chrono::seconds kUpstreamGrace{5};

}  // namespace

bool Retirement::step(Context& context, Upstreams& upstreams) {
  if (context.now < due_) return false;
  due_ = context.now + kBetweenChecks;
  if (std::ranges::any_of(context.links, [](auto& each) { return !each.second->outbound(); }) ||
      context.table.has_due_times() || has_undelivered(context.table) ||
      !context.store.records().peek().empty()) {
    upstreams.reopen();
    unused_since_ = kNever;
    return false;
  }
  unused_since_ = std::min(unused_since_, context.now);
  if (context.links.empty() || context.now - unused_since_ >= kUpstreamGrace) upstreams.close_all();
  // Not at the first check, since the daemon may have sessions to offer that were never stored.
  return context.now > unused_since_ && context.links.empty() && !context.store.has_changes() &&
         !context.store.syncing();
}

}  // namespace holdfast::server
