// Preloaded into the daemon. After each sync of a service's saved marks, NAME.marks, it copies them
// to NAME.synced, which so holds what is sure to outlast a power failure.
#include <unistd.h>

#include <filesystem>
#include <string>

#include "next_symbol.hpp"

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int fd) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored);
  const int result = NEXT_SYMBOL(fdatasync)(fd);
  if (result == 0 && path.extension() == ".marks") {
    fs::copy_file(path, fs::path(path).replace_extension(".synced"),
                  fs::copy_options::overwrite_existing);
  }
  return result;
}
