// The few words that every part of the daemon uses.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <ctime>
#include <stdexcept>
#include <string>
#include <utility>

#include "holdfast/error.hpp"
#include "protocol/facts.hpp"

namespace holdfast::daemon {

using protocol::Flow;
using protocol::Millis;
using protocol::Reason;
using protocol::u16;
using protocol::u32;
using protocol::u64;
using protocol::u8;

// The filter's clock.
inline Millis now() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

inline Millis wall_clock() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

// Measures what a task costs. By now(), a pause of the daemon would count too.
inline Millis thread_cpu_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec * 1000 + used.tv_nsec / 1'000'000;
}

// For people and JSON. A negative duration, such as the time left to a past deadline, gives zero.
inline double seconds(Millis duration) {
  return static_cast<double>(std::max<Millis>(duration, 0)) / 1000;
}

template <typename... Args>
[[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) {
  throw std::runtime_error(fmt::format(format, std::forward<Args>(args)...));
}

// A request that is turned down, with the code and the sentence that go back to its sender.
class Refusal : public std::runtime_error {
 public:
  template <typename... Args>
  Refusal(Errc code, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), code_(code) {}
  [[nodiscard]] Errc code() const { return code_; }

 private:
  Errc code_;
};

// A kernel-style name: padded with zeros, and not terminated when it is full.
template <std::size_t N>
std::string text_of(const char (&name)[N]) {
  return {name, strnlen(name, N)};
}

}  // namespace holdfast::daemon
