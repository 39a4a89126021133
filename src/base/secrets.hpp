// Secrets pass through stacks, registers and libcrypto's heap, so only a whole process can be kept
// from the disk. journal/secrets-in-memory.md has the options.
#pragma once

namespace holdfast {

// Only the first call acts, so that an application can turn dumps on again. So does the first after
// a change of user or group, at which the kernel goes back to fs.suid_dumpable.
void forbid_core_dumps();

// Locks each page of this process as it is used, if the process may lock any amount. Under a limit
// it does nothing, since allocations would fail at that limit. Call it again after a fork.
void forbid_swapping();

}  // namespace holdfast
