#pragma once

#include "rig/process.hpp"

namespace drill {

// Makes each of the leader's children crash as if it had called abort(), or the leader if it has
// none. A leader with children is left stopped, so that it replaces none. This returns once their
// signal handlers have run, and the caller then kills the group.
void crash_workers(const ProcessGroup& group);

}  // namespace drill
