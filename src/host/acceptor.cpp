#include "host/acceptor.hpp"

#include <algorithm>

namespace holdfast::host {
namespace {

using namespace std::chrono_literals;

// A connection that has yet to be accepted holds its address's later ones back, in every worker. So
// a long turn takes more of them, and a busy worker's queue moves as fast as an idle one's.
constexpr std::size_t kLeastInATurn = 32;
constexpr std::size_t kMostInATurn = 256;
constexpr auto kTurnForEach = 100us;
constexpr auto kAcceptRetry = 100ms;
constexpr auto kBetweenComplaints = 10s;

}  // namespace

void Acceptor::start() {
  if (state_ != State::stopped || !exchange_.options.listen) return;
  state_ = State::starting;
  if (is_drained() || room() == 0) return;
  accept();
  state_ = State::listening;
}

// A connection that is still queued would be held, and wait for the daemon to offer it.
void Acceptor::stop() {
  if (!listeners_.empty()) accept();
  close_listeners();
  state_ = State::stopped;
}

void Acceptor::step() {
  if ((ready_.take() || exchange_.now >= accept_at_) && state_ == State::listening) accept();
  review();
}

std::size_t Acceptor::room() const {
  const std::size_t room = exchange_.capacity.room_for_sessions();
  return room - std::min(room, exchange_.new_sessions.size());
}

// The connections that are queued at a listener which closes are held, and offered by the daemon.
void Acceptor::review() {
  if (state_ == State::stopped) return;
  if (is_drained()) {
    stop();
    state_ = State::drained;
  } else if (room() == 0) {
    close_listeners();
    state_ = State::full;
    complain("the descriptor limit is reached");
  } else if (is_aside_) {
    stop();
    state_ = State::aside;
  } else if (state_ != State::listening) {
    // A worker whose sessions come and go at its limit would otherwise listen anew for each.
    accept_at_ = state_ == State::full ? exchange_.now + kAcceptRetry : kAtOnce;
    state_ = State::listening;
  }
  exchange_.prober.set_full(state_ == State::full);
}

void Acceptor::accept() {
  accept_at_ = kNever;
  accept_on(*exchange_.options.listen);
  for (const Address& address : exchange_.options.also_listen) accept_on(address);
}

void Acceptor::accept_on(const Address& address) {
  const Time began = std::max(exchange_.last_turn, exchange_.now - 1s);
  const auto by_time = static_cast<std::size_t>((exchange_.now - began) / kTurnForEach);
  const std::size_t most = std::min(std::clamp(by_time, kLeastInATurn, kMostInATurn), room());
  if (most == 0) return;
  std::vector<Session> sessions;
  try {
    sessions = exchange_.owner.accept(listen(address), most);
    // A short list may have been cut by an error, so only an empty one ends the round.
    if (!sessions.empty()) accept_at_ = kAtOnce;
  } catch (const std::system_error& error) {
    const bool may_pass = error.code() == Errc::no_daemon || error.code() == Errc::try_again;
    const bool loses_nothing =
        state_ == State::starting && exchange_.lines.empty() && exchange_.sleepers.empty();
    if (error.code() == Errc::fenced || (loses_nothing && !may_pass)) throw;
    complain(error.what());
    accept_at_ = std::min(accept_at_, exchange_.now + kAcceptRetry);
  }
  for (Session& session : sessions) exchange_.new_sessions.push_back({std::move(session)});
}

int Acceptor::listen(const Address& address) {
  auto found = listeners_.find(address);
  if (found == listeners_.end()) {
    found = listeners_.try_emplace(address, exchange_.owner.listen(address)).first;
    exchange_.poller.add(found->second.fd(), EPOLLIN | EPOLLET, ready_);
  }
  return found->second.fd();
}

void Acceptor::close_listeners() {
  for (const auto& [address, listener] : listeners_) exchange_.poller.remove(listener.fd());
  listeners_.clear();
  accept_at_ = kNever;
}

void Acceptor::complain(std::string_view cause) {
  if (exchange_.now < next_complaint_) return;
  exchange_.log("cannot take new sessions: {}", cause);
  next_complaint_ = exchange_.now + kBetweenComplaints;
}

}  // namespace holdfast::host
