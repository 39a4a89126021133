#include "daemon/sys/links.hpp"

#include <net/if.h>
#include <netinet/in.h>
// The kernel's headers must follow libc's.
#include <linux/if_arp.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>

#include <optional>
#include <set>

#include "control/convert.hpp"

namespace holdfast::daemon {
namespace {

Link::Framing framing_of(u16 type) {
  switch (type) {
    case ARPHRD_ETHER:
    case ARPHRD_LOOPBACK:
      return Link::Framing::ethernet;
    case ARPHRD_NONE:
    case ARPHRD_VOID:
    case ARPHRD_RAWIP:
    case ARPHRD_PPP:
    case ARPHRD_TUNNEL:
    case ARPHRD_TUNNEL6:
    case ARPHRD_SIT:
    case ARPHRD_IPGRE:
    case ARPHRD_IP6GRE:
      return Link::Framing::raw;
    default:
      return Link::Framing::unsupported;
  }
}

Link parse_link(const nlmsghdr& message) {
  const auto& info = body_of<ifinfomsg>(message);
  const nlattr* name = find_attribute(message, sizeof info, IFLA_IFNAME);
  const auto index_in = [&](u16 type) {
    const nlattr* attribute = find_attribute(message, sizeof info, type);
    return attribute ? mnl_attr_get_u32(attribute) : 0;
  };
  const bool parent_is_elsewhere = find_attribute(message, sizeof info, IFLA_LINK_NETNSID);
  return {.index = static_cast<u32>(info.ifi_index),
          .name = name ? mnl_attr_get_str(name) : "",
          .framing = framing_of(info.ifi_type),
          .loopback = info.ifi_type == ARPHRD_LOOPBACK,
          .up = (info.ifi_flags & IFF_UP) != 0,
          .master = index_in(IFLA_MASTER),
          .parent = parent_is_elsewhere ? 0 : index_in(IFLA_LINK)};
}

// Nothing unless it is a local route within `all`, the whole of one family.
std::optional<Subnet> parse_local_route(const nlmsghdr& message, const Subnet& all) {
  const auto& route = body_of<rtmsg>(message);
  if (route.rtm_type != RTN_LOCAL || route.rtm_family != all.base.family()) return std::nullopt;
  Subnet subnet{all.base, all.bits + route.rtm_dst_len};
  if (const nlattr* base = find_attribute(message, sizeof route, RTA_DST)) {
    std::memcpy(&subnet.base.ip[all.bits / 8], mnl_attr_get_payload(base), 16 - all.bits / 8);
  }
  return subnet;
}

}  // namespace

std::vector<Link> list_links() {
  Netlink netlink(NETLINK_ROUTE);
  netlink.request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{});
  return netlink.list("interfaces", parse_link);
}

std::set<Subnet> local_addresses() {
  Netlink netlink(NETLINK_ROUTE);
  const int on = 1;  // Makes the kernel leave out the other routes, of which a router has many.
  setsockopt(netlink.fd(), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &on, sizeof on);
  std::set<Subnet> subnets;
  for (const char* any : {"0.0.0.0/0", "::/0"}) {
    const Subnet all = Subnet::parse(any);
    const auto family = static_cast<u8>(all.base.family());
    netlink.request(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = family, .rtm_type = RTN_LOCAL});
    const auto parse = [&](const nlmsghdr& message) { return parse_local_route(message, all); };
    for (const auto& subnet : netlink.list("the host's addresses", parse)) {
      if (subnet) subnets.insert(*subnet);
    }
  }
  return subnets;
}

std::set<u32> links_with_addresses() {
  Netlink netlink(NETLINK_ROUTE);
  std::set<u32> indexes;
  netlink.request(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{});
  for (const ifaddrmsg& address : netlink.list("addresses", body_of<ifaddrmsg>)) {
    if (address.ifa_scope < RT_SCOPE_LINK) indexes.insert(address.ifa_index);
  }
  return indexes;
}

u32 route_of(Netlink& routes, const Flow& flow, u32 mark) {
  const bool is_v4 = control::peer_of(flow).family() == AF_INET;
  const auto bits = static_cast<u8>(is_v4 ? 32 : 128);
  nlmsghdr* request = routes.request(
      RTM_GETROUTE, 0, rtmsg{static_cast<u8>(is_v4 ? AF_INET : AF_INET6), bits, bits});
  mnl_attr_put(request, RTA_DST, bits / 8, &flow.peer.words[is_v4 ? 3 : 0]);
  mnl_attr_put(request, RTA_SRC, bits / 8, &flow.local.words[is_v4 ? 3 : 0]);
  mnl_attr_put_u32(request, RTA_MARK, mark);
  mnl_attr_put_u8(request, RTA_IP_PROTO, IPPROTO_TCP);
  mnl_attr_put_u16(request, RTA_SPORT, htons(flow.local_port));
  mnl_attr_put_u16(request, RTA_DPORT, htons(flow.peer_port));
  u32 index = 0;
  routes.exchange([&](const nlmsghdr& reply) {
    if (const nlattr* out = find_attribute(reply, sizeof(rtmsg), RTA_OIF))
      index = mnl_attr_get_u32(out);
  });
  return index;
}

bool concerns_coverage(const nlmsghdr& message) {
  switch (message.nlmsg_type) {
    case RTM_NEWROUTE:
    case RTM_DELROUTE:
      return body_of<rtmsg>(message).rtm_type == RTN_LOCAL;
    case RTM_NEWLINK:
    case RTM_DELLINK:
    case RTM_DELQDISC:
    case RTM_DELTFILTER:
      return true;
    default:
      return false;
  }
}

bool exists(const Link& link) {
  std::array<char, IF_NAMESIZE> name{};
  return if_indextoname(link.index, name.data()) != nullptr || errno != ENXIO;
}

void bring_up(const Link& link) {
  Netlink netlink(NETLINK_ROUTE);
  netlink.request(
      RTM_NEWLINK, NLM_F_ACK,
      ifinfomsg{
          .ifi_index = static_cast<int>(link.index), .ifi_flags = IFF_UP, .ifi_change = IFF_UP});
  if (const int error = netlink.exchange([](const nlmsghdr&) {})) {
    throw std::system_error(error, std::generic_category(), "bringing up " + link.name);
  }
}

void set_permanent_neighbours(const Link& loopback, bool wanted) {
  Netlink netlink(NETLINK_ROUTE);
  const auto set = [&](u8 family, const auto& address) {
    nlmsghdr* const request =
        netlink.request(wanted ? RTM_NEWNEIGH : RTM_DELNEIGH,
                        wanted ? NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE : NLM_F_ACK,
                        ndmsg{.ndm_family = family,
                              .ndm_ifindex = static_cast<int>(loopback.index),
                              .ndm_state = NUD_PERMANENT});
    // With no link-layer address given, the entry keeps the device's own.
    mnl_attr_put(request, NDA_DST, sizeof address, &address);
    netlink.exchange([](const nlmsghdr&) {});  // The host may have no IPv6, or the entry be gone.
  };
  set(AF_INET, in_addr{INADDR_ANY});  // One entry stands for all of this device's addresses.
  set(AF_INET6, in6addr_loopback);
}

}  // namespace holdfast::daemon
