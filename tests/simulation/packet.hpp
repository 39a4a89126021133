// The simulation's own picture of a TCP segment, so that the endpoints owe nothing to the protocol.
#pragma once

#include <array>
#include <optional>

#include "scheduler.hpp"

namespace holdfast::simulation {

// A payload is not stored. Each byte's value is its true place in the sender's stream, so a reader
// can tell exactly which bytes it was given.
struct Run {
  static constexpr Bytes kGarbage = -(Bytes{1} << 40);

  Bytes origin = 0;
  Bytes length = 0;
  int author = 0;  // Which start of the application sent it. See Authors.

  [[nodiscard]] Run without_first(Bytes count) const {
    return {origin + count, length - count, author};
  }
};

struct Stamps {
  std::uint32_t value = 0;
  std::uint32_t echo = 0;
};

// The filter sees only the first fragment of a segment. The kernel needs them all.
enum class Fragments : std::uint8_t { none, all_arrive, only_first_arrives };

struct Packet {
  std::uint32_t seq = 0;
  std::optional<std::uint32_t> ack;
  bool syn = false;
  bool fin = false;
  bool rst = false;
  bool push = false;
  std::uint16_t window = 0;
  Run data;
  std::optional<Stamps> stamps;
  std::array<std::array<std::uint32_t, 2>, 4> sacks{};
  std::size_t sack_count = 0;
  std::uint16_t mss = 0;
  std::optional<int> scale;
  bool permits_sack = false;
  bool scale_is_last = false;  // Of its options, as from Linux.
  bool is_early = false;       // An early reply has made it.
  Fragments fragments = Fragments::none;

  [[nodiscard]] Bytes span() const { return data.length + (syn ? 1 : 0) + (fin ? 1 : 0); }
};

// How far `number` is ahead of `base`, the short way round.
inline Bytes ahead(std::uint32_t number, std::uint32_t base) {
  return static_cast<std::int32_t>(number - base);
}

// RFC 9293 section 3.10.7.1: what a host with no such connection answers.
inline Packet refusal(const Packet& packet) {
  if (packet.ack) return {.seq = *packet.ack, .rst = true};
  return {.ack = packet.seq + static_cast<std::uint32_t>(packet.span()), .rst = true};
}

}  // namespace holdfast::simulation
