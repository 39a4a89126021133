#include "daemon/datapath/exit_guard.hpp"

#include <fcntl.h>
#include <sys/stat.h>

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

UniqueFd open_group(const std::string& group) {
  return open_file(AT_FDCWD, "/sys/fs/cgroup" + group, O_RDONLY | O_DIRECTORY);
}

// Those of this network namespace's daemons.
void detach_guards(int group, const std::vector<u32>& present) {
  for (const u32 id : present) {
    const auto earlier = Program::by_id(id);
    if (earlier && earlier->name() == kProgram && !is_from_elsewhere(*earlier)) {
      bpf_prog_detach2(earlier->fd(), group, BPF_CGROUP_INET_EGRESS);
    }
  }
}

// Whether this is the network namespace of the machine's or the container's first process. Unlike
// that process's /proc/1/ns, these files need no privilege, and each namespace has its own.
bool is_in_first_namespace() {
  struct stat first{};
  struct stat own{};
  return stat("/proc/1/net/dev", &first) == 0 && stat("/proc/self/net/dev", &own) == 0 &&
         first.st_ino == own.st_ino;
}

}  // namespace

bool ExitGuard::cover(const Tables& tables, pid_t process) {
  if (process == 0 || !tables.has("hf_exits")) return false;
  const std::lock_guard lock(mutex_);
  try {
    const std::string group = group_of(std::to_string(process));
    if (group.starts_with("/../")) return false;  // It is outside the daemon's cgroup namespace.
    if (group_of("self").starts_with(group) && !is_in_first_namespace()) return false;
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
  const UniqueFd folder = open_group(group);
  const std::vector<u32> present = programs_on(folder.get());
  if (!program_) program_ = tables.load_guard(kProgram);
  if (std::ranges::count(present, program_->id()) > 0) return;
  check(bpf_prog_attach(program_->fd(), folder.get(), BPF_CGROUP_INET_EGRESS, BPF_F_ALLOW_MULTI),
        "attaching to {}", group);
  detach_guards(folder.get(), present);
}

void ExitGuard::add(const Tables& tables, int socket, filter::OwnSocket kind) {
  tables["hf_own_sockets"].put(socket, kind);
}

void ExitGuard::leave_shared_groups() {
  if (!is_in_first_namespace()) return;
  try {
    for (std::string group = group_of("self"); !group.empty();
         group.resize(group.substr(0, group.size() - 1).rfind('/') + 1)) {
      const UniqueFd folder = open_group(group);
      detach_guards(folder.get(), programs_on(folder.get()));
    }
  } catch (const std::system_error&) {
    return;  // Then it cannot have guarded them either.
  }
}

std::vector<protocol::Call> sessions_to_guard(const Tables& tables) {
  std::vector<protocol::Call> calls;
  tables.for_each_session([&](const filter::Entry& entry) {
    if (!protocol::has_socket(entry.session)) return;
    calls.push_back({.flow = entry.flow, .id = entry.session.facts.id});
  });
  return calls;
}

void write_exits(const Tables& tables, const std::map<u32, filter::Exit>& interfaces) {
  if (!tables.has("hf_exits")) return;
  const Map& map = tables["hf_exits"];
  std::map<u32, filter::Exit> present;
  map.for_each<u32, filter::Exit>([&](u32 index, filter::Exit exit) { present[index] = exit; });
  for (const auto& [index, exit] : present) {
    if (!interfaces.contains(index)) map.erase(index);
  }
  for (const auto& [index, exit] : interfaces) {
    if (present[index] != exit) map.put(index, exit);
  }
}

}  // namespace holdfast::daemon
