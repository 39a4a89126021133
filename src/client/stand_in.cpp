#include "client/stand_in.hpp"

#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <mutex>
#include <span>
#include <unordered_map>

#include "base/check.hpp"
#include "base/random.hpp"
#include "client/spare_descriptor.hpp"
#include "client/tcp_socket.hpp"

namespace holdfast::client {
namespace {

constexpr const char* kDoing = "make a stream's descriptor";

// An abstract address.
class Name {
 public:
  explicit Name(std::uint64_t number) {
    fmt::format_to(&name_.sun_path[1], "holdfast-{:x}", number);
  }

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&name_); }
  static constexpr socklen_t kSize = sizeof(sockaddr_un);

 private:
  sockaddr_un name_{.sun_family = AF_UNIX};
};

UniqueFd open_socket(std::uint64_t name) {
  UniqueFd made(check(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), kDoing));
  check(bind(made.get(), Name(name).get(), Name::kSize), kDoing);
  return made;
}

// Leaving a peer empties the socket's own queue.
bool connect_to(int socket, std::uint64_t name) {
  return connect(socket, Name(name).get(), Name::kSize) == 0;
}

bool send_to(int socket, std::uint64_t name) {
  return sendto(socket, "", 0, MSG_DONTWAIT | MSG_NOSIGNAL, Name(name).get(), Name::kSize) == 0;
}

// One sender's buffer may be smaller than the queue, so it is full once a new sender is refused.
void fill(std::uint64_t name) {
  for (bool took_any = true; took_any;) {
    const UniqueFd sender = open_socket(random_id());
    for (took_any = false; send_to(sender.get(), name);) took_any = true;
    check(errno == EAGAIN ? 0 : -1, kDoing);
  }
}

}  // namespace

// A stand-in is connected to one or the other. Both refuse what is written to it.
struct StandIn::Peers {
  Peers() {
    fill(full);
    for (const UniqueFd& each : sockets) check(shutdown(each.get(), SHUT_RD), kDoing);
  }

  const std::uint64_t full = random_id();
  const std::uint64_t empty = random_id();
  const std::array<UniqueFd, 2> sockets{open_socket(full), open_socket(empty)};
};

// It is never destroyed, since other threads may go on during exit(). A forked child makes its own.
class StandIn::Relay {
 public:
  static Relay* if_made() {
    Relay* const seen = present_.load();
    return seen != nullptr && !seen->fork_guard_.forked() ? seen : nullptr;
  }

  static Relay& get() {
    Relay* seen = present_.load();
    if (seen != nullptr && !seen->fork_guard_.forked()) return *seen;
    auto made = std::make_unique<Relay>();
    made->parents_ = seen;
    return present_.compare_exchange_strong(seen, made.get()) ? *made.release() : *seen;
  }

  // These two require `mutex`. Events are taken only under it, so none is shown after its pump().
  void pass_on_events() {
    std::array<epoll_event, 256> events;  // NOLINT(*-member-init): filled by the kernel.
    const int count = epoll_wait(set.get(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      const auto found = members.find(std::uint64_t{event.data.u64});
      if (found != members.end()) found->second->show(event.events);
    }
  }

  void start() {
    if (started_) return;
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);  // The program's signals stay with its own threads.
    pthread_t thread{};
    errno = pthread_create(&thread, nullptr, run, this);
    started_ = errno == 0;
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    check(started_ ? 0 : -1, kDoing);
    pthread_detach(thread);
  }

  std::mutex mutex;
  const UniqueFd set{check(epoll_create1(EPOLL_CLOEXEC), kDoing)};
  SpareDescriptor spare;
  std::unordered_map<std::uint64_t, StandIn*> members;
  std::weak_ptr<const Peers> peers;

 private:
  static void* run(void* relay) {
    Relay& self = *static_cast<Relay*>(relay);
    for (pollfd source{.fd = self.set.get(), .events = POLLIN}; source.revents != POLLNVAL;) {
      poll(&source, 1, -1);
      const std::scoped_lock lock(self.mutex);
      self.pass_on_events();
    }
    return nullptr;
  }

  static inline std::atomic<Relay*> present_ = nullptr;
  const ForkGuard fork_guard_;
  const Relay* parents_ = nullptr;
  bool started_ = false;
};

StandIn::StandIn() : relay_(Relay::get()), name_(random_id()) {
  socket_ = open_socket(name_);
  socklen_t size = sizeof cookie_;
  check(getsockopt(fd(), SOL_SOCKET, SO_COOKIE, &cookie_, &size), kDoing);
  const std::scoped_lock lock(relay_.mutex);
  relay_.start();
  peers_ = relay_.peers.lock();
  // A name is known only in its own network namespace.
  if (!peers_ || !connect_to(fd(), peers_->full)) {
    relay_.peers = peers_ = std::make_shared<Peers>();
    check(connect_to(fd(), peers_->full) ? 0 : -1, kDoing);
  }
  relay_.members.emplace(cookie_, this);
}

StandIn::~StandIn() {
  std::unique_lock lock(relay_.mutex, std::defer_lock);
  if (!fork_guard_.forked()) {
    lock.lock();
    relay_.members.erase(cookie_);
  }
  if (!has_cookie(fd(), cookie_)) socket_.release();
}

int StandIn::set() const { return relay_.set.get(); }

// A loop such as Asio's closes the descriptors that it is given, and the number may be reused.
template <typename Change>
void StandIn::change(Change how) {
  const auto if_own = [&](int pinned) {
    if (!has_cookie(pinned, cookie_)) return false;
    if (!broken_ && !hung_up_ && how(pinned)) return true;
    shutdown(pinned, SHUT_RDWR);  // Every loop hears of that, whatever it polls for.
    return hung_up_;
  };
  // Closing a duplicate of a file would drop its locks.
  if (!has_cookie(fd(), cookie_) || !relay_.spare.with_duplicate(fd(), if_own)) broken_ = true;
}

void StandIn::show(std::uint32_t events) {
  if ((events & EPOLLERR) != 0) hung_up_ = true;
  // Each event makes a new edge. Only a socket with no peer can send to itself.
  change([&](int socket) {
    const sockaddr nobody{.sa_family = AF_UNSPEC};
    return connect(socket, &nobody, sizeof nobody) == 0 && send_to(socket, name_) &&
           connect_to(socket, peers_->empty);
  });
}

bool StandIn::clear() {
  if (fork_guard_.forked()) return true;
  const std::scoped_lock lock(relay_.mutex);
  relay_.pass_on_events();
  change([&](int socket) { return connect_to(socket, peers_->full); });
  return !broken_;
}

void StandIn::pass_on_events() {
  Relay* const relay = Relay::if_made();
  if (relay == nullptr) return;
  const std::scoped_lock lock(relay->mutex);
  relay->pass_on_events();
}

}  // namespace holdfast::client
