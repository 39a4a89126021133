#pragma once

#include <string>

#include "daemon/sys/common.hpp"

namespace holdfast::cli {

// Reads a time ago ("90s", "5m", "2h", "1d"), seconds since 1970 ("@1800000000.5"), or RFC 3339
// ("2027-01-15T08:00:00Z", local time without a zone). Returns milliseconds since 1970, as
// `wall_time` is. Throws for anything else, and for a moment that is yet to come.
daemon::Millis parse_moment(const std::string& text, daemon::Millis wall_time);

}  // namespace holdfast::cli
