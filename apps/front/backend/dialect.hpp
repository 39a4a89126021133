// What the front has to know of a protocol besides its framing.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "holdfast/framing.hpp"

namespace holdfast::front {

// Each is matched against a whole body. `?` stands for any byte, `*` for any bytes, and a backslash
// makes the next character plain. Letters match in either case.
struct Patterns {
  [[nodiscard]] std::optional<std::size_t> find(std::string_view body) const;
  [[nodiscard]] bool match(std::string_view body) const { return find(body).has_value(); }

  std::vector<std::string> each;
};

struct Dialect {
  static constexpr std::size_t kMostSignOns = 16;
  static constexpr std::size_t kMostSignOnBytes = std::size_t{64} << 10;

  // A terminal's sign-ons are those messages, with their framing, one after the other. This gives
  // them as they are once the server has answered `message`.
  [[nodiscard]] std::string sign_ons_after(std::string_view sign_ons, const Frame& message,
                                           const Framing& framing) const;
  // Throws std::invalid_argument if the body does not fit the framing.
  [[nodiscard]] std::string frame_reply(std::string_view request, std::string_view body,
                                        const Framing& framing) const;

  Patterns sign_on;
  Patterns sign_off;
  // What lies between these two cannot go on over another link.
  Patterns begins;
  Patterns ends;
  Patterns no_reply;           // Of a terminal's messages.
  Patterns pushes;             // The server's messages that answer nothing.
  std::size_t greeting = 0;    // How many messages the server says first.
  std::size_t echoed = 0;      // A reply's header starts with so many bytes of its request's.
  std::string fallback_reply;  // With its framing.
};

struct Preset {
  Framing framing;
  Dialect dialect;
};

// Throws std::invalid_argument, which lists the names.
Preset preset_named(std::string_view name);

}  // namespace holdfast::front
