#pragma once

#include <cstddef>
#include <cstdint>

namespace holdfast::server {

// What a callback is for. These numbers are stored.
enum class Event : std::uint8_t { open, resume, input, drain, timer, end, close, due };
constexpr std::size_t kEvents = static_cast<std::size_t>(Event::due) + 1;

}  // namespace holdfast::server
