#pragma once

#include <chrono>

#include "order/time.hpp"

namespace holdfast::host {

using Clock = std::chrono::steady_clock;
using order::kAway;
using order::kNever;
using order::Time;
constexpr Time kAtOnce{};
constexpr std::chrono::milliseconds kLongestTimer = std::chrono::years(100);

}  // namespace holdfast::host
