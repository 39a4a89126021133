#include "api/fingerprint.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <string>

#include "store/format.hpp"

namespace holdfast::api {
namespace {

std::string version_of(const std::string& path) {
  struct stat file{};
  if (stat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return {};
  return fmt::format("{} {} {}", file.st_ino, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
}

}  // namespace

std::uint64_t program_fingerprint(bool is_worker) {
  std::string text = fmt::format("{} {}", version_of("/proc/self/exe"), is_worker ? getppid() : 0);
  std::ifstream arguments("/proc/self/cmdline");
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    std::istringstream parts(argument);  // It may be a class path.
    for (std::string part; std::getline(parts, part, ':');) {
      text += fmt::format(" {} {}", part, version_of(part));
    }
  }
  return store::checksum(text);
}

}  // namespace holdfast::api
