#include "engine/slot.hpp"

#include <utility>

#include "engine/undelivered.hpp"
#include "holdfast/error.hpp"

namespace holdfast::engine {

using Phase = ports::Line::Phase;

Slot::Slot(std::unique_ptr<ports::StoredSession> stored, std::unique_ptr<ports::Line> line,
           const Options& options, order::InputHorizon& horizon)
    : stored_(std::move(stored)),
      line_(std::move(line)),
      options_(options),
      inbox_(*line_, stored_->progress, options.framing),
      source_(horizon, line_->is_upstream()) {}

bool Slot::is_refuted() const {
  return is(Phase::ended) && (progress().stale || line_->error() == Errc::stale_store);
}

bool Slot::can_send() const {
  return (is(Phase::held) || is(Phase::open)) && !line_->output_ended() && !progress().aborted;
}

bool Slot::read() {
  if (!is_full()) unread_since_ = kNever;
  const Time since = line_->read();
  if (since != kNever) inbox_.has_read(since);
  return since != kNever;
}

Event Slot::event(Kind kind, std::uint64_t sequence) const {
  return {.id = {Subject::session(id()), kind, sequence},
          .state = stored_->streams.state.view(),
          .from_upstream = line_->is_upstream()};
}

std::optional<Event> Slot::next() const {
  if (!is_current() || out_ >= (progress().opened ? options_.per_connection : 1)) return {};
  if (!progress().opened) return event(Kind::opened);
  const bool has_timer = timer_is_due_ && !is(Phase::ended) && unread_since_ > progress().timer;
  if (const auto message = inbox_.next();
      message && !(has_timer && inbox_.waiting_since() > progress().timer)) {
    Event next = event(Kind::message, message->sequence);
    next.bytes = message->bytes;
    next.since = message->arrived;
    return next;
  }
  if (out_ > 0) return {};
  if (has_timer) {
    Event next = event(Kind::timer);
    next.since = progress().timer;
    return next;
  }
  if (options_.half_close && owes_end()) return event(Kind::ended);
  if (!is(Phase::ended)) return {};
  Event last = event(Kind::closed);
  last.bytes = line_->input();
  last.reason = line_->error();
  return last;
}

void Slot::give(const EventId& event) {
  ++out_;
  if (event.kind == Kind::message) inbox_.give(event.sequence);
}

void Slot::take_back(const EventId& event) {
  --out_;
  if (event.kind == Kind::message) inbox_.take_back(event.sequence);
}

void Slot::finish(const EventId& event) {
  --out_;
  if (event.kind == Kind::opened) progress().opened = true;
  if (event.kind == Kind::message) inbox_.finish(event.sequence);
  if (event.kind == Kind::ended) progress().end_handled = true;
  if (event.kind == Kind::timer) set_timer(kNever);
}

void Slot::set_state(std::string_view state) {
  stored_->streams.state.assign(state);
  ++state_changes_;
}

void Slot::set_timer(Time deadline) {
  progress().timer = deadline;
  timer_is_due_ = false;
}

void Slot::end_output() {
  if (can_send()) line_->end_output();
}

void Slot::close() {
  end_output();
  inbox_.close();
  progress().end_handled = true;
}

void Slot::abort() {
  progress().aborted = true;
  close();
}

void Slot::give_up(Rows& rows) {
  while (const auto message = inbox_.next()) {
    rows.put(undelivered_key(id(), message->sequence), message->bytes);
    inbox_.finish(message->sequence);
  }
  if (!inbox_.unframed().empty()) rows.put(undelivered_input_key(id()), inbox_.unframed());
  abort();
}

bool Slot::settle() {
  const bool is_idle = is_current() && progress().opened && out_ == 0 && inbox_.empty();
  const bool aborts = is_idle && inbox_.is_malformed() && !progress().aborted;
  const bool ends = is_idle && owes_end() && !options_.half_close;
  progress().aborted |= aborts;
  progress().end_handled |= ends;
  if (ends) end_output();

  line_->pause_input(is_full());
  if (!is(Phase::open)) unread_since_ = kNever;
  if (is(Phase::open) && is_full()) unread_since_ = inbox_.waiting_since();
  // Nothing is known of what an upstream has sent until it has been spliced.
  const bool is_unheard = line_->is_upstream() && (is(Phase::loaded) || is(Phase::held));
  const Time oldest =
      is_unheard ? order::kLongAgo : std::min(unread_since_, inbox_.waiting_since());
  source_.set(aside_ ? kNever : oldest);
  return aborts || ends;
}

void Slot::save() {
  inbox_.save();
  if (!is(Phase::loaded)) line_->save();
}

}  // namespace holdfast::engine
