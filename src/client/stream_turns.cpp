#include "client/stream_turns.hpp"

#include <algorithm>

#include "client/shim.hpp"
#include "client/stand_in.hpp"
#include "client/tcp_socket.hpp"
#include "client/waiting_input.hpp"

namespace holdfast::client {
namespace {

// Streams that wait take it in turns to ask, so that many cost little more than one.
constexpr std::chrono::milliseconds kBetweenAppointments{1};
constexpr std::chrono::seconds kFurthestAppointment{1};

}  // namespace

StreamTurns::Answer StreamTurns::ask(const WaitingInput::Name& session, int socket) {
  const std::scoped_lock lock(mutex_);
  const auto [asker, is_new] = askers_.try_emplace(session.id);
  if (is_new) turnstile_.add(session);
  asker->second.socket = -1;  // It needs no event for a turn that it gets now.
  turnstile_.step(*this);
  asker->second.socket = socket;
  const bool has_turn = asker->second.has_turn;
  const bool is_in_doubt = asker->second.is_in_doubt;
  if (has_turn) askers_.erase(asker);
  has_askers_ = !askers_.empty();
  if (has_turn) return {.is_in_doubt = is_in_doubt};
  if (socket < 0) return {order::kNever};
  const order::Time time = now();
  last_appointment_ =
      std::min(std::max({last_appointment_ + kBetweenAppointments, turnstile_.due(), time}),
               time + kFurthestAppointment);
  return {last_appointment_};
}

void StreamTurns::forget(const WaitingInput::Name& session) {
  const std::scoped_lock lock(mutex_);
  if (askers_.erase(session.id) != 0) turnstile_.forget(session);
  has_askers_ = !askers_.empty();
}

void StreamTurns::note_progress() {
  if (!has_askers_) return;
  const std::scoped_lock lock(mutex_);
  turnstile_.hurry();
  turnstile_.step(*this);
}

std::optional<WaitingInput::Status> StreamTurns::look(const WaitingInput::Name& session) {
  return look_at_input(&shim_, session, true);
}

std::vector<std::optional<WaitingInput::Status>> StreamTurns::look_at_all(
    std::span<const WaitingInput::Name> all) {
  std::vector<std::optional<WaitingInput::Status>> answers;
  look_at_input(&shim_, all, answers, true);
  return answers;
}

std::optional<std::vector<WaitingInput::Status>> StreamTurns::survey(const Address& peer) {
  return survey_input(&shim_, peer);
}

std::span<const Address> StreamTurns::balancers() { return shim_.balancers(); }

void StreamTurns::grant(std::uint64_t id) {
  const auto asker = askers_.find(id);
  if (asker == askers_.end()) return;
  asker->second.has_turn = true;
  if (asker->second.socket < 0) return;
  signal_output(asker->second.socket);
  StandIn::pass_on_events();
}

void StreamTurns::grant_in_doubt(std::uint64_t id) {
  if (const auto asker = askers_.find(id); asker != askers_.end()) asker->second.is_in_doubt = true;
  grant(id);
}

}  // namespace holdfast::client
