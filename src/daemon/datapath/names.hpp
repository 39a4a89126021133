// Names in logs, metrics and JSON. They are an interface: add to them, never change them.
#pragma once

#include "daemon/sys/common.hpp"
#include "filter/tables.hpp"

namespace holdfast::daemon {

using protocol::Phase;

constexpr std::size_t kReasonCount = static_cast<std::size_t>(Reason::socket_misused) + 1;
const char* name_of(Reason reason);
const char* name_of(filter::Counter counter);

}  // namespace holdfast::daemon
