#include "daemon/datapath/holds.hpp"

#include <fcntl.h>

#include <mutex>
#include <unordered_map>

#include "base/file.hpp"
#include "control/channel.hpp"

namespace holdfast::daemon {
namespace {

struct Hold {
  Flow flow;
  u32 unused;
  u64 id;
  Millis deadline;
};

std::vector<Hold> read_current(const Config& config) {
  const std::string bytes = read_file(AT_FDCWD, holds_path(config));
  auto holds =
      control::read_array<Hold>(std::as_bytes(std::span(bytes))).value_or(std::vector<Hold>());
  const Millis time = now();
  std::erase_if(holds, [&](const Hold& each) {
    return each.deadline <= time || each.deadline > time + Millis{kMaxHoldSeconds} * 1000;
  });
  return holds;
}

}  // namespace

std::filesystem::path holds_path(const Config& config) { return config.beside_socket("holds"); }

void remember_holds(const Config& config, std::span<const protocol::Call> extensions) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  std::unordered_map<u64, Hold> by_id;
  for (const Hold& each : read_current(config)) by_id[each.id] = each;
  const Millis time = now();
  for (const protocol::Call& call : extensions) {
    Hold& hold = by_id[call.id];
    hold = {call.flow, 0, call.id, std::max(hold.deadline, time + call.delay_ms)};
  }
  std::string bytes;
  for (const auto& [id, hold] : by_id)
    bytes.append(reinterpret_cast<const char*>(&hold), sizeof hold);
  const std::filesystem::path path = std::filesystem::absolute(holds_path(config));
  publish_file(open_directory(path.parent_path()).get(), path.filename(),
               std::array{std::string_view(bytes)}, path.filename().native() + ".new");
}

std::vector<protocol::Call> recall_holds(const Config& config) {
  std::vector<protocol::Call> calls;
  const Millis time = now();
  for (const Hold& each : read_current(config)) {
    calls.push_back(
        {.flow = each.flow, .id = each.id, .delay_ms = static_cast<u32>(each.deadline - time)});
  }
  return calls;
}

}  // namespace holdfast::daemon
