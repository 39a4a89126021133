#include "backend/server_life.hpp"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

namespace holdfast::front {

// A dying process closes its sockets before a pidfd or waitpid() shows its death. Its flags in
// proc_pid_stat(5) show that from the start.
std::uint64_t life_of_server(const std::filesystem::path& pidfile) {
  constexpr std::uint64_t kExiting = 0x4;  // PF_EXITING
  std::uint32_t pid = 0;
  std::string line;
  if (!(std::ifstream(pidfile) >> pid)) return 0;
  if (!std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line, '\0')) return 0;
  std::istringstream fields(line.substr(line.rfind(')') + 1));  // That ends the second field.
  std::uint64_t flags = 0;
  std::uint64_t started = 0;
  std::string other;
  for (int field = 3; field <= 22; ++field) {
    field == 9 ? fields >> flags : field == 22 ? fields >> started : fields >> other;
  }
  return !fields || (flags & kExiting) != 0 ? 0 : started << 22 | pid;
}

}  // namespace holdfast::front
