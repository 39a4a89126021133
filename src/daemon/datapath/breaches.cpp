#include "daemon/datapath/breaches.hpp"

#include "control/convert.hpp"
#include "daemon/sys/links.hpp"

namespace holdfast::daemon {

std::vector<protocol::Call> resets_after_breach(const Tables& tables, const std::set<u32>& open,
                                                const std::function<bool(u32)>& is_breached) {
  std::vector<protocol::Call> resets;
  Netlink routes(NETLINK_ROUTE);
  tables.for_each_session([&](const filter::Entry& entry) {
    const protocol::Session& session = entry.session;
    if (session.phase == Phase::ended || session.phase == Phase::unprotected) return;
    // The entry knows nothing of segments that have left by another interface.
    const u32 route =
        control::is_link_local(entry.flow) ? 0 : route_of(routes, entry.flow, session.path.mark);
    if (!is_breached(session.splice.ifindex) && !open.contains(route)) return;
    resets.push_back(
        {.flow = entry.flow, .reason = Reason::filter_bypassed, .id = session.facts.id});
  });
  return resets;
}

}  // namespace holdfast::daemon
