// The control protocol between the client library and the daemon.
//
// SOCK_SEQPACKET on the daemon's Unix socket, one Message a packet, in host byte order. One
// connection is one Owner. The library sends a request and waits for its `reply`; the daemon may
// send notices in between. Sessions themselves are driven by calls (protocol/calls.hpp).
#pragma once

#include <cstdint>
#include <cstring>

#include "protocol/facts.hpp"

namespace holdfast::control {

constexpr const char* kDefaultSocket = "/run/holdfast/control.sock";
constexpr std::uint32_t kMagic = 0x4846'4d31;
constexpr std::uint16_t kVersion = 2;
constexpr std::size_t kMaxDescriptors = 253;  // The kernel's limit for one message.
constexpr std::size_t kMaxRefs = 256;

enum class Kind : std::uint16_t {
  // Requests.
  hello = 1,  // Hello and the call socket. The reply has a Welcome, a commit page, a health page
              // if that was wanted and the daemon has such, and the version records.
  protect,    // TCP sockets, not yet listening or connected, to be marked. `value` is a Purpose.
  evict,      // Refs of sessions armed for this owner, whose address pairs old sockets still hold.
              // With it come the new sockets that could not bind, for the daemon to bind.
  recovered,  // Every ticket of the store has been presented: offer its blank sessions.
  take_over,  // From a standby. `value` is a Force. The reply means that it is active.
  release,    // Gives up the store. Closing the connection, or dying, does the same.
  admin,      // From the command-line tool, as a connection's first message. Defined by the daemon.
  listens,    // Refs with the local address and, as the id, the cookie of each of its listeners.
              // The id is zero for one that it could not bind. After a rejoin the sockets come too.
  is_free,    // The id of a store of this service. Errc::store_taken if it has a live owner.
  keep_held =
      16,  // `value` is 1 once its store is admitted, and 0 once it has tried every session.

  // From the daemon.
  reply = 64,  // `value` is zero or an Errc. If not zero, the body is a sentence for the user.
  activated,   // A standby has become the owner.
  fenced,
  orphans,  // Refs of blank sessions to take with kFresh. An offer may be repeated or be stale.
  held,     // Refs of some sessions that the owner has, and whose sockets have gone.
};

enum class Purpose : std::uint32_t { connect, splice };
enum class Force : std::uint32_t { fence, if_free };

struct Header {
  std::uint32_t magic;
  std::uint16_t version;
  Kind kind;
  std::uint32_t value;
  std::uint32_t unused;
};

constexpr std::uint8_t kRefuseIfTaken = 0;
constexpr std::uint8_t kStandByIfTaken = 1;
constexpr std::uint8_t kTakeOverIfTaken = 2;
constexpr std::uint8_t kPassive = 3;  // A standby that is not in line, even for a free store.

struct Hello {
  char service[64];  // Padded with zeros. If empty, the service that has `port`.
  std::uint64_t store_id;
  // Not zero when an active owner returns after losing the connection: the table that it last saw.
  // The daemon refuses it with Errc::fenced if another owner has had the store since.
  std::uint64_t rejoin_table_id;
  std::uint16_t port;
  std::uint8_t if_taken;  // One of the four values above.
  std::uint8_t wants_place;
  std::uint8_t wants_health_page;
  std::uint8_t is_observer;  // Its store is made up, and of no interest to an operator.
  std::uint8_t unused[2];

  // Where the owner will listen, or zero. It lies behind the end of an empty name, where a daemon
  // of release 0.3.0 passes over it.
  static constexpr std::size_t kAddressAt = 16;
  void set_address(const protocol::Ip& ip) { std::memcpy(service + kAddressAt, &ip, sizeof ip); }
  [[nodiscard]] protocol::Ip address() const {
    protocol::Ip ip{};
    if (service[0] == 0) std::memcpy(&ip, service + kAddressAt, sizeof ip);
    return ip;
  }
};

// A Place may follow. Then come the service's ports, of 16 bits each, and then its Upstreams, to
// the end of the message.
struct Welcome {
  std::uint64_t table_id;  // If it is not the one last seen, adopt every session.
  std::uint16_t ports;     // How many.
  std::uint8_t active;
  std::uint8_t has_place;
  std::uint32_t hold_seconds;  // Zero from a daemon of release 0.3.0.
};

struct Place {
  protocol::Ip address;       // The service's only one. All zero: any.
  std::uint32_t shares_port;  // Another service has one of its ports, on another address.
};

struct Upstream {
  protocol::Ip ip;
  std::uint32_t port;
};

struct Ref {
  protocol::Flow flow;
  std::uint32_t unused;
  std::uint64_t id;
};

}  // namespace holdfast::control
