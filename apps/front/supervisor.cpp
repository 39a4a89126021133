// To its parts it is what systemd is to a unit: the library tells it by sd_notify(3) that one is
// ready, or hangs.
#include "supervisor.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "holdfast/unique_fd.hpp"
#include "log.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;

constexpr auto kLongestSleep = 100ms;
// The least time between two starts of one part, and the same if it has refused to start.
constexpr auto kBetweenStarts = 100ms;
constexpr auto kBetweenRefusals = 1s;

sigset_t watched_signals() {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : {SIGTERM, SIGINT, SIGCHLD, SIGUSR1, SIGUSR2}) sigaddset(&set, signal);
  return set;
}

// A socket with an abstract name, which the kernel chooses.
class Notices {
 public:
  struct Notice {
    pid_t sender = 0;
    std::string text;
  };

  Notices()
      : socket_(
            check(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "make a socket")) {
    const int on = 1;
    check(setsockopt(fd(), SOL_SOCKET, SO_PASSCRED, &on, sizeof on), "ask for credentials");
    sockaddr_un address{.sun_family = AF_UNIX};
    socklen_t size = sizeof address;
    check(bind(fd(), reinterpret_cast<sockaddr*>(&address), sizeof(sa_family_t)), "bind a socket");
    check(getsockname(fd(), reinterpret_cast<sockaddr*>(&address), &size), "name a socket");
    name_.append(address.sun_path + 1, size - sizeof(sa_family_t) - 1);
  }

  [[nodiscard]] int fd() const { return socket_.get(); }

  // For a part, before it has threads. The library reports a hang only if it has a watchdog.
  void redirect_own() {
    // NOLINTBEGIN(concurrency-mt-unsafe)
    setenv("NOTIFY_SOCKET", name_.c_str(), 1);
    setenv("WATCHDOG_USEC", "3600000000", 1);
    unsetenv("WATCHDOG_PID");
    // NOLINTEND(concurrency-mt-unsafe)
    socket_.reset();
  }

  // The control buffer has no room for descriptors, so the kernel discards any that are sent.
  [[nodiscard]] std::optional<Notice> take() const {
    std::array<char, 64> text{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
    iovec piece{text.data(), text.size()};
    msghdr message{.msg_iov = &piece,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = recvmsg(fd(), &message, 0);
    if (size < 0) return std::nullopt;
    ucred sender{};
    std::memcpy(&sender, control.data() + CMSG_LEN(0), sizeof sender);
    return Notice{sender.pid, std::string(text.data(), size)};
  }

 private:
  UniqueFd socket_;
  std::string name_ = "@";
};

class Supervisor {
 public:
  Supervisor(std::size_t parts, Clock::duration hang_limit, const RunPart& run)
      : run_(run), hang_limit_(hang_limit), parts_(parts) {
    const sigset_t set = watched_signals();
    std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would reap the parts unseen.
    pthread_sigmask(SIG_BLOCK, &set, nullptr);
    signals_.reset(check(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC), "create a signalfd"));
  }

  int run() {
    for (;;) {
      heed_signals();
      heed_notices();
      reap();
      const auto has_ended = [](const Part& part) { return part.process == 0; };
      if (is_stopping_ && std::ranges::all_of(parts_, has_ended)) return has_failed_ ? 1 : 0;
      if (std::ranges::all_of(parts_, &Part::never_starts)) return 1;
      sd_notify(0, "WATCHDOG=1");
      sleep_until(tend());
    }
  }

 private:
  struct Part {
    // It has refused each start so far, as for a mistake in the file.
    [[nodiscard]] bool never_starts() const { return has_refused && !has_started; }

    pid_t process = 0;
    bool has_started = false;
    bool is_ready = false;
    bool has_refused = false;
    Time started_at;
    Time start_at;
    Time kill_at = Time::max();  // Set while it is stopped by a signal.
  };

  Part* find(pid_t process) {
    const auto found = std::ranges::find(parts_, process, &Part::process);
    return process > 0 && found != parts_.end() ? &*found : nullptr;
  }
  [[nodiscard]] std::size_t number_of(const Part& part) const { return &part - parts_.data(); }

  void heed_signals() {
    for (signalfd_siginfo info{}; read(signals_.get(), &info, sizeof info) == sizeof info;) {
      const auto signal = static_cast<int>(info.ssi_signo);
      if (signal == SIGCHLD) continue;
      const bool stops = signal == SIGTERM || signal == SIGINT;
      is_stopping_ |= stops;
      if (!stops) requests_are_held = signal == SIGUSR1;
      for (const Part& part : parts_) {
        if (part.process != 0) kill(part.process, stops ? SIGTERM : signal);
      }
    }
  }

  void heed_notices() {
    while (const auto notice = notices_.take()) {
      Part* const part = find(notice->sender);
      if (part == nullptr) continue;
      if (notice->text == "WATCHDOG=trigger") kill(part->process, SIGKILL);
      if (notice->text != "READY=1") continue;
      part->is_ready = part->has_started = true;
      if (!std::ranges::all_of(parts_, &Part::is_ready) || std::exchange(is_ready_, true)) continue;
      log("every part is ready");
      sd_notify(0, "READY=1");
    }
  }

  void reap() {
    int status = 0;
    while (Part* const part = find(waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED))) {
      part->kill_at = WIFSTOPPED(status) ? Clock::now() + hang_limit_ : Time::max();
      if (WIFSTOPPED(status) || WIFCONTINUED(status)) continue;
      heed_notices();
      heed_signals();  // One that was sent to the whole group may be what ended it.
      note_end(*part, status);
    }
  }

  void note_end(Part& part, int status) {
    // A part has no handler in its first moments.
    const bool was_asked = WIFSIGNALED(status) ? WTERMSIG(status) == SIGTERM : status == 0;
    const bool refused = WIFEXITED(status) && !was_asked && !part.is_ready;
    has_failed_ |= is_stopping_ && !was_asked;
    part.process = 0;
    part.is_ready = false;
    part.has_refused |= refused;
    part.start_at = part.started_at + (refused ? kBetweenRefusals : kBetweenStarts);
    if (is_stopping_ || refused) return;
    log("part {} ended with {} {}, and starts again", number_of(part),
        WIFEXITED(status) ? "status" : "signal",
        WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
  }

  // Returns when it has more to do.
  Time tend() {
    const Time now = Clock::now();
    Time due = now + kLongestSleep;
    for (Part& part : parts_) {
      if (now >= part.kill_at) {
        log("part {} is frozen, and is killed", number_of(part));
        kill(part.process, SIGKILL);
        part.kill_at = Time::max();
      }
      if (part.process != 0 || is_stopping_) continue;
      now >= part.start_at ? start(part) : void(due = std::min(due, part.start_at));
    }
    return due;
  }

  void start(Part& part) {
    const pid_t supervisor = getpid();
    const pid_t process = fork();
    part.started_at = Clock::now();
    if (process < 0) {
      part.start_at = part.started_at + kBetweenRefusals;
      return log("cannot start part {}: {}", number_of(part),
                 std::generic_category().message(errno));
    }
    part.process = process;
    if (process > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != supervisor) _exit(1);
    notices_.redirect_own();
    signals_.reset();
    const sigset_t set = watched_signals();
    pthread_sigmask(SIG_UNBLOCK, &set, nullptr);
    std::exit(run_(number_of(part), part.has_started));  // NOLINT(concurrency-mt-unsafe)
  }

  // If this process was stopped too, the parts have as long again to be continued.
  void sleep_until(Time time) {
    std::array waits{pollfd{signals_.get(), POLLIN}, pollfd{notices_.fd(), POLLIN}};
    const auto sleep = std::chrono::ceil<std::chrono::milliseconds>(time - Clock::now());
    poll(waits.data(), waits.size(), static_cast<int>(std::max(sleep, 0ms).count()));
    const Clock::duration away = std::max(Clock::now() - time, Clock::duration());
    for (Part& part : parts_) {
      if (part.kill_at != Time::max()) part.kill_at += away;
    }
  }

  const RunPart& run_;
  const Clock::duration hang_limit_;
  std::vector<Part> parts_;
  Notices notices_;
  UniqueFd signals_;
  bool is_ready_ = false;
  bool is_stopping_ = false;
  bool has_failed_ = false;
};

}  // namespace

int supervise(std::size_t parts, std::chrono::milliseconds hang_limit, const RunPart& run) {
  return Supervisor(parts, hang_limit, run).run();
}

}  // namespace holdfast::front
