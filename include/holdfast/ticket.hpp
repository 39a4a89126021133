#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "holdfast/address.hpp"

namespace holdfast {

// What cannot be relearned about a session: a checksummed, versioned blob that never changes.
// Store it once, with or before the session's first commit or send. The one exception is that
// of a session from a balancer, which gains the terminal's address when its header is read.
class Ticket {
 public:
  static constexpr std::size_t kSize = 128;

  // Throws Errc::damaged_ticket.
  static Ticket parse(std::span<const std::byte> bytes);

  [[nodiscard]] std::span<const std::byte, kSize> bytes() const { return bytes_; }
  // Names the session, across crashes. Never zero.
  [[nodiscard]] std::uint64_t id() const;
  [[nodiscard]] Address local() const;
  // The terminal. Behind one of OwnerOptions::balancers, that is what the PROXY header names.
  [[nodiscard]] Address peer() const;
  // The other end of the TCP connection, which may be a balancer.
  [[nodiscard]] Address wire_peer() const;
  // True if the application opened the session, false if it accepted it.
  [[nodiscard]] bool outbound() const;
  // False for a session that is plain TCP (drain mode, outside the canary, or a plain owner).
  // Every call works on it, but it does not survive a crash.
  [[nodiscard]] bool is_protected() const;

  // The input begins with a PROXY header, and this ticket does not have what that says.
  [[nodiscard]] bool awaits_header() const;
  // The size of the header that it has, or zero.
  [[nodiscard]] std::size_t header_size() const;

  friend bool operator==(const Ticket&, const Ticket&) = default;

 private:
  Ticket() = default;
  std::array<std::byte, kSize> bytes_{};
};

}  // namespace holdfast
