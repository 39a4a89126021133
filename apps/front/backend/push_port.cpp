#include "backend/push_port.hpp"

#include <fmt/format.h>

#include <charconv>

namespace holdfast::front {

PushPort::PushPort(Counter& counter, Links& links, const Address& address)
    : counter_(counter), links_(links) {
  links.listen(address, kMostClients, *this);
}

void PushPort::on_connected(Link link, Time /*now*/) {
  readers_.try_emplace(link, HttpReader::Reads::requests, Framing::kDefaultLimit);
}

std::size_t PushPort::on_input(Link link, std::string_view input, Time /*now*/) {
  std::string_view rest = input;
  try {
    while (readers_.contains(link)) {
      const auto request = readers_.at(link).read(rest);
      if (!request) return input.size() - rest.size();
      respond(link, push(*request), request->keeps_alive);
    }
  } catch (const BadHttp&) {
    respond(link, "400 Bad Request", false);
  }
  return input.size();
}

std::string_view PushPort::push(const HttpMessage& request) {
  constexpr std::string_view kPrefix = "/terminals/";
  if (request.method != "POST") return "405 Method Not Allowed\r\nAllow: POST";
  if (!request.target.starts_with(kPrefix)) return "404 Not Found";
  std::uint64_t terminal = 0;
  const char* const end = request.target.data() + request.target.size();
  if (std::from_chars(request.target.data() + kPrefix.size(), end, terminal).ptr != end) {
    return "404 Not Found";
  }
  counter_.commit_finished();  // A reply that was read before this goes first.
  Step step = counter_.steps().begin();
  try {
    if (terminal == 0 || !step.send_body(terminal, request.body)) return "404 Not Found";
  } catch (const std::invalid_argument&) {
    return "422 Unprocessable Content";
  }
  return step.commit() ? "202 Accepted" : "503 Service Unavailable";
}

void PushPort::respond(Link link, std::string_view status, bool keeps_alive) {
  links_.write(link,
               fmt::format("HTTP/1.1 {}\r\nContent-Length: 0\r\nConnection: {}\r\n\r\n", status,
                           keeps_alive ? "keep-alive" : "close"),
               !keeps_alive);
  if (!keeps_alive) readers_.erase(link);
}

void PushPort::on_flushed(Link link, Time /*now*/) { links_.close(link); }

void PushPort::on_end(Link link, bool /*is_orderly*/, Time /*now*/) { readers_.erase(link); }

}  // namespace holdfast::front
