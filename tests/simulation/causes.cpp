#include "causes.hpp"

namespace holdfast::simulation {
namespace {

using State = Application::State;

// A retry that comes sooner is not yet owed a zero window.
constexpr Time kStall = 500;
constexpr Time kQuiet = 2 * kSecond;

}  // namespace

void Causes::packet_lost() {
  lost_at_ = scheduler_.now();
  strikes_.hindered = unanswered_.hindered = true;
}

void Causes::reaches_host(const Packet& packet) {
  const protocol::Session* session = host_.filter().session();
  const Time now = scheduler_.now();
  if (session == nullptr || !session->provisional || now < host_.filter().born_at() + kQuiet ||
      now >= session->deadline || packet.rst || packet.syn) {
    return;
  }
  const Bytes stored = application_.store().position.committed();
  const Bytes start = peer_.send_offset(packet.seq);
  const bool may_be_keep_alive = packet.data.length == 1 && !packet.push && !packet.fin;
  if (start <= stored && stored < start + packet.span() && !may_be_keep_alive) was_shown_ = true;
}

void Causes::note() {
  note_outage();
  note_proof();
  note_tries(strikes_, peer_.strikes());
  note_tries(unanswered_, peer_.unanswered());
}

void Causes::note_outage() {
  const State state = application_.state();
  if (state == State::serving) served_at_ = scheduler_.now();
  if (state != State::done) {
    const Time away = scheduler_.now() - served_at_;
    // With no entry, the hold time runs from the table's loss, which may be before the crash.
    const bool is_unclaimed = host_.filter().session() == nullptr && away > kPromisedOutage &&
                              scheduler_.now() >= host_.filter().born_at() + kHold;
    if (away >= kHold - kSecond || is_unclaimed) stalls_.allow_reset();
  } else if (host_.filter().session() == nullptr && lost_at_ >= served_at_) {
    stalls_.allow_reset();  // As with TIME_WAIT, a FIN that is long delayed outlasts the tombstone.
  }
}

// Only a retransmission proves a session with input in flight, and none may come in its hold time.
void Causes::note_proof() {
  const protocol::Session* session = host_.filter().session();
  const bool provisional = session != nullptr && session->provisional;
  if (provisional && !was_provisional_) {
    rebuilt_at_ = scheduler_.now();
    was_shown_ = false;
  }
  was_provisional_ = provisional;
  if (session == nullptr || session->reason != Reason::unproven) return;
  // It has one hold time in all, however many owners come and go.
  if (scheduler_.now() - served_at_ > kPromisedOutage) stalls_.allow_reset();
  const bool in_flight = peer_.sent() > application_.store().position.committed();
  if (in_flight && !was_shown_ && lost_at_ >= rebuilt_at_) stalls_.allow_reset();
}

// The peer may give up only if none of the retries that it counted could have been answered.
void Causes::note_tries(Tries& tries, int count) {
  const Time now = scheduler_.now();
  if (count > tries.count && tries.count != 0 && !tries.hindered) {
    tries.first_fair_at = std::min(tries.first_fair_at, tries.last_at);
    tries.was_owed_answer = tries.last_at - tries.first_fair_at >= kStall;
  }
  if (count > tries.count) {
    tries.was_hindered = tries.count != 0 && (tries.was_hindered || tries.hindered);
    stalls_.allow_giving_up(tries.was_hindered && !tries.was_owed_answer);
    tries.last_at = now;
    tries.hindered = lost_at_ == now;
  } else if (count < tries.count) {
    tries.first_fair_at = kForever;
    tries.was_owed_answer = false;
  }
  tries.count = count;
  tries.hindered = tries.hindered || cannot_answer();
}

bool Causes::cannot_answer() const {
  const protocol::Session* session = host_.filter().session();
  if (session == nullptr) return true;
  // The peer takes no window from a stale store's ACK.
  if (session->provisional && application_.store().era != 0) return true;
  if (scenario_.peer.family != Family::strict) return false;
  // No new SEQ fits into the peer's window.
  return peer_.window() == 0 || peer_.window_seq() >= peer_.received() + peer_.window();
}

}  // namespace holdfast::simulation
