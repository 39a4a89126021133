#pragma once

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <cstdint>
#include <string_view>

#include "base/check.hpp"
#include "holdfast/unique_fd.hpp"

namespace drill {

// Leads every packet on a queue. <linux/virtio_net.h> does not compile as C++.
struct VirtioHeader {
  std::uint8_t flags;
  std::uint8_t gso_type;
  std::uint16_t header_length;
  std::uint16_t gso_size;
  std::uint16_t checksum_start;
  std::uint16_t checksum_offset;
};

// One more queue of the TUN device `name`, which the first call makes. `flags` are for open().
inline holdfast::UniqueFd open_tun_queue(std::string_view name, bool offload, int flags = 0) {
  using holdfast::check;
  holdfast::UniqueFd fd(
      check(open("/dev/net/tun", O_RDWR | O_CLOEXEC | flags), "open /dev/net/tun"));
  ifreq request{};
  name.copy(request.ifr_name, sizeof request.ifr_name - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
  check(ioctl(fd.get(), TUNSETIFF, &request), "make a TUN device");
  const unsigned long features = offload ? TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 : 0;
  check(ioctl(fd.get(), TUNSETOFFLOAD, features), "set a TUN device's offloads");
  return fd;
}

}  // namespace drill
