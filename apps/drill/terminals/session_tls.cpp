// A terminal inside TLS. Its stream positions count the bytes of records, as TCP does.
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "terminals/session.hpp"
#include "terminals/socket.hpp"

namespace drill {
namespace {

std::array<std::uint8_t, 64 << 10> clear_buffer;

}  // namespace

void Session::decrypt(std::span<const std::uint8_t> records, Nanos time) {
  tls_->receive(records);
  for (bool more = true; more && socket_;) {
    const auto clear = tls_->read(clear_buffer);
    if (!clear) return end(Ending::wrong_bytes, "TLS failed");
    if (state_ == State::connecting && tls_->established()) {
      handshake_end_ = written_ + tls_->outbox().size();
      opened();
    }
    if (!clear->empty()) check_replies(*clear, time);
    more = clear->size() == clear_buffer.size();
  }
}

bool Session::send_records() {
  std::string& outbox = tls_->outbox();
  if (outbox.empty() || !writable_) return outbox.empty();
  const ssize_t sent = send(fd(), outbox.data(), outbox.size(), MSG_NOSIGNAL);
  const int error = errno;
  written_ += static_cast<std::size_t>(std::max<ssize_t>(sent, 0));
  outbox.erase(0, std::max<ssize_t>(sent, 0));
  writable_ = outbox.empty();
  if (sent < 0 && error != EAGAIN) fail(error);
  return writable_;
}

// In TLS 1.3 the terminal has finished before the gateway has. It knows that the gateway has saved
// the handshake when the last byte of it is acknowledged. A terminal that first looks at its socket
// after the RST has not even begun its handshake, and has no client yet.
bool Session::in_handshake() const {
  if (setting_.scenario.gateway.tls == TlsVersion::none) return false;
  return state_ == State::connecting ||
         written_ - std::min(written_, queued_bytes(fd(), SIOCOUTQ)) < handshake_end_;
}

}  // namespace drill
