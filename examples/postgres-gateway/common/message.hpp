#pragma once

// ISO 8583-style frames, with fixed fields in place of the bitmap:
//
//   length  route  type  terminal  stan  amount  code  private data
//   2       8      4     8         6     12      2     any
//
// The length is big-endian and counts what follows it. The upstream echoes the route, which is
// zero on a terminal's connection. The other fields are ASCII.

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "holdfast/framing.hpp"

namespace payments::message {

struct Field {
  std::size_t at;
  std::size_t size;

  [[nodiscard]] std::string_view of(std::string_view frame) const { return frame.substr(at, size); }
};

constexpr Field kRoute{2, 8};
constexpr Field kType{10, 4};
constexpr Field kTerminal{14, 8};
constexpr Field kStan{22, 6};
constexpr Field kAmount{28, 12};
constexpr Field kCode{40, 2};
constexpr std::size_t kShortest = kCode.at + kCode.size;

constexpr std::string_view kRequest = "0200";
constexpr std::string_view kReply = "0210";
constexpr std::string_view kNoAnswer = "68";  // The payment may or may not have been made.

inline const holdfast::Framing& framing() {
  static const auto framing = holdfast::Framing::length({.width = 2}, 2 + 0xffff);
  return framing;
}

inline bool is_valid(std::string_view frame, std::string_view type) {
  return frame.size() >= kShortest && kType.of(frame) == type &&
         std::ranges::all_of(frame.substr(kTerminal.at, kShortest - kTerminal.at),
                             [](char c) { return c >= ' ' && c <= '~'; }) &&
         kAmount.of(frame).find_first_not_of("0123456789") == std::string_view::npos;
}

inline std::uint64_t route_of(std::string_view frame) {
  std::uint64_t route = 0;
  std::memcpy(&route, &frame[kRoute.at], sizeof route);
  return route;
}

inline std::string with_route(std::string_view frame, std::uint64_t route) {
  std::string routed(frame);
  std::memcpy(&routed[kRoute.at], &route, sizeof route);
  return routed;
}

// The gateway's own reply when the upstream's will never come.
inline std::string no_answer(std::string_view terminal, std::string_view stan,
                             std::uint64_t amount) {
  const std::string digits = std::to_string(amount);
  std::string frame(kType.at, '\0');
  frame[1] = kShortest - 2;
  frame.append(kReply).append(terminal).append(stan);
  return frame.append(kAmount.size - digits.size(), '0').append(digits).append(kNoAnswer);
}

}  // namespace payments::message
