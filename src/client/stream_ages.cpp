#include "client/stream_ages.hpp"

#include "client/shim.hpp"
#include "client/version_record_impl.hpp"
#include "client/waiting_input.hpp"

namespace holdfast::client {
namespace {

std::uint64_t end_of_input(const StreamCore& core) {
  return core.now().consumed + core.input().size();
}

}  // namespace

WaitingInput::Status StreamAges::ask_filter(StreamCore& core) {
  const std::shared_ptr<Shim> shim = core.admitted() ? core.record().impl().shim() : nullptr;
  const WaitingInput::Status status =
      look_at_input(shim.get(), WaitingInput::Name::of(core.ticket()))
          .value_or(WaitingInput::Status{});
  peer_closed_ = peer_closed_ || status.peer_closed;
  return status;
}

void StreamAges::date_loaded_input(StreamCore& core) {
  if (core.input().empty() || arrivals_.oldest() != order::kNever) return;
  const Clock::time_point since = ask_filter(core).waits_since;
  if (since != order::kLongAgo) arrivals_.keep(end_of_input(core), since);
}

void StreamAges::begin_reading(StreamCore& core) {
  if (core.session() != nullptr) arrivals_.note_empty(std::exchange(emptied_at_, Clock::now()));
}

void StreamAges::note_read(StreamCore& core, std::uint64_t from) {
  if (!arrivals_.can_date(from, emptied_at_)) {
    const WaitingInput::Status status = ask_filter(core);
    const Clock::time_point since = status.arrived > from ? status.uncommitted_since : emptied_at_;
    arrivals_.note_answer(since, status.arrived, emptied_at_);
  }
  arrivals_.keep(end_of_input(core));
}

std::chrono::milliseconds StreamAges::of_input(const StreamCore& core) const {
  if (core.input().empty()) return {};
  const Clock::time_point now = Clock::now();
  const Clock::time_point arrival = arrivals_.time_of(core.now().consumed + 1);
  if (arrival != order::kNever)
    return floor<std::chrono::milliseconds>(now - std::min(arrival, now));
  // The input of a row that was never resumed must not pass for new.
  const std::uint64_t now_ms = wall_clock_ms();
  return std::chrono::milliseconds(now_ms - std::min(now_ms, decode(core.ticket()).made_at_ms));
}

}  // namespace holdfast::client
