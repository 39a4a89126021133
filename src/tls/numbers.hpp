// Big-endian numbers, as they are in records and in the saved state.
#pragma once

#include <cstdint>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

namespace holdfast::tls {

using Bytes = std::span<std::uint8_t>;

inline std::string_view text_of(std::span<const std::uint8_t> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline std::uint64_t number_in(std::string_view bytes) {
  std::uint64_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<std::uint8_t>(byte);
  return value;
}

inline void set_number(Bytes bytes, std::uint64_t value) {
  for (std::size_t i = bytes.size(); i-- > 0; value >>= 8) bytes[i] = value & UINT8_MAX;
}

template <typename T>
void put(std::string& saved, T value) {
  for (int shift = 8 * (sizeof value - 1); shift >= 0; shift -= 8) {
    saved.push_back(static_cast<char>(value >> shift));
  }
}

inline void require_known(bool holds) {
  if (!holds) throw std::runtime_error("a session's TLS state has a format that is not known");
}

inline std::string_view take(std::string_view& saved, std::size_t size) {
  require_known(size <= saved.size());
  const std::string_view front = saved.substr(0, size);
  saved.remove_prefix(size);
  return front;
}

template <typename T>
T take(std::string_view& saved) {
  return static_cast<T>(number_in(take(saved, sizeof(T))));
}

}  // namespace holdfast::tls
