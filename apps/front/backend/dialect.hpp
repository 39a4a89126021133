// What the front has to know of a protocol besides its framing.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "backend/redis.hpp"
#include "holdfast/framing.hpp"

namespace holdfast::front {

// A pattern is matched against a whole body. `?` stands for any byte, `*` for any bytes, and a
// backslash makes the next character plain. Letters match in either case.
bool matches(std::string_view pattern, std::string_view body);

struct Patterns {
  [[nodiscard]] std::optional<std::size_t> find(std::string_view body) const;
  [[nodiscard]] bool match(std::string_view body) const { return find(body).has_value(); }

  std::vector<std::string> each;
};

// What a server knows of a terminal, as far as the front can tell.
struct Standing {
  std::string sign_ons;  // Those messages, with their framing, one after the other.
  Bonds bonds = 0;       // Unless it is zero, the terminal cannot go on over another link.
};

struct Dialect {
  static constexpr std::size_t kMostSignOns = 16;
  static constexpr std::size_t kMostSignOnBytes = std::size_t{64} << 10;

  // Of a terminal's message.
  struct Sort {
    bool wants_reply = false;
    bool signs_on = false;
    bool binds = false;  // It would give a terminal its first bond.
  };

  [[nodiscard]] Sort sort_of(std::string_view body, Bonds bonds = 0) const;
  // Whether a terminal may have to answer the server while it waits for a reply.
  [[nodiscard]] bool has_prompts() const { return !pushes.each.empty() && !no_reply.each.empty(); }
  [[nodiscard]] bool is_push(std::string_view body) const;
  // For when the server has had `message`. `reply` is the body of the last message that has
  // answered it, or is empty. False if nothing has changed.
  bool update(Standing& standing, const Frame& message, std::string_view reply,
              const Framing& framing) const;
  [[nodiscard]] std::string fallback_for(std::string_view request) const;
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
  Patterns refusals;           // Its replies by which a sign-on has had no effect.
  std::size_t greeting = 0;    // How many messages the server says first.
  std::size_t echoed = 0;      // A reply's header starts with so many bytes of its request's.
  std::string fallback_reply;  // With its framing.
  bool is_redis = false;

 private:
  // What the patterns of a terminal's messages are matched against.
  std::string_view text_of(std::string_view body, std::string& room) const;
  [[nodiscard]] std::string sign_ons_with(std::string_view sign_ons, const Frame& message,
                                          const Framing& framing) const;
};

struct Preset {
  Framing framing;
  Dialect dialect;
};

// Throws std::invalid_argument, which lists the names.
Preset preset_named(std::string_view name);

}  // namespace holdfast::front
