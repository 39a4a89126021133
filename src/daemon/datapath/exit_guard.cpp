#include "daemon/datapath/exit_guard.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/file.hpp"
#include "daemon/sys/files.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

constexpr const char* kProgram = "hf_guard_out";

// Its path in the unified hierarchy, with a slash at each end.
std::string group_of(const std::string& process) {
  constexpr std::string_view kLabel = "\n0::";
  const std::string lines = "\n" + read_to_end(fmt::format("/proc/{}/cgroup", process));
  const std::size_t at = lines.find(kLabel);
  if (at == std::string::npos) return "/";
  const std::string rest = lines.substr(at + kLabel.size());
  const std::string path = rest.substr(0, rest.find('\n'));
  return path.ends_with('/') ? path : path + '/';
}

std::vector<u32> programs_on(int group) {
  constexpr u32 kMostPrograms = 64;  // The kernel's limit.
  std::vector<u32> ids(kMostPrograms);
  u32 count = kMostPrograms;
  check(bpf_prog_query(group, BPF_CGROUP_INET_EGRESS, 0, nullptr, ids.data(), &count),
        "listing a control group's programs");
  ids.resize(count);
  return ids;
}

}  // namespace

bool ExitGuard::cover(const Tables& tables, pid_t process) {
  if (process == 0 || !tables.has("hf_exits")) return false;
  const std::lock_guard lock(mutex_);
  try {
    const std::string group = group_of(std::to_string(process));
    // The second is outside the daemon's cgroup namespace.
    if (group_of("self").starts_with(group) || group.starts_with("/../")) return false;
    attach(tables, group);
    return true;
  } catch (const std::exception& error) {
    if (std::exchange(last_problem_, error.what()) != error.what()) {
      log("cannot guard the control group of process {}: {}", process, error.what());
    }
    return false;
  }
}

void ExitGuard::attach(const Tables& tables, const std::string& group) {
  const UniqueFd folder = open_file(AT_FDCWD, "/sys/fs/cgroup" + group, O_RDONLY | O_DIRECTORY);
  const std::vector<u32> present = programs_on(folder.get());
  if (!program_) program_ = tables.load_guard(kProgram);
  if (std::ranges::count(present, program_->id()) > 0) return;
  check(bpf_prog_attach(program_->fd(), folder.get(), BPF_CGROUP_INET_EGRESS, BPF_F_ALLOW_MULTI),
        "attaching to {}", group);
  for (const u32 id : present) {
    const auto earlier = Program::by_id(id);
    if (earlier && earlier->name() == kProgram && !is_from_elsewhere(*earlier)) {
      bpf_prog_detach2(earlier->fd(), folder.get(), BPF_CGROUP_INET_EGRESS);
    }
  }
}

void ExitGuard::add(const Tables& tables, int socket) { tables["hf_own_sockets"].put(socket, 1); }

void write_exits(const Tables& tables, const std::set<u32>& interfaces) {
  if (!tables.has("hf_exits")) return;
  const Map& map = tables["hf_exits"];
  std::set<u32> present;
  map.for_each<u32, u8>([&](u32 index, u8 /*unused*/) { present.insert(index); });
  for (const u32 index : present) {
    if (!interfaces.contains(index)) map.erase(index);
  }
  for (const u32 index : interfaces) {
    if (!present.contains(index)) map.put(index, u8{1});
  }
}

}  // namespace holdfast::daemon
