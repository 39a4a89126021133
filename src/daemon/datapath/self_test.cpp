#include "daemon/datapath/self_test.hpp"

#include <poll.h>

#include "base/check.hpp"
#include "control/convert.hpp"

namespace holdfast::daemon {
namespace {

using control::DetailedCall;
using protocol::Op;
using protocol::Status;

constexpr int kPatienceMs = 1000;
constexpr u64 kStoreId = 1;

template <typename Value>
void set_option(const UniqueFd& socket, int name, const Value& value) {
  check(setsockopt(socket.get(), SOL_SOCKET, name, &value, sizeof value),
        "setting a socket option");
}

UniqueFd open_socket(u32 mark) {
  UniqueFd socket(
      check(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "opening a socket"));
  set_option(socket, SO_MARK, mark);
  set_option(socket, SO_REUSEADDR, 1);
  set_option(socket, SO_LINGER, linger{1, 0});
  return socket;
}

void bind_to(const UniqueFd& socket, const Address& address) {
  sockaddr_storage name{};
  const socklen_t size = address.to_sockaddr(name);
  check(bind(socket.get(), reinterpret_cast<const sockaddr*>(&name), size), "binding");
}

void await(const UniqueFd& socket, short event, const char* what) {
  pollfd source{socket.get(), event, 0};
  if (poll(&source, 1, kPatienceMs) != 1 || source.revents != event) fail("{} failed", what);
}

void connect_to(const UniqueFd& socket, const Address& address, const char* what) {
  sockaddr_storage name{};
  const socklen_t size = address.to_sockaddr(name);
  if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&name), size) < 0 &&
      errno != EINPROGRESS) {
    check(-1, "{} failed", what);
  }
  await(socket, POLLOUT, what);
}

void pass_byte(const UniqueFd& from, const UniqueFd& to, char byte, const char* what) {
  check(send(from.get(), &byte, 1, MSG_NOSIGNAL), "{} failed", what);
  await(to, POLLIN, what);
  char got = 0;
  if (recv(to.get(), &got, 1, 0) != 1 || got != byte) fail("{} gave the wrong byte", what);
}

// A service and an owner that exist only in the filter, and only for the test.
class Rehearsal {
 public:
  explicit Rehearsal(Datapath& datapath) : datapath_(datapath), setup_(datapath.setup()) {}

  void run() {
    UniqueFd server = open_session();
    pass_byte(peer_, server, 'a', "sending to the server");
    session_.call.input = 1;
    expect_ok(calls_.call_one(Op::update, session_.call), "commit");
    server.reset();
    server = splice();
    pass_byte(server, peer_, 'b', "sending to the peer after the splice");
    pass_byte(peer_, server, 'c', "sending to the server after the splice");
  }

  void clean_up() {
    peer_.reset();
    protocol::Call end{
        .flow = session_.call.flow, .reason = Reason::aborted, .id = session_.call.id};
    if (end.id != 0) datapath_.call(Op::reset, {&end, 1});
    (*setup_->tables)["hf_callers"].erase(calls_.cookie());
    write_services(*setup_);
  }

 private:
  static void expect_ok(Status status, const char* name) {
    if (status != Status::ok) fail("the {} call gave status {}", name, static_cast<int>(status));
  }

  void call(Op op, const char* name) {
    calls_.call(op, std::span(&session_, 1));
    expect_ok(session_.call.status, name);
  }

  UniqueFd open_session() {
    const UniqueFd listener = open_socket(setup_->settings.mark);
    datapath_.guard_input(listener.get());
    bind_to(listener, parse_ip(kSelfTestIp));
    check(listen(listener.get(), 1), "listening");
    const Address local = Address::local_of(listener.get());
    Setup with_test = *setup_;
    with_test.services[kSelfTestService] = {
        .name = "(self-test)", .address = local, .ports = {local.port}, .hold_seconds = 1};
    write_services(with_test);
    (*setup_->tables)["hf_callers"].put(
        calls_.cookie(), filter::Caller{kStoreId, kSelfTestService, filter::Role::owner});

    // This connection is untracked, so it shows whether the calls may be.
    try {
      connect_to(peer_, local, "connecting");
    } catch (const std::exception&) {
      datapath_.untrack_calls(false);
      throw;
    }
    datapath_.untrack_calls(true);
    await(listener, POLLIN, "accepting");
    UniqueFd server(check(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC),
                          "accepting"));
    session_.call.flow = control::flow_of(local, Address::peer_of(server.get()));
    session_.detail.splice.cookie = control::cookie_of(server.get());
    call(Op::claim, "claim");
    return server;
  }

  UniqueFd splice() {
    UniqueFd server = open_socket(setup_->settings.mark);
    datapath_.guard_input(server.get());
    session_.call = {.flow = session_.call.flow, .id = session_.call.id};
    session_.call.input = 1;
    session_.detail.splice = {.cookie = control::cookie_of(server.get())};
    call(Op::arm, "arm");
    bind_to(server, control::local_of(session_.call.flow));
    connect_to(server, control::peer_of(session_.call.flow), "the splice's handshake");
    call(Op::settle, "settle");
    return server;
  }

  Datapath& datapath_;
  std::shared_ptr<const Setup> setup_;
  control::CallSocket calls_;
  UniqueFd peer_ = open_socket(0);
  DetailedCall session_{};
};

}  // namespace

std::string run_self_test(Datapath& datapath) {
  const auto refusals = [&] {
    return datapath.setup()->tables->counters().at(
        static_cast<u32>(filter::Counter::drop_table_full));
  };
  const u64 refusals_before = refusals();
  Rehearsal rehearsal(datapath);
  std::string problem;
  try {
    rehearsal.run();
  } catch (const std::exception& error) {
    problem = fmt::format("{}: {}", error.what(),
                          refusals() != refusals_before
                              ? "the table is full"
                              : "does a firewall drop packets on the loopback device, or those "
                                "that conntrack calls `untracked`?");
  }
  rehearsal.clean_up();
  return problem;
}

}  // namespace holdfast::daemon
