// The deadlines that an operator has put off. They are kept beside the socket, because the version
// records, from which a lost table is refilled, do not have them.
#pragma once

#include <span>

#include "daemon/config/config.hpp"
#include "protocol/calls.hpp"

namespace holdfast::daemon {

std::filesystem::path holds_path(const Config& config);
// Adds these calls of Op::extend, which have just been made. Safe from any thread.
void remember_holds(const Config& config, std::span<const protocol::Call> extensions);
// The calls that would put the same deadlines off again now.
std::vector<protocol::Call> recall_holds(const Config& config);

}  // namespace holdfast::daemon
