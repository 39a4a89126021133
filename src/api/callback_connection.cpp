#include "api/callback_connection.hpp"

#include <algorithm>
#include <stdexcept>

#include "api/server_impl.hpp"
#include "host/shard.hpp"

namespace holdfast::api {

using engine::Kind;

void CallbackConnection::bind(const engine::Slot* slot) {
  slot_ = slot;
  sent_ = 0;
  unacknowledged_.reset();
  has_new_state_ = silenced_ = aborted_ = false;
}

bool CallbackConnection::is_own() const {
  return call_.event->id.subject == engine::Subject::session(id());
}

bool CallbackConnection::handles_input() const {
  return is_own() && (call_.event->id.kind == Kind::input || call_.event->id.kind == Kind::message);
}

std::optional<ClientCertificate> CallbackConnection::client_certificate() const {
  return call_.shard->line(id())->client_certificate();
}

std::chrono::milliseconds CallbackConnection::input_age() const {
  const host::Time now = host::Clock::now();
  const host::Time arrival = handles_input() ? call_.event->since : slot_->arrival();
  return floor<std::chrono::milliseconds>(now - std::min(now, arrival));
}

void CallbackConnection::send(std::string_view bytes) {
  // A terminal can hang up or stop reading at any time, which is no fault of the session whose
  // callback is running. What is meant for an upstream is never dropped in silence.
  const bool bystander = !is_own() && !outbound();
  if (!can_send()) {
    if (slot_->progress().drained && !silenced_) return call_.writes.send(id(), bytes);
    // Nor is it a fault to answer input that is offered after the session's end, or that has
    // crossed the FIN of a drain under release 0.5.0.
    const bool answers_late =
        (handles_input() && !slot_->is_usable()) || (call_.shard->is_draining() && !outbound());
    if (bystander || answers_late || !slot_->line().was_admitted()) {
      return call_.writes.send(id(), bytes);  // The close lists it.
    }
    throw std::logic_error("send() on a session whose output has ended");
  }
  const std::size_t unacknowledged = slot_->line().unacknowledged() + sent_ + bytes.size();
  if (bystander && unacknowledged > kMaxOutput && bytes.size() <= kMaxOutput) return abort();
  require_at_most(unacknowledged, kMaxOutput, "unacknowledged output");
  call_.writes.send(id(), bytes);
  sent_ += bytes.size();
}

std::size_t CallbackConnection::room() const {
  const std::size_t before = silenced_ ? 0 : slot_->room();
  return before - std::min(before, sent_);
}

std::string_view CallbackConnection::unacknowledged() const {
  if (!is_own() || call_.event->id.kind != Kind::closed) return {};
  if (!unacknowledged_) unacknowledged_ = slot_->unacknowledged_bytes();
  return *unacknowledged_;
}

std::string_view CallbackConnection::state() const {
  return has_new_state_ ? std::string_view(state_) : slot_->state();
}

void CallbackConnection::set_state(std::string_view state) {
  require_at_most(state.size(), kMaxState, "a session's state");
  call_.writes.set_state(id(), state);
  state_ = state;
  has_new_state_ = true;
}

void CallbackConnection::append_record(std::string_view bytes) {
  if (!Server::Impl::of(call_.server).handler.on_records) {
    throw std::logic_error("append_record() needs on_records");
  }
  require_at_most(bytes.size(), kMaxRecord, "a record");
  call_.writes.append_record(id(), bytes);
}

void CallbackConnection::set_timer(std::chrono::milliseconds delay) {
  call_.writes.set_timer(id(), bounded(delay));
}

void CallbackConnection::set_own_timer(std::chrono::milliseconds delay) {
  call_.writes.set_own_timer(id(), bounded(delay));
}

void CallbackConnection::end_output() {
  call_.writes.end_output(id());
  silenced_ = true;
}

void CallbackConnection::close() {
  call_.writes.close(id());
  silenced_ = true;
}

void CallbackConnection::abort() {
  call_.writes.abort(id());
  silenced_ = aborted_ = true;
}

}  // namespace holdfast::api
