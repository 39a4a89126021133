#include "daemon/breaches.hpp"

#include <netinet/tcp.h>

#include "daemon/census.hpp"
#include "daemon/log.hpp"
#include "daemon/sockets.hpp"

namespace holdfast::daemon {
namespace {

// Input from just before the breach may have been committed since, and acknowledged before that.
constexpr Millis kMarginMs = 250;

bool stood_still(const filter::Entry& entry, Millis since, Sockets& sockets) {
  const protocol::Session& session = entry.session;
  if (session.phase == Phase::held) return session.changed_at < since;
  if (uncommitted_bytes(session) > 0) return false;
  const auto socket = sockets.find(entry.flow);
  return socket && (socket->state == TCP_ESTABLISHED || socket->state == TCP_CLOSE_WAIT) &&
         now() - socket->quiet_ms < since - kMarginMs;
}

}  // namespace

void settle_breach(Datapath& datapath, const Breach& breach) {
  Sockets sockets;
  std::vector<protocol::Call> doubtful;
  u64 kept = 0;
  datapath.setup()->tables->for_each_session([&](const filter::Entry& entry) {
    const protocol::Session& session = entry.session;
    if (session.phase == Phase::ended || session.phase == Phase::unprotected) return;
    if (!breach.had_sessions || session.splice.ifindex != breach.ifindex) return;
    if (stood_still(entry, breach.since, sockets)) {
      ++kept;
    } else {
      doubtful.push_back(
          {.flow = entry.flow, .reason = Reason::filter_bypassed, .id = session.facts.id});
    }
  });
  datapath.call(protocol::Op::reset, doubtful);
  if (breach.since == 0 && doubtful.empty()) return;  // A first start.
  log("the filter on {} was detached or overtaken, and is restored: {} sessions reset, {} idle "
      "ones kept",
      breach.name, doubtful.size(), kept);
}

}  // namespace holdfast::daemon
