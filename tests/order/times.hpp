#pragma once

#include "order/time.hpp"

namespace holdfast::order {

// So many milliseconds into a test, which begins well after the boot.
constexpr Time at(int ms) { return Time(std::chrono::hours(1) + std::chrono::milliseconds(ms)); }

}  // namespace holdfast::order
