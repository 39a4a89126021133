// The PROXY header that leads a balancer's connection. See journal/proxy-protocol.md.
//
// It is input like any other until it is whole: a part of it is saved and acknowledged, or a sender
// that follows Nagle's rule would never send the rest. The ticket then takes its place.
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <utility>

#include "client/stream_core.hpp"
#include "holdfast/proxy_header.hpp"

namespace holdfast::client {

// What follows the header stays in the socket, where it waits for its turn in the order.
std::size_t StreamCore::measure_header(std::span<char> buffer) {
  const auto carried = session_->carried_input();
  std::string_view next(reinterpret_cast<const char*>(carried.data()),
                        std::min(carried.size(), buffer.size()));
  int waiting = 0;
  if (next.empty()) {
    // A failure is reported only once, so it has to be left to the read.
    if (ioctl(session_->fd_for_polling(), FIONREAD, &waiting) != 0 || waiting == 0) return 1;
    const ssize_t count =
        recv(session_->fd_for_polling(), buffer.data(), buffer.size(), MSG_PEEK | MSG_DONTWAIT);
    if (count <= 0) return 1;
    next = {buffer.data(), static_cast<std::size_t>(count)};
  }
  const std::string text =
      std::string(input_.view().substr(0, read_)).append(next.substr(0, ProxyHeader::kLongest));
  const std::size_t size = ProxyHeader::parse(text).size;
  const std::size_t wanted = size != 0 ? size - read_ : next.size();
  if (reading_ == Reading::until_short && std::cmp_equal(wanted, waiting)) note_drained();
  return wanted;
}

void StreamCore::take_header() {
  const ProxyHeader header = ProxyHeader::parse(input_.view());
  header_fault_ = header.fault;
  if (header.size == 0 && input_ended_ && !input_.empty()) header_fault_ = "it is cut short";
  if (header_fault_ != nullptr) return abort(Errc::bad_message);
  // A health check may close with no header, and is then served as any empty connection is.
  if (header.size == 0 && !input_ended_) return;
  session_->take_header(header);
  ticket_ = session_->ticket();
  awaits_header_ = false;
  input_.drop_before(header.size);
  if (!tls_) {
    consumed_ = header.size;
    return;
  }
  tls_->begin_at(header.size);
  receive_records();
}

}  // namespace holdfast::client
