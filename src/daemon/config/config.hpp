// The configuration file. docs/configuration.md describes each key.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/subnet.hpp"
#include "control/doubt.hpp"
#include "control/messages.hpp"
#include "daemon/sys/common.hpp"
#include "filter/tables.hpp"

namespace holdfast::daemon {

constexpr const char* kDefaultConfig = "/etc/holdfast/holdfast.toml";
constexpr u32 kMaxHoldSeconds = 86'400;
// The filter's first service index is unused, and the last is the self-test's.
constexpr u32 kMaxConfiguredServices = filter::kMaxServices - 2;

constexpr auto kUnknownUser = static_cast<uid_t>(-1);  // No process has it.
enum class UnknownUsers : u8 { refuse, allow };

struct ServiceConfig {
  std::string name;
  Address address;         // An IP of all zeros is any address. Its port is unused.
  std::vector<u16> ports;  // None if it only connects out.
  std::string user = "root";
  uid_t uid = 0;
  bool lacks_user = false;  // The host did not know that name when the daemon started.
  u32 hold_seconds = 60;
  u32 doubt_seconds = control::kDefaultDoubtSeconds;
  // With SACK the peer's blocks speed up downloads under loss, up to twice. It is off because the
  // filter can send no blocks in return, so that each lost segment of input waits for a time-out.
  // Use it for a service whose peers send little and fetch much. See journal/sack.md.
  bool sack = false;
  bool drain = false;
  bool serve_unprotectable = false;
  // `detect` finds out which terminals hung up in an outage, and `drop` also discards their last
  // input. Both are off because each waiting session then resumes a round trip later, unpaced, and
  // a terminal that half-closes looks the same. Use them if a late request is worse than a slow
  // recovery. See journal/order-of-connections.md.
  protocol::Abandoned abandoned = protocol::Abandoned::serve;
  std::optional<std::vector<Subnet>> canary;
  std::vector<Address> upstreams;

  [[nodiscard]] bool has_port(u16 port) const;
  [[nodiscard]] bool listens_on(const Address& local) const;
  [[nodiscard]] bool is_visible_to(uid_t reader) const { return reader == 0 || reader == uid; }
};

struct Sizes {
  u32 sessions = 360'000;  // Tombstones count.
  u32 handshakes = 65'536;
  u32 input_copy_mib = 128;

  // On top of the input copy, for the oldest segment of each session that finds it full.
  [[nodiscard]] u64 reserved_copy_bytes() const {
    return std::min(u64{sessions} * 2048, u64{input_copy_mib} << 20);
  }
};

struct Config {
  std::string socket = control::kDefaultSocket;
  std::filesystem::path state_dir = "/var/lib/holdfast";
  std::optional<std::vector<std::string>> interfaces;  // Every one, if absent.
  std::optional<Address> metrics = Address::parse("127.0.0.1:9747");
  Sizes sizes;
  u32 mark = 0x1000;
  std::vector<ServiceConfig> services;

  // Where to keep a file that has to outlive the daemon, but not the boot. That is usually in
  // memory, so no recovery waits for a disk. The name begins with the socket's, which no other
  // daemon has.
  [[nodiscard]] std::filesystem::path beside_socket(std::string_view name) const {
    return fmt::format("{}.{}", socket, name);
  }
  // Whether it is root, or some service's user.
  [[nodiscard]] bool knows_user(uid_t uid) const;
};

// Both throw std::runtime_error with "file:line: cause".
Config parse_config(std::string_view text, const std::string& file,
                    UnknownUsers users = UnknownUsers::refuse);
Config load_config(const std::string& file, UnknownUsers users = UnknownUsers::refuse);

}  // namespace holdfast::daemon
