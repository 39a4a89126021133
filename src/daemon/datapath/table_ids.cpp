#include "daemon/datapath/table_ids.hpp"

#include <fcntl.h>

#include "base/file.hpp"
#include "base/random.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

constexpr int kOpenFlags = O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;

std::optional<u16> read_count(const Config& config) {
  const UniqueFd file(open(table_count_path(config).c_str(), O_RDONLY | kOpenFlags));
  u16 count = 0;
  const bool whole = file && pread(file.get(), &count, sizeof count, 0) == sizeof count;
  return whole ? std::optional(count) : std::nullopt;
}

}  // namespace

std::filesystem::path table_count_path(const Config& config) {
  return config.beside_socket("tables");
}

u64 next_table_id(const Config& config, std::optional<u64> running, std::optional<u16> noted) {
  std::optional<u16> last = running ? protocol::count_in(*running) : read_count(config);
  if (!last) last = noted;
  return protocol::table_id_of(last ? *last + 1 : 0, random_id());
}

// In place, which needs no room on a full file system.
void save_table_id(const Config& config, u64 id) {
  const std::string path = table_count_path(config);
  const u16 count = protocol::count_in(id);
  try {
    write_at(open_file(AT_FDCWD, path, O_WRONLY | O_CREAT | kOpenFlags).get(),
             {reinterpret_cast<const char*>(&count), sizeof count}, 0);
  } catch (const std::system_error& error) {
    log("cannot keep the count of tables in {}: {}", path, error.what());
  }
}

}  // namespace holdfast::daemon
