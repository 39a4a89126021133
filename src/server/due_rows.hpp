#pragma once

#include "server/context.hpp"

namespace holdfast::server {

// Before a callback that no session is to blame for is tried again.
constexpr std::chrono::seconds kAfterFailure{1};
// A row that keeps taking the process down is kept, and waits this long after each start.
constexpr std::chrono::minutes kPauseForDeadlyRow{1};

// Gives the handler some of the rows whose time has come.
void run_due_rows(Context& context);

}  // namespace holdfast::server
