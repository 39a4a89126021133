// The engine reads no clock. Each call is given the time, so that a simulation can choose it.
#pragma once

#include "order/time.hpp"

namespace holdfast::ports {

using order::kNever;
using order::Time;
using Duration = Time::duration;

}  // namespace holdfast::ports
