// Where an upstream's message has the key of its row.
#pragma once

#include <optional>
#include <string_view>

#include "backend/dialect.hpp"

namespace holdfast::front {

struct KeyRule {
  static constexpr std::size_t kLongest = 255;

  // Nothing if the rule is not for that message, or the message has no such key.
  [[nodiscard]] std::optional<std::string_view> find(std::string_view body) const {
    if (!of.match(body)) return std::nullopt;
    if (word == 0) {
      return body.size() < offset + size ? std::nullopt : std::optional(body.substr(offset, size));
    }
    for (std::size_t count = 1; count < word; ++count) {
      const std::size_t blank = body.find(' ');
      if (blank == std::string_view::npos) return std::nullopt;
      body.remove_prefix(blank + 1);
    }
    body = body.substr(0, body.find(' '));
    return body.size() > kLongest ? std::nullopt : std::optional(body);
  }

  Patterns of;
  std::size_t word = 0;  // From 1, between single blanks. If it is zero, the next two count.
  std::size_t offset = 0;
  std::size_t size = 0;
};

}  // namespace holdfast::front
