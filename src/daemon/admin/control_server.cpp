#include "daemon/admin/control_server.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/descriptors.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

namespace fs = std::filesystem;
using control::Kind;
using control::Message;

constexpr long kMaxConnectionsOfUser = 600;
constexpr long kMaxConnectionsOfStrangers = 16;  // All users that no service names, together.
constexpr Millis kFirstMessageMs = 5000;
constexpr Millis kOwnerPatienceMs = 60'000;
constexpr int kSendBufferBytes = 2 << 20;
constexpr std::size_t kMostDescriptorsUsed = 16'384;

// How many messages full of descriptors can be in hand at once.
std::ptrdiff_t reserve_descriptors() {
  grow_descriptor_table(kMostDescriptorsUsed);
  const std::size_t usable = std::min(descriptor_limit(), kMostDescriptorsUsed);
  return std::max<std::ptrdiff_t>(
      1, static_cast<std::ptrdiff_t>(usable / 2 / control::kMaxDescriptors));
}

void remove_stale_socket(const fs::path& path) {
  if (!fs::exists(path)) return;
  if (!fs::is_socket(path)) fail("{} exists, and is not a socket", path.native());
  // We have the namespace, so what answers is another's daemon or ours in its last moments.
  for (const Millis give_up_at = now() + 1000; now() < give_up_at; poll(nullptr, 0, 10)) {
    try {
      control::connect_to_daemon(path);
    } catch (const std::system_error&) {
      fs::remove(path);
      return;
    }
  }
  fail("another daemon is serving on {}", path.native());
}

UniqueFd listen_on(const fs::path& path) {
  remove_stale_socket(path);
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  UniqueFd listener(
      check(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "opening the control socket"));
  check(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
        "binding {}", path.native());
  // Anyone may connect. What they may do depends on who the kernel says they are.
  check(chmod(path.c_str(), 0666), "setting the mode of {}", path.native());
  check(listen(listener.get(), SOMAXCONN), "listening on {}", path.native());
  return listener;
}

struct Outcome {
  u32 error = 0;
  std::string text;
};

template <typename Action>
Outcome attempt(Action action) {
  try {
    action();
    return {};
  } catch (const Refusal& refusal) {
    return {static_cast<u32>(refusal.code()), refusal.what()};
  } catch (const std::exception& error) {
    return {static_cast<u32>(Errc::try_again), error.what()};
  }
}

// False once the client has closed its end.
bool receive(const Client& client, Message& message) {
  const std::error_code error = control::receive(client.socket.get(), message);
  if (error == Errc::version_mismatch || error == std::errc::bad_message) {
    throw Refusal(Errc::version_mismatch,
                  "the daemon speaks version {} of the control protocol, "
                  "and this message is not valid in it",
                  control::kVersion);
  }
  return !error;
}

}  // namespace

ControlServer::ControlServer(fs::path path, Datapath& datapath, Owners& owners, Nudges& nudges,
                             AdminHandler admin)
    : path_(std::move(path)),
      datapath_(datapath),
      owners_(owners),
      nudges_(nudges),
      admin_(std::move(admin)),
      listener_(listen_on(path_)),
      room_for_descriptors_(reserve_descriptors()),
      acceptor_([this](const std::stop_token& stop) { accept_all(stop); }) {}

void ControlServer::stop_accepting() {
  acceptor_.request_stop();
  shutdown(listener_.get(), SHUT_RDWR);
  acceptor_.join();
}

bool ControlServer::has_lost_its_name() const { return !fs::exists(path_); }

void ControlServer::listen_again() {
  UniqueFd next = listen_on(path_);
  stop_accepting();
  listener_ = std::move(next);
  acceptor_ = std::jthread([this](const std::stop_token& stop) { accept_all(stop); });
}

ControlServer::~ControlServer() {
  unlink(path_.c_str());
  stop_accepting();
  listener_.reset();
  owners_.hang_up_all();
  for (const Connection& connection : connections_) {
    if (const auto client = connection.client.lock()) shutdown(client->socket.get(), SHUT_RDWR);
  }
}

void ControlServer::accept_all(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "hf-accept");
  while (true) {
    try {
      UniqueFd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (stop.stop_requested()) return;
      check(socket.get(), "accepting on the control socket");
      connections_.remove_if([](const Connection& connection) { return connection.done.load(); });
      admit(std::move(socket));
    } catch (const std::exception& error) {
      log("{}", error.what());
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }
}

void ControlServer::admit(UniqueFd socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  check(getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size), "identifying a client");
  const bool stranger = !datapath_.setup()->config.knows_user(peer.uid);
  const long most = stranger ? kMaxConnectionsOfStrangers : kMaxConnectionsOfUser;
  auto client = std::make_shared<Client>(Client{std::move(socket), peer.uid, Process(peer.pid)});
  if (std::ranges::count_if(connections_, [&](const Connection& other) {
        return stranger ? other.stranger : other.uid == peer.uid;
      }) >= most) {
    send_reply(*client, static_cast<u32>(stranger ? Errc::not_permitted : Errc::table_full),
               fmt::format("this user has reached the limit of {} control connections", most), 0);
    return;
  }
  Connection& connection = connections_.emplace_back();
  connection.client = client;
  connection.uid = peer.uid;
  connection.stranger = stranger;
  try {
    connection.thread = std::jthread([this, client, &connection]() mutable {
      serve(client);
      shutdown(client->socket.get(), SHUT_RDWR);
      client.reset();
      connection.done = true;
    });
  } catch (...) {
    connections_.pop_back();
    throw;
  }
}

void ControlServer::serve(const std::shared_ptr<Client>& client) {
  pthread_setname_np(pthread_self(), "hf-control");
  const Outcome outcome = attempt([&] {
    Message first;
    if (!wait_for(*client, POLLIN, kFirstMessageMs) || !receive(*client, first)) return;
    if (first.kind == Kind::hello) return serve_owner(client, std::move(first));
    if (first.kind != Kind::admin) throw Refusal(Errc::not_permitted, "say hello first");
    first.descriptors.clear();
    admin_(*client, first.text());
  });
  if (outcome.error != 0) send_reply(*client, outcome.error, outcome.text, kFirstMessageMs);
}

void ControlServer::serve_owner(const std::shared_ptr<Client>& client, Message hello) {
  OwnerService service(client, datapath_, owners_, nudges_);
  service.hello(hello);
  hello.descriptors.clear();  // Or the call socket would outlive its owner.
  setsockopt(client->socket.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kSendBufferBytes,
             sizeof kSendBufferBytes);
  for (bool open = true; open && wait_for(*client, POLLIN, -1);) {
    room_for_descriptors_.acquire();
    // The sockets are closed before the reply, so that the library's close is always the last.
    const Outcome outcome = attempt([&] {
      Message request;
      open = receive(*client, request);
      if (open) service.handle(request);
    });
    room_for_descriptors_.release();
    if (outcome.error == static_cast<u32>(Errc::no_daemon)) return;
    open = open && send_reply(*client, outcome.error, outcome.text, kOwnerPatienceMs);
  }
}

}  // namespace holdfast::daemon
