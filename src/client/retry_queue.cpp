#include "client/retry_queue.hpp"

#include <algorithm>
#include <tuple>

#include "client/claim.hpp"
#include "client/judge.hpp"
#include "client/waiting_input.hpp"
#include "control/convert.hpp"

namespace holdfast::client {
namespace {

using namespace std::chrono_literals;

constexpr auto kHandshakePatience = 1s;
constexpr auto kClaimGap = 50ms;

// Waits grow with the time already spent.
Clock::duration pause_after(Clock::duration spent) {
  return std::clamp<Clock::duration>(spent / 2, 200us, 500ms);
}

}  // namespace

RetryQueue::RetryQueue(std::shared_ptr<Shim> shim)
    : shim_(std::move(shim)),
      splicer_(shim_, {.handshake_patience = kHandshakePatience, .wakes = true}) {}

void RetryQueue::add(UniqueFd socket) {
  const std::scoped_lock lock(mutex_);
  sockets_.push_back(std::move(socket));
  shim_->link().wake_after(kClaimGap);
}

void RetryQueue::add(const control::Ref& session) {
  const std::scoped_lock lock(mutex_);
  add_claimed(session);
  shim_->link().wake_after({});
}

void RetryQueue::add_claimed(const control::Ref& session) {
  offers_.insert({session.id, {.flow = session.flow, .made_at = Clock::now(), .claimed = true}});
}

void RetryQueue::set_ticket_outstanding(std::uint64_t id, bool outstanding) {
  const std::scoped_lock lock(mutex_);
  if (outstanding) {
    outstanding_.insert(id);
  } else {
    outstanding_.erase(id);
  }
}

bool RetryQueue::expects(const Address& upstream) {
  const std::scoped_lock lock(mutex_);
  take_offers();
  return std::ranges::any_of(
      offers_, [&](const auto& each) { return control::peer_of(each.second.flow) == upstream; });
}

bool RetryQueue::lacks_files() {
  const std::scoped_lock lock(mutex_);
  return any_lacks_file();
}

bool RetryQueue::any_lacks_file() const {
  return std::ranges::any_of(offers_, [](const auto& each) { return each.second.lacks_file; });
}

void RetryQueue::take_offers() {
  for (const control::Ref& offer : shim_->link().take_offers()) {
    // A connection to an upstream takes the place of one that would be dialled anyway.
    const bool fits = offers_.size() < room_ ||
                      shim_->link().service()->has_upstream(control::peer_of(offer.flow));
    if (fits && !outstanding_.contains(offer.id))
      offers_.insert({offer.id, {offer.flow, Clock::now()}});
  }
}

std::vector<Session> RetryQueue::advance(std::size_t room) {
  const std::scoped_lock lock(mutex_);
  room_ = room;
  take_offers();
  if (shim_->refusal()) {
    sockets_.clear();
    offers_.clear();
    attempts_.clear();
  }
  std::vector<Session> sessions;
  if (!sockets_.empty()) claim_sockets(sessions);
  if (offers_.empty()) return sessions;
  begin_attempts();
  const Splicer::Next next = splicer_.step(attempts_);
  const auto over = std::ranges::stable_partition(attempts_, std::not_fn(&Attempt::is_over));
  for (Attempt& attempt : over) {
    if (auto session = splicer_.finish(attempt).session) sessions.push_back(std::move(*session));
    conclude(attempt);
  }
  attempts_.erase(over.begin(), over.end());
  schedule(next);
  return sessions;
}

void RetryQueue::claim_sockets(std::vector<Session>& sessions) {
  std::vector<control::Ref> socketless;
  for (Resumed& each : claim(shim_, sockets_, socketless)) {
    if (each.session) sessions.push_back(std::move(*each.session));
  }
  for (const control::Ref& session : socketless) add_claimed(session);
  std::erase_if(sockets_, [](const UniqueFd& socket) { return !socket; });
  if (!sockets_.empty()) shim_->link().wake_after(kClaimGap);
}

// Sockets go to the attempts in their order. While there are too few, all offers try together, so
// that none gets a socket ahead of an earlier one for whose input it would wait.
void RetryQueue::begin_attempts() {
  const auto now = Clock::now();
  if (std::ranges::all_of(offers_, [&](const auto& each) { return each.second.due > now; })) return;
  const bool is_short = any_lacks_file();
  for (auto& [id, offer] : offers_) {
    if (is_short && !offer.opening) {
      const auto seen = look_at_input(
          shim_.get(),
          {.id = id, .local = control::local_of(offer.flow), .peer = control::peer_of(offer.flow)});
      if (seen) offer.opening = {seen->opened_at, seen->number};
    }
    if (is_short ? offer.due == Clock::time_point::max() : offer.due > now) continue;
    offer.due = Clock::time_point::max();
    const int flags = (offer.ticket || offer.claimed ? 0 : protocol::kFresh) |
                      (offer.ticket || is_known_blank(*shim_, id) ? protocol::kVersioned : 0);
    attempts_.push_back(
        {.entry = {{.flow = offer.flow, .flags = static_cast<std::uint16_t>(flags), .id = id}},
         .ticket = offer.ticket,
         .record = offer.record});
  }
  std::ranges::sort(attempts_, {}, [&](const Attempt& attempt) {
    const Offer& offer = offers_.at(attempt.entry.call.id);
    return std::tuple(!offer.opening, offer.opening, offer.made_at);
  });
}

// Attempts end with the session's hold time, after which the filter says that it has ended.
void RetryQueue::conclude(const Attempt& attempt) {
  Offer& offer = offers_.at(attempt.entry.call.id);
  offer.due = Clock::now() + pause_after(Clock::now() - offer.made_at);
  // Until it has settled, the session is anyone's, and only kFresh checks that it is still blank.
  if (attempt.step >= Attempt::Step::settled) {
    offer.ticket = attempt.ticket;
    offer.record = attempt.record;
  }
  offer.lacks_file = attempt.error == Errc::too_few_files;
  const bool may_pass =
      attempt.error == Errc::try_again || offer.lacks_file ||
      // A dead socket has claimed a newer connection, which is held once its own socket is refused.
      (offer.claimed && attempt.error == Errc::session_owned);
  if (!may_pass) offers_.erase(attempt.entry.call.id);
}

void RetryQueue::schedule(Splicer::Next next) {
  const auto now = Clock::now();
  auto at = next == Splicer::Next::another_step ? now : Clock::time_point::max();
  // The daemon's reply wakes us by itself, unless it is to a request that resume() made.
  if (next == Splicer::Next::the_daemon) at = now + kClaimGap;
  for (const Attempt& attempt : attempts_) {
    if (attempt.is_at(Attempt::Step::connecting)) {
      at = std::min(at, now + pause_after(now - attempt.connected_at));
    }
  }
  for (const auto& [id, offer] : offers_) at = std::min(at, std::max(offer.due, now));
  if (at != Clock::time_point::max()) shim_->link().wake_after(at - now);
}

}  // namespace holdfast::client
