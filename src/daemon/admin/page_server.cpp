#include "daemon/admin/page_server.hpp"

#include <absl/strings/str_split.h>
#include <netinet/in.h>
#include <poll.h>

#include <array>

#include "base/check.hpp"

namespace holdfast::daemon {
namespace {

constexpr std::size_t kMostVisits = 64;
constexpr std::size_t kMostRequestBytes = 16'384;
constexpr Millis kVisitMs = 10'000;  // A scrape's usual time-out.
constexpr int kLongestWaitMs = 1000;

UniqueFd listen_on(const Address& address) {
  UniqueFd listener(check(socket(address.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                          "opening a socket"));
  const int on = 1;
  const int off = 0;
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(listener.get(), IPPROTO_IP, IP_FREEBIND, &on, sizeof on);  // We precede the network.
  setsockopt(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof off);
  sockaddr_storage name{};
  const socklen_t size = address.to_sockaddr(name);
  check(bind(listener.get(), reinterpret_cast<const sockaddr*>(&name), size), "binding");
  check(listen(listener.get(), SOMAXCONN), "listening");
  return listener;
}

std::string head(std::string_view status, std::string_view type = "text/plain",
                 std::size_t length = 0) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n", status,
      type, length);
}

}  // namespace

PageServer::PageServer(const Address& address, Page page)
    : page_(std::move(page)),
      listener_(listen_on(address)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void PageServer::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "hf-metrics");
  const std::stop_callback wake(stop, [&] { shutdown(listener_.get(), SHUT_RDWR); });
  while (!stop.stop_requested()) {
    std::vector<pollfd> sources{{listener_.get(), POLLIN, 0}};
    for (const Visit& each : visits_) {
      sources.push_back({each.socket.get(), each.is_answered ? short{POLLOUT} : short{POLLIN}, 0});
    }
    poll(sources.data(), sources.size(), kLongestWaitMs);
    auto source = sources.begin();
    for (auto each = visits_.begin(); each != visits_.end() && !stop.stop_requested();) {
      const bool goes_on = ((++source)->revents == 0 || advance(*each)) && now() < each->deadline;
      each = goes_on ? std::next(each) : visits_.erase(each);
    }
    if (sources.front().revents != 0 && !stop.stop_requested()) admit();
  }
}

// The oldest gives way, since a scraper asks at once and idlers would otherwise keep it out.
void PageServer::admit() {
  UniqueFd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) {
    poll(nullptr, 0, 10);  // The daemon may be out of descriptors.
    return;
  }
  if (visits_.size() == kMostVisits) visits_.pop_front();
  visits_.push_back({std::move(socket), now() + kVisitMs});
}

bool PageServer::advance(Visit& visit) {
  if (!visit.is_answered) {
    std::array<char, kMostRequestBytes> room{};
    const ssize_t got = recv(visit.socket.get(), room.data(), room.size() - visit.text.size(), 0);
    if (got <= 0) return got < 0 && errno == EAGAIN;
    visit.text.append(room.data(), got);
    if (visit.text.find("\r\n\r\n") == std::string::npos) return visit.text.size() < room.size();
    visit.text = answer(visit.text);
    visit.is_answered = true;
    visit.deadline = now() + kVisitMs;
  }
  const ssize_t sent = send(visit.socket.get(), visit.text.data(), visit.text.size(), MSG_NOSIGNAL);
  if (sent < 0) return errno == EAGAIN;
  visit.text.erase(0, sent);
  return !visit.text.empty();
}

std::string PageServer::answer(std::string_view request) const {
  const std::vector<std::string> words =
      absl::StrSplit(std::string(request.substr(0, request.find('\r'))), ' ');
  if (words.size() != 3 || (words[0] != "GET" && words[0] != "HEAD"))
    return head("400 Bad Request");
  if (words[1].substr(0, words[1].find('?')) != page_.path) return head("404 Not Found");
  try {
    const std::string body = page_.make();
    return head("200 OK", page_.content_type, body.size()) + (words[0] == "GET" ? body : "");
  } catch (const std::exception&) {
    return head("500 Internal Server Error");
  }
}

}  // namespace holdfast::daemon
