#include "server/retirement.hpp"

#include <algorithm>
#include <utility>

#include "server/link.hpp"
#include "server/undelivered.hpp"

namespace holdfast::server {
namespace {

constexpr std::chrono::seconds kBetweenChecks{1};

}  // namespace

bool Retirement::has_work(Context& context) {
  return std::ranges::any_of(context.links, [](auto& each) { return !each.second->outbound(); }) ||
         context.table.has_due_times() || has_undelivered(context.table) ||
         !context.store.records().peek().empty();
}

bool Retirement::step(Context& context, Upstreams& upstreams) {
  if (context.now < due_) return false;
  due_ = context.now + kBetweenChecks;
  if (has_work(context)) {
    upstreams.set_wanted(true);
    unused_since_ = kNever;
    return false;
  }
  unused_since_ = std::min(unused_since_, context.now);
  // Only the application or the upstream can know that no answer is still to come.
  upstreams.set_wanted(false);
  if (!context.links.empty() && !std::exchange(told_, true)) {
    context.log("this store is left over, and stays until either end closes its upstreams");
  }
  // Not at the first check, since the daemon may have sessions to offer that were never stored.
  return context.now > unused_since_ && context.links.empty() && !context.store.has_changes() &&
         !context.store.syncing();
}

}  // namespace holdfast::server
