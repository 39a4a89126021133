// From the disk to the peer: acknowledgments, output and the close.
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <span>

#include "server/link.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;

constexpr auto kTrimDelay = 250ms;
// Output is trimmed after a write, without waiting, when this much of it may be acknowledged.
constexpr std::uint64_t kTrimBytes = std::uint64_t{128} << 10;
// Every byte that the kernel holds is also held here and rewritten by each checkpoint.
constexpr int kUnsentInKernel = 256 << 10;

}  // namespace

bool Link::can_send() const { return !ending() && !saved_.has(store::kOutputEnded); }

std::size_t Link::room() const {
  const std::uint64_t unwritten = saved_.output.end() - written_;
  return can_send() && unwritten < allowance_ ? allowance_ - unwritten : 0;
}

// Wherever room() can fall, since a handler that finds it zero waits for on_drain.
void Link::note_room() {
  if (can_send() && room() == 0) set_flags(store::kWantsRoom);
}

// Waiting for half keeps a slow reader from costing a callback for each few bytes.
bool Link::can_drain() const {
  return saved_.has(store::kWantsRoom) && !ending() &&
         saved_.output.end() - written_ <= allowance_ / 2;
}

void Link::drain() {
  saved_.flags &= ~store::kWantsRoom;
  changed();
  if (context_.handler.on_drain && can_send()) call(context_.handler.on_drain);
}

std::optional<Commit> Link::synced(const store::Durable& durable) {
  const store::Durable before = std::exchange(durable_, durable);
  const bool input_ended = (durable.flags & store::kInputEnded) != 0;
  const bool advanced = durable.input_end > before.input_end ||
                        input_ended != ((before.flags & store::kInputEnded) != 0);
  if (!advanced || !session_ || ending()) return std::nullopt;
  const bool reply_follows = writable_bytes() > 0 && !socket_full_;
  return Commit{&*session_, durable.input_end, {input_ended, reply_follows}};
}

void Link::flush() {
  if (!session_ || ending()) return;
  if (writable_bytes() > 0 && !socket_full_) write();
  if (can_drain()) queue_for_bulk();
  if (ending() || writable_bytes() > 0 || (durable_.flags & store::kOutputEnded) == 0) return;
  try {
    if (!fin_sent_) {
      session_->end_output();
      fin_sent_ = true;
      trim_later();
    }
    close_if_finished();
  } catch (const std::system_error& error) {
    socket_failed(error.code());
  }
}

void Link::write() {
  const std::string_view bytes = saved_.output.from(written_).substr(0, writable_bytes());
  tune_socket(bytes.size());
  const ssize_t sent = session_->write(std::as_bytes(std::span(bytes)));
  if (sent < 0 && sent != -EAGAIN) {
    return socket_failed({static_cast<int>(-sent), std::generic_category()});
  }
  const std::size_t taken = std::max<ssize_t>(sent, 0);
  written_ += taken;
  socket_full_ = taken < bytes.size();
  if (socket_full_) {
    allowance_ = std::max(kLeastAllowance, allowance_ - (allowance_ / 4));
    note_room();
  } else if (saved_.has(store::kWantsRoom)) {
    allowance_ = std::min<std::size_t>(std::size_t{2} * allowance_, context_.bulk_budget);
  }
  if (written_ - saved_.output.begin() >= kTrimBytes) trim();
  trim_later();
}

// Done here rather than on resuming, where most sessions would pay for options that they never use.
void Link::tune_socket(std::size_t bytes) {
  const auto set = [this](int option, int value) {
    setsockopt(session_->fd(), IPPROTO_TCP, option, &value, sizeof value);
  };
  if (!std::exchange(no_delay_, true)) set(TCP_NODELAY, 1);
  if (bytes >= kLeastAllowance && !std::exchange(unsent_limited_, true)) {
    set(TCP_NOTSENT_LOWAT, kUnsentInKernel);
  }
}

void Link::trim_later() {
  if (!std::exchange(in_trims_, true)) {
    context_.agenda.trims.emplace_back(context_.now + kTrimDelay, id());
  }
}

void Link::trim_when_due() {
  in_trims_ = false;
  if (!session_ || ending()) return;
  trim();
  flush();
}

void Link::trim() {
  Acknowledged acknowledged;
  try {
    acknowledged = session_->acknowledged();
  } catch (const std::system_error& error) {
    return socket_failed(error.code());
  }
  drop_output_before(std::min(acknowledged.offset, written_));
  if (written_ > saved_.output.begin() || (fin_sent_ && !acknowledged.ended)) trim_later();
}

void Link::drop_output_before(std::uint64_t offset) {
  if (offset <= saved_.output.begin()) return;
  saved_.output.drop_before(offset);
  context_.store.trimmed();
}

void Link::close_if_finished() {
  const bool input_over = (durable_.flags & (store::kEndDelivered | store::kDiscardsInput)) != 0;
  if (!input_over || !input_settled() || can_read() || !session_->acknowledged().ended) return;
  context_.poller.remove(session_->fd());
  session_->close();
  session_.reset();
  --context_.sockets;
  fail(Errc::finished);
}

}  // namespace holdfast::server
