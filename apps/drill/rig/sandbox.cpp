#include "rig/sandbox.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <stdexcept>

#include "base/check.hpp"
#include "holdfast/unique_fd.hpp"
#include "read_file.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

using holdfast::check;
using holdfast::UniqueFd;

void become_first_process() {
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) {
    std::signal(number, [](int) { interrupt(); });
  }
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  check(unshare(CLONE_NEWNS), "make a mount namespace");
  check(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make mounts private");
  check(mount("proc", "/proc", "proc", 0, nullptr), "mount /proc");
}

std::filesystem::path make_directory(const std::filesystem::path& parent) {
  std::string name = std::filesystem::absolute(parent) / "holdfast-drill.XXXXXX";
  check(mkdtemp(name.data()) == nullptr ? -1 : 0, "make a directory in {}", parent.string());
  return name;
}

pid_t fork_into_new_pid_namespace() {
  const UniqueFd own(check(open("/proc/self/ns/pid", O_RDONLY | O_CLOEXEC), "open a namespace"));
  check(unshare(CLONE_NEWPID), "make a PID namespace");
  const pid_t child = check(fork(), "fork");
  if (child != 0) check(setns(own.get(), CLONE_NEWPID), "leave the PID namespace");
  return child;
}

}  // namespace

std::string run_in_sandbox(const std::filesystem::path& parent, bool keep,
                           const std::function<std::string(const std::filesystem::path&)>& work) {
  const UniqueFd result(check(memfd_create("result", MFD_CLOEXEC), "make a buffer"));
  const std::string result_file = fmt::format("/proc/self/fd/{}", result.get());
  const pid_t child = fork_into_new_pid_namespace();
  if (child == 0) {
    std::filesystem::path directory;
    int status = 0;
    try {
      become_first_process();
      directory = make_directory(parent);
      std::ofstream(result_file) << work(directory);
    } catch (const std::exception& error) {
      std::ofstream(result_file) << error.what();
      status = 1;
    }
    std::error_code ignored;
    if (!keep) std::filesystem::remove_all(directory, ignored);
    _exit(status);
  }
  int status = 0;
  check(waitpid(child, &status, 0), "wait for the run");
  if (WIFSIGNALED(status)) {
    throw std::runtime_error(fmt::format("the run died of signal {}", WTERMSIG(status)));
  }
  if (status != 0) throw std::runtime_error(read_file(result_file));
  return read_file(result_file);
}

}  // namespace drill
