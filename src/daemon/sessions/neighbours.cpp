#include "daemon/sessions/neighbours.hpp"

#include <linux/neighbour.h>
#include <linux/rtnetlink.h>

#include <map>
#include <numeric>

#include "control/convert.hpp"
#include "daemon/sys/netlink.hpp"

namespace holdfast::daemon {
namespace {

constexpr Millis kGapMs = 250;
constexpr Millis kRestFactor = 10;  // Of the CPU time that a look took.

struct Neighbour {
  ndmsg header;
  Address address;
};

// Its address is last in Address::ip.
std::size_t address_bytes(u8 family) { return family == AF_INET ? 4 : 16; }

u64 count_overflows(Netlink& netlink) {
  netlink.request(RTM_GETNEIGHTBL, NLM_F_DUMP, ndtmsg{});
  const auto counts = netlink.list("neighbour tables", [](const nlmsghdr& message) -> u64 {
    const nlattr* const found = find_attribute(message, sizeof(ndtmsg), NDTA_STATS);
    ndt_stats stats{};
    if (found != nullptr) std::memcpy(&stats, mnl_attr_get_payload(found), sizeof stats);
    return stats.ndts_table_fulls;
  });
  return std::reduce(counts.begin(), counts.end());
}

// Nothing unless the kernel has learnt the entry by itself, and could not free it yet.
std::optional<Neighbour> parse_neighbour(const nlmsghdr& message) {
  const auto& header = body_of<ndmsg>(message);
  const nlattr* const address = find_attribute(message, sizeof header, NDA_DST);
  const bool is_ip = header.ndm_family == AF_INET || header.ndm_family == AF_INET6;
  if (!is_ip || address == nullptr || header.ndm_state != NUD_REACHABLE || header.ndm_flags != 0) {
    return std::nullopt;
  }
  Neighbour found{header, Address::parse("0.0.0.0:0")};
  const std::size_t size = address_bytes(header.ndm_family);
  std::memcpy(found.address.ip.end() - size, mnl_attr_get_payload(address), size);
  return found;
}

// Whether each peer's sessions have all been resumed, and have nothing under way. Empty unless some
// session is waiting for its splice's SYN to get out.
std::map<Address, bool> find_idle_peers(const Tables& tables) {
  std::map<Address, bool> idle;
  bool is_any_waiting = false;
  tables.for_each_session([&](const filter::Entry& entry) {
    const protocol::Session& s = entry.session;
    if (s.phase == Phase::ended) return;
    is_any_waiting |= s.phase == Phase::armed;
    idle.try_emplace(control::address_of(entry.flow.peer, 0), true).first->second &=
        protocol::was_resumed(s) && !protocol::is_waking(s) && s.out.acked == s.out.sent &&
        s.in.received == s.in.last_ack_sent;
  });
  if (!is_any_waiting) idle.clear();
  return idle;
}

void delete_idle(Netlink& netlink, const std::map<Address, bool>& idle) {
  if (idle.empty()) return;
  netlink.request(RTM_GETNEIGH, NLM_F_DUMP, ndmsg{});
  for (const auto& each : netlink.list("neighbours", parse_neighbour)) {
    const auto peer = each ? idle.find(each->address) : idle.end();
    if (!each || peer == idle.end() || !peer->second) continue;
    const std::size_t size = address_bytes(each->header.ndm_family);
    mnl_attr_put(netlink.request(RTM_DELNEIGH, NLM_F_ACK, each->header), NDA_DST, size,
                 each->address.ip.end() - size);
    netlink.exchange([](const nlmsghdr&) {});  // It may have gone already.
  }
}

}  // namespace

void Neighbours::make_room(const Tables& tables) {
  const Millis began_at = now();
  if (began_at < next_look_at_) return;
  next_look_at_ = began_at + kGapMs;
  const Millis cpu_time = thread_cpu_time();
  Netlink netlink(NETLINK_ROUTE);
  const u64 overflows = count_overflows(netlink);
  if (std::exchange(overflows_, overflows).value_or(overflows) != overflows) {
    delete_idle(netlink, find_idle_peers(tables));
  }
  protocol::raise(next_look_at_, now() + kRestFactor * (thread_cpu_time() - cpu_time));
}

}  // namespace holdfast::daemon
