#include "rig/errand.hpp"

#include <sys/mman.h>

#include <stdexcept>

#include "base/check.hpp"
#include "read_file.hpp"

namespace drill {

Outcome run_to_end(const Command& command, Nanos limit) {
  const holdfast::UniqueFd output(
      holdfast::check(memfd_create("output", MFD_CLOEXEC), "capture output"));
  ProcessGroup process(command, output.get());
  const Nanos deadline = now() + limit;
  while (!process.leader_exited() && now() < deadline) nap(kMillisecond / 2);
  return {process.succeeded(), read_file(fmt::format("/proc/self/fd/{}", output.get()))};
}

void run_shell(const Namespace& where, const std::string& script) {
  const Outcome outcome = run_to_end({.argv{"sh", "-ec", script}, .where = &where});
  if (!outcome.succeeded) {
    throw std::runtime_error(fmt::format("these commands failed:\n{}\n{}", script, outcome.output));
  }
}

}  // namespace drill
