#include "stage.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/check.hpp"

namespace holdfast {
namespace {

constexpr std::chrono::seconds kPatience{20};

std::string setting(const char* name) {
  const char* const value = secure_getenv(name);
  if (value == nullptr) throw std::runtime_error("run this through test_kernel.py");
  return value;
}

UniqueFd terminal_socket() {
  const UniqueFd terminal(open(setting("TERMINAL_NAMESPACE").c_str(), O_RDONLY | O_CLOEXEC));
  const UniqueFd home(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  check(setns(terminal.get(), CLONE_NEWNET), "enter the terminal");
  UniqueFd made(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  check(setns(home.get(), CLONE_NEWNET), "leave the terminal");
  // Nagle's rule would keep a second message back until the first has been committed.
  const int on = 1;
  setsockopt(made.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return made;
}

}  // namespace

void wait_until(const std::function<bool()>& done) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  while (!done()) {
    if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("waited too long");
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
}

UniqueFd patiently(const std::function<UniqueFd()>& call) {
  UniqueFd made;
  wait_until([&] {
    try {
      made = call();
    } catch (const std::system_error& error) {
      if (error.code() != Errc::no_daemon) throw;
    }
    return static_cast<bool>(made);
  });
  return made;
}

void run_holdfast(const std::string& arguments) {
  const std::string command = setting("HOLDFAST_PROGRAM") + " " + arguments;
  // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe)
  if (std::system(command.c_str()) != 0) throw std::runtime_error(command + " failed");
}

Peer::Peer() : socket_(terminal_socket()) {
  const timeval patience{.tv_sec = kPatience.count()};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(fd(), SOL_SOCKET, option, &patience, sizeof patience);
  }
  sockaddr_storage address;
  const socklen_t length = Address::parse(kGateway).to_sockaddr(address);
  check(connect(fd(), reinterpret_cast<sockaddr*>(&address), length), "connect a peer");
}

Peer::Peer(const std::function<void()>& connect) {
  const UniqueFd listener = terminal_socket();
  const timeval patience{.tv_sec = kPatience.count()};
  setsockopt(listener.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);  // Inherited.
  sockaddr_storage address;
  const socklen_t length = Address::parse(kUpstream).to_sockaddr(address);
  check(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), length), "bind the upstream");
  check(listen(listener.get(), 1), "listen as the upstream");
  connect();
  socket_.reset(check(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept"));
}

void Peer::send(std::string_view bytes) const {
  while (!bytes.empty()) {
    bytes.remove_prefix(check(::send(fd(), bytes.data(), bytes.size(), MSG_NOSIGNAL), "send"));
  }
}

std::string Peer::receive(std::size_t count) const {
  std::string bytes(count, 0);
  bytes.resize(check(recv(fd(), bytes.data(), count, MSG_WAITALL), "receive"));
  return bytes;
}

int Peer::unacknowledged() const {
  int count = 0;
  check(ioctl(fd(), SIOCOUTQ, &count), "ask for the queue");
  return count;
}

void Peer::end_output() const { check(shutdown(fd(), SHUT_WR), "shut down"); }

void Peer::reset() {
  const linger at_once{.l_onoff = 1};
  setsockopt(fd(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  socket_.reset();
}

int socket_of(const Ticket& ticket) {
  for (int fd = 0; fd < 1024; ++fd) {
    sockaddr_storage peer{};
    socklen_t length = sizeof peer;
    if (getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &length) == 0 &&
        peer.ss_family == AF_INET && Address::from(peer) == ticket.peer()) {
      return fd;
    }
  }
  throw std::runtime_error("the session has no socket");
}

std::string read_from(Session& session, std::size_t count) {
  std::string bytes(count, 0);
  std::size_t got = 0;
  wait_until([&] {
    const ssize_t more = session.read(std::as_writable_bytes(std::span(bytes)).subspan(got));
    if (more == -EAGAIN) return false;
    if (more < 0) throw std::system_error(static_cast<int>(-more), std::generic_category());
    got += static_cast<std::size_t>(more);
    return more == 0 || got == count;
  });
  return bytes.substr(0, got);
}

void write_to(Session& session, std::string_view bytes) {
  ASSERT_EQ(session.write(std::as_bytes(std::span(bytes))), std::ssize(bytes));
}

FrozenDaemon::FrozenDaemon() : pid_(std::stoi(setting("DAEMON_PID"))) {
  kill(pid_, SIGSTOP);
  // Its threads run on until one of them has taken the signal.
  wait_until([&] {
    std::string state;
    std::ifstream status(fmt::format("/proc/{}/status", pid_));
    while (std::getline(status, state) && !state.starts_with("State:")) {
    }
    return state.ends_with("(stopped)");
  });
}

FrozenDaemon::~FrozenDaemon() { kill(pid_, SIGCONT); }

Stage::Stage(const OwnerOptions& first)
    : without_versions_(first.without_versions),
      owner_(first),
      listener_(owner_.listen(Address::parse(kGateway))) {}

Session Stage::accept() {
  std::vector<Session> sessions;
  wait_until([&] { return !(sessions = owner_.accept(listener_.get(), 1)).empty(); });
  return std::move(sessions[0]);
}

void Stage::restart() {
  listener_.reset();
  owner_.release();
  OwnerOptions next = options();
  next.without_versions = without_versions_;
  owner_ = Owner(next);
  listener_ = owner_.listen(Address::parse(kGateway));
}

Resumed Stage::try_resume(const Ticket& ticket, Position position) {
  const ResumeRequest request{ticket, position};
  Resumed result;
  wait_until([&] {
    result = std::move(owner_.resume(std::span(&request, 1))[0]);
    return result.error != Errc::try_again;
  });
  return result;
}

Session Stage::resume(const Ticket& ticket, Position position) {
  Resumed result = try_resume(ticket, position);
  if (!result.session) throw std::system_error(result.error, "resume");
  return std::move(*result.session);
}

}  // namespace holdfast
