// Usage: holdfast-bench-server http|tcp ADDRESS:PORT BYTES LONGEST_MS JOURNAL
//
// The unchanged server of bench/switch's routes http and tcp, where it stands in for the issuer. It
// approves each payment after a random time, and notes that first. Over HTTP the note's `due` has a
// hash of the Idempotency-Key. Any number of these can share the address and the journal.
#include <fcntl.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <iostream>
#include <map>
#include <random>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/descriptors.hpp"
#include "peer.hpp"
#include "wire.hpp"

namespace payments {
namespace {

class Server {
 public:
  Server(bool is_http, const holdfast::Address& address, std::size_t bytes, Nanos longest,
         const char* journal)
      : is_http_(is_http),
        bytes_(bytes),
        longest_(longest),
        journal_(check(open(journal, O_WRONLY | O_APPEND | O_CREAT, 0600), "opening {}", journal)),
        listener_(check(socket(address.family(), SOCK_STREAM | SOCK_NONBLOCK, 0), "a socket")) {
    turn_on(listener_.get(), SOL_SOCKET, SO_REUSEADDR);
    turn_on(listener_.get(), SOL_SOCKET, SO_REUSEPORT);
    turn_on(listener_.get(), IPPROTO_TCP, TCP_NODELAY);
    attach(bind, listener_.get(), address);
    check(listen(listener_.get(), SOMAXCONN), "listening");
    watch(listener_.get(), 0);
  }

  [[noreturn]] void serve() {
    for (std::array<epoll_event, 256> events{};; answer()) {
      const int count =
          epoll_wait(poller_.get(), events.data(), events.size(), pending_.empty() ? -1 : 1);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        event.data.u64 == 0 ? accept_all() : receive(event.data.u64);
      }
    }
  }

 private:
  struct Link {
    holdfast::UniqueFd socket;
    std::string input;
  };

  void watch(int descriptor, std::uint64_t link) {
    epoll_event event{EPOLLIN, {.u64 = link}};
    check(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, descriptor, &event), "watching a socket");
  }

  void accept_all() {
    while (holdfast::UniqueFd socket{accept(listener_.get(), nullptr, nullptr)}) {
      watch(socket.get(), ++last_link_);
      links_[last_link_].socket = std::move(socket);
    }
  }

  static std::string_view field(std::string_view head, std::string_view name) {
    head.remove_prefix(head.find(name) + name.size());
    return head.substr(0, head.find('\r'));
  }

  // The front sends a link's next request only after the last one's reply.
  void receive(std::uint64_t link) {
    std::array<char, 4096> buffer;
    auto& [socket, input] = links_.at(link);
    const ssize_t got = recv(socket.get(), buffer.data(), buffer.size(), 0);
    if (got <= 0) return void(links_.erase(link));
    const std::string_view request = input.append(buffer.data(), got);
    const std::size_t end = request.find(is_http_ ? "\r\n\r\n" : "\n");
    if (end == std::string_view::npos) return;
    const std::string_view body = is_http_ ? request.substr(end + 4) : request.substr(0, end);
    if (is_http_ && body.size() < number_in(field(request, "Content-Length: "))) return;
    const auto [what, rest] = split(body);
    Entry entry{.id = number_in(rest), .outcome = Entry::debited, .began = drill::now()};
    if (what != "pay" || rest != payload(entry.id, bytes_)) {
      throw std::runtime_error("a wrong request: " + input);
    }
    if (is_http_) entry.due = std::hash<std::string_view>()(field(request, "Idempotency-Key: "));
    pending_.emplace(entry.began + std::uniform_int_distribution<Nanos>(0, longest_)(random_),
                     std::pair(link, entry));
    input.clear();
  }

  void answer() {
    const Nanos now = drill::now();
    const auto due = std::ranges::subrange(pending_.begin(), pending_.upper_bound(now));
    for (auto& [when, payment] : due) {
      payment.second.answered = now;
      // A kill could cut a write that crosses a page.
      const std::array<Entry, 2> padded{payment.second};
      check(write(journal_.get(), padded.data(), kNoteBytes), "writing the journal");
      const auto link = links_.find(payment.first);
      if (link == links_.end()) continue;
      const std::string body = "approved " + payload(payment.second.id, bytes_);
      const std::string reply =
          is_http_
              ? fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body)
              : body + "\n";
      send(link->second.socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
    }
    pending_.erase(due.begin(), due.end());
  }

  static constexpr std::size_t kNoteBytes = 64;  // As in back_end.py.

  const bool is_http_;
  const std::size_t bytes_;
  const Nanos longest_;
  const holdfast::UniqueFd journal_;
  const holdfast::UniqueFd listener_;
  const holdfast::UniqueFd poller_{epoll_create1(0)};
  std::uint64_t last_link_ = 0;
  std::unordered_map<std::uint64_t, Link> links_;
  std::multimap<Nanos, std::pair<std::uint64_t, Entry>> pending_;
  std::mt19937_64 random_{std::random_device{}()};
};

}  // namespace
}  // namespace payments

int main(int count, char** arguments) try {
  if (count != 6) throw std::invalid_argument("bench/switch runs this program");
  holdfast::use_hard_descriptor_limit();
  holdfast::grow_descriptor_table();
  payments::Server(std::string_view(arguments[1]) == "http", holdfast::Address::parse(arguments[2]),
                   std::stoul(arguments[3]), drill::from_millis(std::stod(arguments[4])),
                   arguments[5])
      .serve();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
