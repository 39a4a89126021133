// The classes of this folder are told the time, and never read a clock.
#pragma once

#include <chrono>

namespace holdfast::order {

using Time = std::chrono::steady_clock::time_point;

constexpr Time kNever = Time::max();
constexpr Time kLongAgo{};

// A server that takes no input for this long is away, as its peers see it.
constexpr std::chrono::milliseconds kAway{250};
// The time within which waiting peers are heard again after that.
constexpr std::chrono::milliseconds kCatchUp{1000};
// The longest that they are expected to take.
constexpr std::chrono::milliseconds kLongestCatchUp{5000};

}  // namespace holdfast::order
