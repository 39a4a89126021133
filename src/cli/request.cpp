#include "cli/request.hpp"

#include <poll.h>

#include "daemon/sys/common.hpp"

namespace holdfast::cli {
namespace {

constexpr int kPatienceSeconds = 20;

control::Message next_reply(int socket, bool patient) {
  pollfd source{socket, POLLIN, 0};
  if (poll(&source, 1, patient ? -1 : kPatienceSeconds * 1000) == 0) {
    daemon::fail("the daemon has not answered for {} s; is it frozen?", kPatienceSeconds);
  }
  control::Message reply;
  std::error_code error = control::receive(socket, reply);
  // A daemon that refuses before reading leaves a reset in front of its reason.
  if (error == std::errc::connection_reset) error = control::receive(socket, reply);
  if (error == std::errc::connection_reset) {
    throw std::system_error(Errc::no_daemon, "the daemon stopped before it answered");
  }
  if (error) daemon::fail("reading the daemon's answer: {}", error.message());
  if (reply.value != 0) daemon::fail("{}", reply.text());
  return reply;
}

}  // namespace

void ask(const Json& request, const std::function<void(std::string_view)>& on_line,
         const std::string& path) {
  const UniqueFd socket = control::connect_to_daemon(path);
  const std::string text = daemon::to_text(request);
  if (control::send(socket.get(), control::Kind::admin, 0, std::as_bytes(std::span(text))) ==
      std::errc::message_size) {
    daemon::fail("the arguments are too long");
  }
  // A change goes ahead whether or not we wait, so giving up on one would only mislead.
  const Json& command = request.at("command");
  const bool patient = command != "status" && command != "sessions" && command != "resets";
  for (std::string pending;;) {
    const control::Message reply = next_reply(socket.get(), patient);
    if (reply.body.empty()) return;
    pending += reply.text();
    std::size_t begin = 0;
    for (std::size_t end = 0; (end = pending.find('\n', begin)) != std::string::npos;
         begin = end + 1) {
      on_line(std::string_view(pending).substr(begin, end - begin));
    }
    pending.erase(0, begin);
  }
}

Json ask(const Json& request) {
  Json answer;
  ask(request, [&](std::string_view line) { answer = Json::parse(line); });
  return answer;
}

}  // namespace holdfast::cli
