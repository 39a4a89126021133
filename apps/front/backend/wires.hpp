// What the rules of both back ends know of time and of connections to the server.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <random>

namespace holdfast::front {

using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;
using Duration = Clock::duration;
constexpr Time kNever = Time::max();

// A connection to the server. It is never zero, and none is used twice.
using Link = std::uint64_t;

// No call of this reports anything before it returns, and nothing is heard of a closed link.
class Wires {
 public:
  virtual Link dial() = 0;
  virtual void close(Link link) = 0;

 protected:
  ~Wires() = default;
};

struct Limits {
  std::size_t in_flight = 0;
  unsigned tries = 0;
  Duration timeout = std::chrono::seconds(30);
};

// How long to wait after so many failures. Chance separates the requests that failed together, so
// that one which kills the server does not use up the tries of the others.
class Pauses {
 public:
  static constexpr Duration kFirst = std::chrono::milliseconds(10);
  static constexpr Duration kLongest = std::chrono::seconds(5);

  explicit Pauses(std::uint64_t seed) : random_(seed) {}

  Duration after(unsigned failures) {
    Duration most = kFirst;
    for (; failures > 1 && most < kLongest; --failures) most *= 3;
    most = std::min(most, kLongest);
    return most / 4 + most * 3 / 4 * static_cast<int>(random_() % 1024) / 1024;
  }

 private:
  std::minstd_rand random_;
};

}  // namespace holdfast::front
