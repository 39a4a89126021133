// Faults for the gateway, made by standing in for libc's calls. The product has no switches.
//
// FAULT_CALL and FAULT_STEP stop a worker at one call: step 2n is just before its nth use (from 0)
// and step 2n + 1 just after. FAULT_SIGNAL is raised there, SIGKILL unless set. Calls on a store's
// inner mirror are not counted, so a step finds that anywhere in its own writing of the batch.
// A call to the filter also counts as "call-" and the number of its op.
// FAULT_TEXT kills the gateway as soon as it has written a batch with that text. That too
// leaves out the mirror, since a start may drop a last batch that only the mirror has.
// FAULT_NO_ROUTES makes so many of a worker's first splices fail to connect.
// FAULT_UNREADABLE is the inode of a file that has a block which no mapping can read.
//
// While these files exist in FAULT_DIR, the disk is
//   full      refusing writes        slow     50 ms a sync
//   failing   failing syncs          stalled  not finishing syncs
// While `last` exists there, each copy takes no write after the one with that file's bytes.
// While `slow-splice` exists there, a splice makes the file `splicing` and waits.
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <span>
#include <sstream>
#include <string>
#include <string_view>

#include "fault_point.hpp"
#include "next_symbol.hpp"

namespace {

std::string setting(const char* name, const char* otherwise) {
  const char* value = secure_getenv(name);
  return value != nullptr ? value : otherwise;
}

bool disk_is(const char* condition) {
  return access((setting("FAULT_DIR", "") + "/" + condition).c_str(), F_OK) == 0;
}

template <typename Function, typename... Args>
auto stepped(std::string_view call, Function* function, Args... args) {
  fault_point(call);
  const auto result = (*function)(args...);
  fault_point(call);
  return result;
}

bool is_in_mirror(int fd) {
  std::error_code ignored;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored);
  return path.parent_path().filename() == "mirror";
}

bool contains(std::span<const iovec> parts, std::string_view text) {
  return std::ranges::any_of(parts, [&](const iovec& part) {
    return std::string_view(static_cast<const char*>(part.iov_base), part.iov_len).find(text) !=
           std::string_view::npos;
  });
}

void wait_if_past_the_last(int fd, std::span<const iovec> parts) {
  static std::array<std::atomic<bool>, 2> copies;
  auto& is_past = copies[is_in_mirror(fd) ? 1 : 0];
  while (is_past && disk_is("last")) usleep(1000);
  std::ostringstream text;
  text << std::ifstream(setting("FAULT_DIR", "") + "/last").rdbuf();
  is_past = !text.view().empty() && contains(parts, text.view());
}

bool is_unreadable(const void* mapping) {
  const std::string inode = setting("FAULT_UNREADABLE", "");
  std::ifstream maps(inode.empty() ? "" : "/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (std::stoull(line, nullptr, 16) != reinterpret_cast<std::uintptr_t>(mapping)) continue;
    return line.find(" " + inode + " ") != std::string::npos;
  }
  return false;
}

// See protocol::CallHeader.
std::string name_of_call(const msghdr& message) {
  constexpr std::size_t kOpAt = 6;
  if (message.msg_iovlen == 0) return "message";
  const std::string_view head(static_cast<const char*>(message.msg_iov->iov_base),
                              message.msg_iov->iov_len);
  return head.starts_with("1CFH") ? "call-" + std::to_string(head.at(kOpAt)) : "message";
}

int fail_with(int error) {
  errno = error;
  return -1;
}

}  // namespace

void fault_point(std::string_view call) {
  static std::atomic<int> steps = 0;
  const int saved_errno = errno;
  if (call == setting("FAULT_CALL", "") && steps++ == std::stoi(setting("FAULT_STEP", "0"))) {
    // The group, so that the supervisor does not put the fault straight back.
    kill(0, std::stoi(setting("FAULT_SIGNAL", "9")));
  }
  errno = saved_errno;
}

#define STEPPED(name, ...) stepped(#name, NEXT_SYMBOL(name), __VA_ARGS__)
#define STEPPED_ON_DISK(name, ...) \
  stepped(is_in_mirror(fd) ? "mirror" : #name, NEXT_SYMBOL(name), __VA_ARGS__)

extern "C" {

ssize_t pwritev(int fd, const iovec* parts, int count, off_t offset) {
  if (disk_is("full")) return fail_with(ENOSPC);
  const std::span all(parts, static_cast<std::size_t>(count));
  if (disk_is("last")) wait_if_past_the_last(fd, all);
  const ssize_t written = STEPPED_ON_DISK(pwritev, fd, parts, count, offset);
  static const char* const text = secure_getenv("FAULT_TEXT");
  if (text != nullptr && !is_in_mirror(fd) && contains(all, text)) kill(0, SIGKILL);
  return written;
}

int fdatasync(int fd) {
  if (disk_is("slow")) usleep(50'000);
  while (disk_is("stalled")) usleep(1000);
  return disk_is("failing") ? fail_with(EIO) : STEPPED_ON_DISK(fdatasync, fd);
}

ssize_t pwrite(int fd, const void* bytes, size_t length, off_t offset) {
  return STEPPED_ON_DISK(pwrite, fd, bytes, length, offset);
}

int madvise(void* place, size_t length, int advice) noexcept {
  if (advice == MADV_POPULATE_READ && is_unreadable(place)) return fail_with(EFAULT);
  return static_cast<int>(syscall(SYS_madvise, place, length, advice));
}

int accept4(int fd, sockaddr* address, socklen_t* length, int flags) {
  return STEPPED(accept4, fd, address, length, flags);
}

int connect(int fd, const sockaddr* address, socklen_t length) {
  static std::atomic<int> no_routes = std::stoi(setting("FAULT_NO_ROUTES", "0"));
  int protocol = 0;
  socklen_t size = sizeof protocol;
  getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &size);
  if (protocol == IPPROTO_TCP && no_routes-- > 0) return fail_with(ENETUNREACH);
  if (protocol == IPPROTO_TCP && disk_is("slow-splice")) {
    std::ofstream(setting("FAULT_DIR", "") + "/splicing").flush();
    while (disk_is("slow-splice")) usleep(1000);
  }
  return STEPPED(connect, fd, address, length);
}

ssize_t recv(int fd, void* buffer, size_t length, int flags) {
  return STEPPED(recv, fd, buffer, length, flags);
}

ssize_t send(int fd, const void* bytes, size_t length, int flags) {
  const auto send_bytes = [&] { return STEPPED(send, fd, bytes, length, flags); };
  return length >= UINT16_MAX ? stepped("long-send", &send_bytes) : send_bytes();
}

ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  const auto send_message = [&] { return STEPPED(sendmsg, fd, message, flags); };
  return stepped(name_of_call(*message), &send_message);
}

int shutdown(int fd, int how) noexcept { return STEPPED(shutdown, fd, how); }

}  // extern "C"
