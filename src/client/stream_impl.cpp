#include "client/stream_impl.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <utility>

#include "base/standard_error.hpp"
#include "client/judge.hpp"
#include "client/no_verdict.hpp"
#include "client/session_impl.hpp"
#include "client/socket_audit.hpp"
#include "client/tcp_socket.hpp"
#include "client/version_record_impl.hpp"

namespace holdfast {
namespace {

constexpr std::size_t kReadSize = std::size_t{64} * 1024;
// Output waits here instead of in the socket, where it would escape StreamLimits::output.
constexpr int kMostUnsentInSocket = 128 * 1024;
constexpr std::chrono::years kForEver{10};
constexpr std::chrono::seconds kBetweenFramings{1};

// Ends that cast no doubt on the row or on its input.
bool leaves_messages(std::error_code end) {
  return end == Errc::reset_by_peer || end == Errc::reset_by_operator || end == Errc::timed_out ||
         end == Errc::hold_expired || end == Errc::tls_failed || end == Errc::message_too_long ||
         end == Errc::bad_message || end == Errc::finished || end == Errc::tls_truncated;
}

}  // namespace

Stream::Impl::Impl(Snapshot saved, std::uint64_t input_begin, StreamLimits its_limits,
                   std::span<const Key> keys)
    : limits(its_limits),
      vault(keys),
      input(input_begin, std::move(saved.partial_input), Dropped::zeroed),
      output(saved.output_begin, std::move(saved.output), Dropped::zeroed),
      core(saved.ticket,
           {input, output, saved.input_ended, saved.output_ended, saved.version,
            vault.open(saved, output).view()},
           this),
      released(core.now().consumed),
      ordered(core.now()),
      vouched(core.durable().version) {}

// NOLINTNEXTLINE(bugprone-exception-escape): only for want of memory.
Stream::Impl::~Impl() {
  if (!overlooked || given_up || core.stored_input().empty()) return;
  write_to_standard_error(fmt::format(
      "holdfast: the session with {} ended in an outage with {} bytes of acknowledged input in its "
      "row, which the program has not taken; use message() and undelivered(), or abort()",
      core.ticket().peer().to_string(), core.stored_input().size()));
}

void Stream::Impl::open(Session session, const Tls* tls) {
  core.open(std::move(session), tls);
  core.record().impl().promise_bounds();
  core.record().impl().bound_output(0);
  if (!suspect.admit(core.record())) core.abort(Errc::crashes_application);
  take_socket();
  declare_debt();
}

void Stream::Impl::judged_as_ended(const Judged& verdict) {
  // The record of a handshake that a crash has ended says no more than this.
  const bool leaves_unsent = !core.unsent().empty() && verdict.error == Errc::aborted;
  if (verdict.ended_record && (leaves_messages(verdict.error) || leaves_unsent)) {
    verdict.ended_record.impl().end(protocol::Reason::aborted);  // Only the table may know yet.
    // A row with no input takes the record too, so that no older one passes after it.
    const VersionRecord record = verdict.ended_record.impl().take_ended(core.durable().version);
    const bool has_text = !core.stored_input().empty() || !core.unsent().empty();
    if (record && has_text) core.judged({.record = record});
    is_uncharged = core.admitted();
  }
  core.judged({.error = verdict.error});
}

void Stream::Impl::judged(Judged verdict) {
  session_ended(verdict.error) ? judged_as_ended(verdict) : judged_as_held(std::move(verdict));
  overlooked = core.is(Phase::ended);
  if (core.error() != Errc::standing_by && core.error() != Errc::try_again) loaded.reset();
}

void Stream::Impl::judged_as_held(Judged verdict) {
  const VersionRecord record = verdict.record;
  if (!suspect.admit(record)) verdict = {.error = Errc::crashes_application};
  if (verdict.record) verdict.record.impl().promise_bounds();
  core.judged(std::move(verdict));
  if (record && core.is(Phase::ended)) {
    // The row may be deleted now, with no further call. Judging an ended record resets its peer.
    record.impl().end(protocol::Reason::aborted);
    static_cast<void>(client::judge_by_any_owner(core.request()));
  }
  // The predecessor may have died before it confirmed the transaction that holds this output.
  const std::uint64_t from = std::max(output_bound(), output.begin());
  if (core.admitted() && (from < output.end() || ordered.output_ended)) {
    inherited_from = std::min(from, output.end());
    withheld.push_back(
        {*inherited_from, client::Sequence::horizon(client::Sequence::of_loaded_rows(), this)});
  }
}

void Stream::Impl::prepare_resume() {
  client::StreamOrder::note_restart(core);
  turn.attach(core);
  ages.date_loaded_input(core);
  saved_end = input_end();
  declare_debt();
}

void Stream::Impl::resumed(const ResumeRequest& request, Resumed result,
                           std::chrono::seconds hold_time) {
  core.resumed(request, std::move(result));
  // The other rows of that transaction may not even be Streams yet.
  if (const Session* const session = core.session(); session != nullptr && inherited_from) {
    withheld.insert(withheld.begin(),
                    {*inherited_from, Session::Impl::of(*session).shim()->recovery().horizon(),
                     Clock::now() + hold_time});
    inherited_from.reset();
  }
  take_socket();
  ages.date_loaded_input(core);
  declare_debt();
  stuck_since.reset();
  unseen = !core.input().empty() || core.input_ended();
  write();
  set_timer();
  settle_if_ended();
}

bool Stream::Impl::admit() {
  if (core.is(Phase::loaded)) judged(client::judge_by_any_owner(core.request()));
  return core.admitted();
}

bool Stream::Impl::may_change() {
  if (admit() || core.is(Phase::ended)) return core.admitted();
  throw std::system_error(core.error(), "change a Stream that no Owner has judged");
}

std::uint64_t Stream::Impl::output_bound() const {
  const control::HeldRecord* const held = core.record() ? core.record().impl().held() : nullptr;
  return held != nullptr ? held->output_bound() : 0;
}

void Stream::Impl::take_socket() {
  if (core.session() == nullptr) return;
  const int fd = core.session()->fd_for_polling();
  setsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMostUnsentInSocket, sizeof(int));
  turn.attach(core);
  if (!events.attach(fd, Session::Impl::of(*core.session()).shim())) core.fail(Errc::try_again);
}

void Stream::Impl::receive() {
  unseen = false;
  if (frame_again_at) frame_again_at = Clock::now() + kBetweenFramings;
  suspect.reconsider(core.is(Phase::open));
  if (!events.clear()) core.fail(Errc::socket_closed);
  // With no filter, a paused socket is not read, and its reset lies behind the input that it has.
  if (!core.ticket().is_protected() && core.session() != nullptr && wants_pause() &&
      client::has_hard_error(core.session()->fd_for_polling())) {
    core.pause_input(false);
  }
  // The failure of a socket that is not read again has to be asked for.
  const bool unread = core.input_ended() || core.reset_at() || turn.ask_again_at();
  if (unread) client::audit_descriptor(core);
  const bool failed = unread && core.session() != nullptr &&
                      client::has_hard_error(core.session()->fd_for_polling());
  core.note_events(EPOLLIN | EPOLLRDHUP | EPOLLOUT | (failed ? EPOLLERR : 0U));
  std::array<char, kReadSize> chunk;  // NOLINT(*-member-init): filled by the kernel.
  const bool may_read = turn.may_read(core);
  if (!turn.ask_again_at()) ages.begin_reading(core);
  if (!may_read) return core.note_drained();
  while (core.readable()) {
    const std::uint64_t before = input.end();
    const bool is_header = core.awaits_header();
    if (!core.read(chunk)) continue;
    core.keep_input();
    if (client::audit_input(core)) core.note_drained();
    // It may follow a gap, which TLS would have refused.
    if (core.error() == Errc::socket_misused && !core.encrypts()) input.truncate(before);
    ages.note_read(core, before);
    if (input.end() > before) turn.note_read(ages.arrival_of(input_end()));
    if (is_full()) core.pause_input(true);
    if (!is_header || core.awaits_header()) continue;
    turn.attach(core);
    if (!turn.may_read(core)) core.note_drained();
  }
}

void Stream::Impl::reconsider_outside_a_turn() {
  if (!suspect.is_hidden()) return;
  suspect.reconsider(core.is(Phase::open));
  if (suspect.is_hidden() || core.session() == nullptr) return;
  unseen = true;
  client::signal_output(core.session()->fd_for_polling());
  client::StandIn::pass_on_events();
}

bool Stream::Impl::readable() {
  const Session* const session = core.session();
  return session != nullptr && !core.reset_at() && !turn.ask_again_at() &&
         (unseen || !session->carried_input().empty());
}

// The record always knows how far the Stream itself has written, so a write behind its back shows
// either here or at the next resume.
void Stream::Impl::write() {
  release_withheld();
  if (core.wants_write()) client::audit_output(core);
  if (!core.wants_write()) return;
  VersionRecord::Impl& record = core.record().impl();
  const std::uint64_t earlier = output_bound();
  if (!record.bound_output(std::max(earlier, core.written_end() + core.writable()))) {
    const std::error_code loss = record.loss();
    return core.fail(loss ? loss : Errc::no_record);
  }
  core.write();
  record.bound_output(std::max(earlier, core.written_end()));
}

void Stream::Impl::add_pending(const Saved& saved) {
  // Another Stream's output may follow from anything here but more output.
  client::Cut before = last_saved().cut;
  before.sent = saved.cut.sent;
  before.output = saved.cut.output;
  const auto others = client::Sequence::horizon(client::Sequence::of_snapshots(), this);
  if (saved.cut.consumed > before.consumed && !core.is(Phase::ended)) {
    suspect.begin_saving(others.number == 0);
  }
  const bool awaited = !core.is(Phase::ended) && saved.cut != before;
  pending.push_back(
      {saved, awaited ? client::Place(client::Sequence::of_snapshots(), this) : client::Place()});
}

const Stream::Impl::Pending* Stream::Impl::find_pending(std::uint64_t version) const {
  if (version != 0 && version <= core.durable().version) return nullptr;
  const auto found = std::ranges::find(pending, version, &Saved::version);
  if (found == pending.end()) throw std::invalid_argument("no such snapshot is unconfirmed");
  return &*found;
}

void Stream::Impl::forget_confirmed() {
  vouch_if_ended();
  const Saved& durable = core.durable();
  std::erase_if(pending, [&](const Saved& each) { return each.version <= durable.version; });
  if (last_saved().cut.consumed == durable.cut.consumed || !core.is(Phase::open)) {
    suspect.end_saving();
  }
  suspect.note_confirmed(durable.cut.consumed > released);
  if (durable.cut.consumed > released && core.is(Phase::ended) && core.admitted()) {
    core.record().impl().charge_ended(true);
  }
  core.drop_input_before(released = durable.cut.consumed);
  ages.forget_through(released);
  turn.note_confirmed(core);
}

void Stream::Impl::withhold_confirmed() {
  const client::Cut before = std::exchange(ordered, core.durable().cut);
  if (ordered.output > before.output || ordered.output_ended != before.output_ended) {
    withheld.push_back(
        {before.output, client::Sequence::horizon(client::Sequence::of_snapshots(), this)});
  }
  release_withheld();
}

void Stream::Impl::release_withheld() {
  const int fd = core.session() != nullptr ? core.session()->fd_for_polling() : -1;
  const auto first = std::ranges::find_if(
      withheld, [&](const Withheld& each) { return !each.until.reached_or_wake(fd); });
  withheld.erase(withheld.begin(), first);
  core.withhold_from(withheld.empty() ? StreamCore::kNowhere : withheld.front().from);
  if (!withheld.empty() && core.is(Phase::open) &&
      withheld.front().deadline.value_or(Clock::time_point::max()) <= Clock::now()) {
    core.abort(Errc::hold_expired);
  }
}

void Stream::Impl::declare_debt() {
  // The filter sees the rest of the input for as long as the session lasts.
  const bool ended = core.is(Phase::ended);
  const std::uint64_t begin = core.durable().cut.consumed;
  const bool aside = ended ? !gives_messages() : core.reset_at().has_value();
  const bool owes = !aside && unconsumed.may_have_message({begin, ended ? input_end() : saved_end});
  turn.declare({.since = owes ? ages.arrival_of(begin) : order::kNever,
                .set_aside = !ended && !owes && (aside || (is_full() && saved_end == input_end())),
                .ended = ended,
                .peer_is_deaf = core.is(Phase::open) && deafness.is_deaf()});
}

void Stream::Impl::let_others_on() {
  turn.let_others_on();
  if (core.session() == nullptr || is_held_up() || suspect.is_hidden() ||
      core.ticket().outbound() || !unconsumed.needs_look({core.now().consumed, saved_end})) {
    return;
  }
  // If the peer stops in the middle of a message, no other event would come.
  client::signal_output(core.session()->fd_for_polling());
  client::StandIn::pass_on_events();
}

void Stream::Impl::advance() {
  core.reset_if_due();
  write();
  // Asking is worth a system call only if something waits on it.
  if (output.size() >= limits.output) core.trim();
  if (core.input_ended() && core.input().empty() && core.durable().cut == core.now() &&
      pending.empty()) {
    core.close_if_finished();
  }
  core.pause_input(wants_pause());
  end_if_stuck();
  // The input that waits may all be in the peer's own buffer.
  const bool waits_for_peer = is_held_up() && core.has_due_output() && !core.ticket().outbound();
  deafness.watch(waits_for_peer ? core.session()->fd_for_polling() : -1);
  set_timer();
  declare_debt();
  settle_if_ended();
}

bool Stream::Impl::gives_messages() const {
  return !core.is(Phase::ended) || (!given_up && leaves_messages(core.error()));
}

void Stream::Impl::vouch_if_ended() {
  const Saved& durable = core.durable();
  if (!core.is(Phase::ended) || !core.admitted()) {
    vouched = durable.version;  // A confirmation has seen to that.
    return;
  }
  const bool is_saved = durable.cut.consumed == core.now().consumed && !gave_unsent;
  const auto row = is_saved ? std::optional(durable.version) : std::nullopt;
  if (std::exchange(vouched, row) != row) core.record().impl().vouch_for(row);
}

void Stream::Impl::settle_if_ended() {
  if (!core.is(Phase::ended)) return;
  vouch_if_ended();
  declare_debt();
  for (Pending& each : pending) each.place.settle();
  loaded.reset();
}

// Only time tells a message that cannot fit from messages that the application is yet to take.
void Stream::Impl::end_if_stuck() {
  if (!is_full() || paused || suspect.is_hidden() || core.unwritten() >= limits.output ||
      !core.is(Phase::open)) {
    stuck_since.reset();
  } else if (!stuck_since) {
    stuck_since = Clock::now();
  } else if (shown_end >= core.now().consumed + std::min(limits.input, core.input().size()) &&
             floor<std::chrono::seconds>(Clock::now() - *stuck_since) >= limits.patience) {
    core.abort(Errc::message_too_long);
  }
}

void Stream::Impl::restart_patience() {
  stuck_since.reset();
  end_if_stuck();
  set_timer();
}

std::optional<Frame> Stream::Impl::find_message(const Framing& framing, std::string_view bytes,
                                                std::size_t from) try {
  const Frame frame = framing.find(bytes, from);
  frame_again_at.reset();
  return frame;
} catch (const client::NoVerdict&) {
  frame_again_at = Clock::now() + kBetweenFramings;
  set_timer();
  return std::nullopt;
}

void Stream::Impl::set_timer() {
  if (core.session() == nullptr) return;
  std::optional<Clock::time_point> first = core.reset_at();
  const auto wake_by = [&](std::optional<Clock::time_point> time) {
    first = client::earlier(first, time);
  };
  if (stuck_since)
    wake_by(*stuck_since + std::min<std::chrono::seconds>(limits.patience, kForEver));
  if (suspect.is_hidden()) wake_by(suspect.look_again());
  wake_by(deafness.look_again());
  wake_by(frame_again_at);
  // A socket that has room is reported anyway, when it joins a set.
  if (readable() && !client::has_room(core.session()->fd_for_polling())) {
    wake_by(client::StreamEvents::kAtOnce);
  }
  // These two wait for other connections, which may need the descriptor that a timer would take.
  const auto for_others = client::earlier(
      turn.ask_again_at(), withheld.empty() ? std::nullopt : withheld.front().deadline);
  if (!events.ring_at(first, for_others)) core.fail(Errc::try_again);
}

// No output can leave, and no room can come, unless a handshake is read.
bool Stream::Impl::wants_pause() {
  return !core.handshaking() && (is_held_up() || suspect.is_hidden() || is_full());
}

// Limits count unwritten and not unacknowledged output, because an event comes when it can shrink.
// An upstream may not read again until its replies are taken, so it never waits for that.
bool Stream::Impl::is_held_up() const {
  return paused || suspect.is_set_aside() ||
         (core.unwritten() >= limits.output && !core.ticket().outbound());
}

}  // namespace holdfast
