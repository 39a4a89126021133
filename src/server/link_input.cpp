// From the socket to the handler.
#include <limits>
#include <span>
#include <stdexcept>

#include "server/link.hpp"

namespace holdfast::server {
namespace {

// The window closes once this much waits for a handler that is not taking it.
constexpr std::size_t kWaitingInput = std::size_t{256} << 10;
// While the backlog is high, a session may add this part of its limit.
constexpr std::uint64_t kBacklogShares = 256;
// An upstream may add this part, once the backlog is full.
constexpr std::uint64_t kUpstreamShares = 8;

}  // namespace

// The peer may have been acknowledged for input that had to wait.
bool Link::owes_last_input() const {
  return unoffered_ && !paused_ && !is_set_aside() && announced_ && !core_.handshaking() &&
         context_.guard.verdict(saved_) == CrashGuard::kInnocent;
}

// Never an upstream's, which is not dialled again while its last link waits.
bool Link::last_input_waits_for_records() const {
  return owes_last_input() && !outbound_ && !frees_memory_ && !saved_.has(store::kDiscardsInput) &&
         waits_for_records();
}

bool Link::blocked() const {
  if (core_.is(Phase::ended)) return !owes_last_input() || last_input_waits_for_records();
  if (!gets_callbacks()) return true;
  if (saved_.has(store::kDiscardsInput)) return false;
  if (awaits_fin()) return true;
  // An upstream may not read again until its replies are taken, so its input never waits for room.
  return paused_ || (saved_.has(store::kWantsRoom) && !outbound_) || waits_for_records();
}

// An upstream may be what confirms the records, so it waits only for its own.
bool Link::waits_for_records() const {
  const std::uint64_t limit = context_.options.max_record_backlog;
  if (outbound_) return late_record_bytes_ > limit / kUpstreamShares;
  return context_.backlog == Backlog::full || late_record_bytes_ > limit / kBacklogShares;
}

void Link::backlog_changed() {
  if (context_.backlog == Backlog::low) late_record_bytes_ = 0;
  if (context_.backlog != Backlog::full) unread_ = false;
  wake();
}

bool Link::wants_window_closed() const {
  if (saved_.has(store::kDiscardsInput)) return false;
  return paused_ || is_left_unread() || (unoffered_ && saved_.input.size() >= kWaitingInput);
}

bool Link::can_read() const {
  if (!core_.readable() || is_left_unread() || turn_ != Turn::granted) return false;
  if (!wants_window_closed()) return true;
  // What the window has let in is read and committed, or an impatient peer would give up on it.
  // Without the shim the kernel has acknowledged it, and not reading is what closes the window.
  return core_.ticket().is_protected() && saved_.input.size() < context_.options.max_input;
}

void Link::read(std::size_t quantum) {
  const std::size_t before = input().size();
  const std::uint64_t from = core_.read_end();
  const bool was_handshaking = core_.handshaking();
  // Otherwise the socket may have repeated input that became durable since its predecessor broke.
  if (!core_.read(std::span(context_.read_buffer).first(quantum))) return core_.commit();
  changed();
  if (core_.now().input_ended) return set_flags(store::kInputEnded);
  date_read(from);
  if (was_handshaking && !core_.handshaking()) greet();
  const std::size_t count = input().size() - before;
  context_.batch_bytes += count;
  unoffered_ = true;
  // What is left in the read buffer has to be copied, so all of that is offered.
  offer(before > 0 ? 2 * quantum : std::numeric_limits<std::size_t>::max());
  core_.keep_input();
  if (unoffered_) arrivals_.keep(core_.now().consumed + input().size());
  if (peer_backlog_) peer_backlog_->note_read(count, context_.now);
  core_.commit();
}

void Link::offer(std::size_t quantum) {
  for (std::size_t total = 0; can_offer() && total < quantum;) {
    const std::string_view bytes = input();
    std::size_t consumed = 0;
    if (saved_.has(store::kDiscardsInput)) {
      consumed = bytes.size();
    } else if (!bytes.empty()) {
      offering_late_ = ending();
      call(Event::input, [&] {
        consumed = context_.handler.on_message ? offer_message(bytes) : offer_bytes(bytes);
      });
      offering_late_ = false;
      offered_size_ = 0;
      if (consumed > 0) passed(Event::input);
    }
    if (consumed > 0) {
      core_.consume(consumed);
      core_.drop_input_before(core_.now().consumed);
      changed();
    }
    total += consumed;
    // A handler that has just blocked itself gets the same bytes again later.
    const bool stuck = consumed == 0 && !blocked() && !saved_.has(store::kDiscardsInput);
    unoffered_ = consumed < bytes.size() && !stuck;
    if (stuck && bytes.size() >= context_.options.max_input) {
      end(std::make_error_code(std::errc::message_size));
    } else if (stuck && core_.is_bloated()) {
      context_.log("resetting {}: its TLS records carry almost no data", peer().to_string());
      end(Errc::message_too_long);
    }
  }
}

std::size_t Link::offer_bytes(std::string_view bytes) {
  const std::size_t claimed = context_.handler.on_input(*this, bytes);
  if (claimed > bytes.size()) throw std::logic_error("on_input consumed more than it got");
  return claimed;
}

std::size_t Link::offer_message(std::string_view bytes) {
  in_framing_ = true;
  const Frame frame = framing_for(context_.options, outbound_)->find(bytes, searched_);
  in_framing_ = false;
  searched_ = frame.message.empty() ? static_cast<std::uint32_t>(bytes.size()) : 0;
  if (frame.error && !ending()) {
    context_.log("resetting {}: {}", peer().to_string(), frame.error.message());
    end(frame.error);
  } else if (!frame.message.empty()) {
    offered_size_ = static_cast<std::uint32_t>(frame.message.size());
    context_.handler.on_message(*this, frame);
  }
  return frame.message.size();
}

void Link::deliver_end() {
  if (!core_.input_ended() || saved_.has(store::kEndDelivered)) return;
  if (ending() || blocked() || unoffered_) return;
  call(Event::end, [&] {
    set_flags(store::kEndDelivered);
    if (saved_.has(store::kDiscardsInput)) return;
    if (context_.handler.on_end) {
      context_.handler.on_end(*this);
    } else {
      close();
    }
  });
}

}  // namespace holdfast::server
