// The lines of `holdfast sessions` and `holdfast resets`. docs/cli.md describes the fields.
#pragma once

#include "daemon/admin/selection.hpp"
#include "daemon/sys/sockets.hpp"

namespace holdfast::daemon {

// One line of JSON each.
std::string describe(const Selected& selected, const Setup& setup, Sockets& sockets);
std::string describe(const Reset& reset);

// RFC 3339, in UTC.
std::string time_text(Millis wall_time);
// Whether a running owner is trying to resume that held session.
bool is_resuming(const protocol::Session& s, const Setup& setup);

}  // namespace holdfast::daemon
