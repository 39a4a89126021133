// The interfaces and routes of this network namespace.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/subnet.hpp"
#include "daemon/sys/netlink.hpp"

namespace holdfast::daemon {

struct Link {
  enum class Framing : u8 { ethernet, raw, unsupported };

  u32 index = 0;
  std::string name;
  Framing framing = Framing::unsupported;
  bool loopback = false;
  bool up = false;
  // The bridge or bond that it is a port of. Its packets pass that too, and are rewritten there.
  u32 master = 0;
  u32 parent = 0;  // What a VLAN or macvlan stands on.
};

std::vector<Link> list_links();
// What the host delivers to itself, from its routes: whole subnets too, such as 127.0.0.0/8.
std::set<Subnet> local_addresses();
// The indexes of those with an address of more than link scope.
std::set<u32> links_with_addresses();
// The interface by which the host would now send that connection's segments. Zero if there is none.
u32 route_of(Netlink& routes, const Flow& flow, u32 mark);
// Whether a notification is about links or local routes, or of room that tc has made for a hook.
bool concerns_coverage(const nlmsghdr& message);
// A deleted interface has no hooks, but no packet can have gone round them either.
bool exists(const Link& link);
void bring_up(const Link& link);
// Linux 6.1 evicts the loopback device's neighbour entries from a full table, and then sends
// nothing over it. Permanent ones are exempt.
void set_permanent_neighbours(const Link& loopback, bool wanted);

}  // namespace holdfast::daemon
