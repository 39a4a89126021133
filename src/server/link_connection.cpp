// What a callback can do to a session, and the undoing of it.
#include <stdexcept>
#include <utility>

#include "server/link.hpp"

namespace holdfast::server {
namespace {

void require_at_most(std::size_t size, std::size_t limit, std::string_view what) {
  if (size <= limit) return;
  throw std::length_error(fmt::format("{} of {} bytes is over the limit of {}", what, size, limit));
}

}  // namespace

// Call it before each change. Null outside a callback.
Before* Link::will_change() {
  UndoLog& undo = context_.undo;
  if (!undo.running()) return nullptr;
  if (Before* const noted = undo.find(*this, undo_hint_)) return noted;
  return &undo.add({this, core_.now(), saved_.flags, saved_.timer_ms, paused_}, undo_hint_);
}

// A batch holds one state of the session, so one version a batch is enough.
void Link::changed() {
  if (!is_current()) return;
  if (core_.admitted() &&
      std::exchange(version_batch_, context_.next_batch) != context_.next_batch) {
    saved_.version = core_.next_version();
  }
  if (core_.encrypts() && enlist(kUnsealed)) context_.agenda.unsealed.push_back(id());
  context_.store.changed(saved_);
}

// An abort ends the session's version record before the batch can be written, so no successor can
// resume a session whose abort was announced to someone else.
void Link::keep_changes() {
  if (!std::exchange(aborting_, false)) return;
  standing_ = Standing::set_aside;
  end(Errc::aborted);
}

void Link::undo_changes(const Before& before, std::string_view state) {
  core_.roll_back(before.cut);
  saved_.flags = before.flags;
  if (before.state) saved_.state.assign(state);
  if (std::exchange(saved_.timer_ms, before.timer_ms) != before.timer_ms) start_timer();
  paused_ = before.paused;
  aborting_ = false;
}

void Link::set_flags(std::uint32_t flags) {
  if ((saved_.flags & flags) == flags) return;
  will_change();
  saved_.flags |= flags;
  changed();
}

Address Link::peer() const { return {saved_.origin.peer_ip, saved_.origin.peer_port}; }

void Link::pause_input(bool paused) {
  will_change();
  paused_ = paused;
  if (!paused && !input().empty()) unoffered_ = true;
  wake();
}

void Link::send(std::string_view bytes) {
  // A terminal can hang up or stop reading at any time, which is no fault of the session whose
  // callback is running. What is meant for an upstream is never dropped in silence.
  const bool bystander = context_.undo.own() != this && !outbound_;
  if (!can_send()) {
    // Nor is it a fault to answer input that is offered after the session's end.
    if (bystander || !core_.admitted() || offering_late_) return;
    if (context_.is_draining && !outbound_) return;  // The request has crossed the drain's FIN.
    throw std::logic_error("send() on a session whose output has ended");
  }
  const std::size_t unacknowledged = saved_.output.size() + core_.unsealed() + bytes.size();
  if (bystander && unacknowledged > kMaxOutput && bytes.size() <= kMaxOutput) return abort();
  require_at_most(unacknowledged, kMaxOutput, "unacknowledged output");
  will_change();
  core_.send(bytes);
  answered_ = true;
  context_.batch_bytes += bytes.size();
  note_room();
  changed();
}

std::size_t Link::room() const {
  return can_send() && core_.unwritten() < allowance_ ? allowance_ - core_.unwritten() : 0;
}

// Wherever room() can fall, since a handler that finds it zero waits for on_drain.
void Link::note_room() {
  if (can_send() && room() == 0) set_flags(store::kWantsRoom);
}

void Link::set_state(std::string_view state) {
  require_at_most(state.size(), kMaxState, "a session's state");
  Before* const before = will_change();
  if (before != nullptr && !before->state) context_.undo.add_state(*before, saved_.state.view());
  context_.batch_bytes += state.size() - std::min(state.size(), saved_.state.size());
  saved_.state.assign(state);
  changed();
}

void Link::append_record(std::string_view bytes) {
  if (!context_.handler.on_records) throw std::logic_error("append_record() needs on_records");
  require_at_most(bytes.size(), kMaxRecord, "a record");
  context_.store.records().append(id(), bytes);
  if (!input().empty() && (peer_closed() || arrival() < context_.now - kAway)) {
    records_since_ = std::min(records_since_, arrival());
  }
  if (context_.backlog >= (outbound_ ? Backlog::full : Backlog::high)) {
    late_record_bytes_ += bytes.size();
  }
  context_.batch_bytes += bytes.size();
}

void Link::end_output() {
  set_flags(store::kOutputEnded);
  core_.end_output();
}

void Link::close() {
  if (core_.handshaking()) return end(Errc::tls_unfinished);
  end_output();
  set_flags(store::kDiscardsInput);
  unoffered_ = true;
  wake();
}

void Link::abort() {
  aborting_ = true;
  if (will_change() == nullptr) keep_changes();
}

}  // namespace holdfast::server
