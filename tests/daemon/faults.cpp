// Preloaded into the daemon or a command. Each file in the folder $FAULTS turns on one fault:
//   step       The daemon stops itself after each change to a hook and each batch of entries that
//              it copies, as if frozen at just that point.
//   disk       A write to the history of resets waits for as long as this is on.
//   marks      So does one to the copy of the stores' marks, which first makes the file `stalled`.
//   detach     No program can be taken off a hook.
//   count      The file grows by a byte for each key of a map that the daemon asks for.
//   sweep      The sweeper's next reading of a map takes 1.8 s. This one removes itself.
//   patrol     The same for the main thread.
//   refill     The daemon stops itself as a refill begins, which is at the first thread that it
//              starts after attaching a program. This one removes itself.
//   routes     The kernel refuses to list routes.
//   interrupt  The next list of interfaces is interrupted, and lacks eth0. This one removes itself.
#include <dlfcn.h>
#include <fcntl.h>
#include <libmnl/libmnl.h>
#include <linux/bpf.h>
#include <linux/rtnetlink.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdarg>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

std::string path_of(const char* fault) {
  const char* folder = std::getenv("FAULTS");
  return std::string(folder != nullptr ? folder : "") + "/" + fault;
}

std::atomic<bool> is_refill_next = false;

bool is_on(const char* fault) { return access(path_of(fault).c_str(), F_OK) == 0; }

// The fault that delays this thread's reading of a map, if there is one.
const char* delay_of_thread() {
  if (gettid() == getpid()) return "patrol";
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return std::strcmp(name.data(), "hf-sweeper") == 0 ? "sweep" : nullptr;
}

template <typename Function>
Function* next(Function* /*ours*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTNEXTLINE(cert-dcl50-cpp, readability-inconsistent-declaration-parameter-name)
extern "C" long syscall(long number, ...) noexcept {
  std::array<long, 6> words{};
  va_list arguments;
  va_start(arguments, number);
  for (long& word : words) word = va_arg(arguments, long);
  va_end(arguments);
  const int command = number == SYS_bpf ? static_cast<int>(words[0]) : -1;
  if (command == BPF_PROG_DETACH && is_on("detach")) {
    errno = ENOMEM;
    return -1;
  }
  if (command == BPF_MAP_GET_NEXT_KEY && is_on("count")) {
    std::ofstream(path_of("count"), std::ios::app) << '.';
  }
  const char* const delay = command == BPF_MAP_LOOKUP_BATCH ? delay_of_thread() : nullptr;
  if (delay != nullptr && unlink(path_of(delay).c_str()) == 0) usleep(1'800'000);
  const long result =
      next(syscall, "syscall")(number, words[0], words[1], words[2], words[3], words[4], words[5]);
  const int cause = errno;
  if (command == BPF_PROG_ATTACH && unlink(path_of("refill").c_str()) == 0) is_refill_next = true;
  if (command == BPF_PROG_ATTACH || command == BPF_PROG_DETACH || command == BPF_MAP_UPDATE_BATCH) {
    if (is_on("step")) static_cast<void>(raise(SIGSTOP));
  }
  errno = cause;
  return result;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  std::error_code ignored;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  while (path.filename() == "resets" && is_on("disk")) usleep(10'000);
  while (path.extension() == ".marks" && is_on("marks")) {
    close(creat(path_of("stalled").c_str(), 0600));
    usleep(10'000);
  }
  return next(pwrite, "pwrite")(file, bytes, size, offset);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                              void* (*start)(void*), void* argument) noexcept {
  if (is_refill_next.exchange(false)) static_cast<void>(raise(SIGSTOP));
  return next(pthread_create, "pthread_create")(thread, attributes, start, argument);
}

ssize_t mnl_socket_sendto(const mnl_socket* nl, const void* req, size_t siz) {
  std::string request(static_cast<const char*>(req), siz);
  auto* header = reinterpret_cast<nlmsghdr*>(request.data());
  if (header->nlmsg_type == RTM_GETROUTE && (header->nlmsg_flags & NLM_F_DUMP) != 0 &&
      is_on("routes")) {
    static_cast<rtmsg*>(NLMSG_DATA(header))->rtm_tos = 1;  // Not valid in a dump.
  }
  return next(mnl_socket_sendto, "mnl_socket_sendto")(nl, request.data(), siz);
}

ssize_t mnl_socket_recvfrom(const mnl_socket* nl, void* buf, size_t siz) {
  const ssize_t size = next(mnl_socket_recvfrom, "mnl_socket_recvfrom")(nl, buf, siz);
  auto left = static_cast<int>(size);
  for (auto* message = static_cast<nlmsghdr*>(buf); mnl_nlmsg_ok(message, left);
       message = mnl_nlmsg_next(message, &left)) {
    void* name = memmem(message, message->nlmsg_len, "eth0", 5);
    if (message->nlmsg_type == RTM_NEWLINK && name != nullptr &&
        unlink(path_of("interrupt").c_str()) == 0) {
      std::memcpy(name, "gone", 5);
      message->nlmsg_flags |= NLM_F_DUMP_INTR;
    }
  }
  return size;
}
