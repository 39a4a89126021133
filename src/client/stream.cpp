#include "holdfast/stream.hpp"

#include <stdexcept>
#include <utility>
#include <vector>

#include "client/release.hpp"
#include "client/session_impl.hpp"
#include "client/stream_impl.hpp"
#include "holdfast/store_marks.hpp"

namespace holdfast {
namespace {

using client::Saved;
using client::StreamCore;
using Phase = StreamCore::Phase;

std::uint64_t input_begin_of(const Snapshot& saved) {
  if (saved.partial_input.size() > saved.input) {
    throw std::system_error(Errc::bad_position, "the partial input is longer than the input");
  }
  return saved.input - saved.partial_input.size();
}

}  // namespace

Stream::Stream(Session session, StreamLimits limits)
    : impl_(std::make_unique<Impl>(Snapshot{.ticket = session.ticket()}, 0, limits)) {
  impl_->open(std::move(session), nullptr);
}

Stream::Stream(Session session, StreamLimits limits, const Tls& tls, const Key& key)
    : impl_(std::make_unique<Impl>(Snapshot{.ticket = session.ticket()}, 0, limits,
                                   std::span(&key, 1))) {
  impl_->open(std::move(session), &tls);
}

Stream::Stream(Snapshot saved, StreamLimits limits, std::span<const Key> tls_keys) {
  // A table with no column for the TLS state must not turn the session into one in clear text.
  if (saved.tls.empty() != tls_keys.empty()) {
    throw std::system_error(Errc::wrong_key,
                            tls_keys.empty() ? "the row has TLS" : "the row has no TLS");
  }
  const std::uint64_t input_begin = input_begin_of(saved);
  impl_ = std::make_unique<Impl>(std::move(saved), input_begin, limits, tls_keys);
  impl_->loaded.emplace(client::Sequence::of_loaded_rows(), impl_.get());
}

Stream::Stream(Stream&&) noexcept = default;
Stream& Stream::operator=(Stream&&) noexcept = default;
Stream::~Stream() = default;

ResumeRequest Stream::resume_request() const { return impl_->core.request(impl_->wants_pause()); }

struct Stream::Selection {
  Selection(std::span<Stream* const> streams, Phase phase) {
    for (const Stream* const stream : streams) {
      if (!stream->impl_->core.is(phase)) continue;
      chosen.push_back(stream->impl_.get());
      requests.push_back(stream->resume_request());
    }
  }

  std::vector<Impl*> chosen;
  std::vector<ResumeRequest> requests;
};

void Stream::judge(Owner& owner, std::span<Stream* const> streams) {
  const auto [chosen, requests] = Selection(streams, Phase::loaded);
  std::vector<Judged> verdicts = owner.judge(requests);
  // A Stream that is listed twice keeps its first answer.
  for (std::size_t i = 0; i < verdicts.size(); ++i) {
    if (chosen[i]->core.is(Phase::loaded)) chosen[i]->judged(std::move(verdicts[i]));
  }
}

void Stream::resume(Owner& owner, std::span<Stream* const> streams) {
  judge(owner, streams);
  const auto [chosen, requests] = Selection(streams, Phase::held);
  const std::chrono::seconds hold_time = StoreMarks(owner).hold_time();
  for (Impl* const each : chosen) each->prepare_resume();
  std::vector<Resumed> results = owner.resume(requests);
  for (std::size_t i = 0; i < results.size(); ++i) {
    if (chosen[i]->core.is(Phase::held))
      chosen[i]->resumed(requests[i], std::move(results[i]), hold_time);
  }
  // Once no session is left to resume, no row is left to judge, and output need wait no longer.
  const auto open =
      std::ranges::find_if(chosen, [](Impl* each) { return each->core.is(Phase::open); });
  if (open == chosen.end()) return;
  client::Shim& shim = *Session::Impl::of(*(*open)->core.session()).shim();
  if (shim.recovery().is_awaited() && shim.serves_whole_store()) shim.recovery().settle();
}

const Ticket& Stream::ticket() const { return impl_->core.ticket(); }
std::error_code Stream::error() const { return impl_->core.error(); }
bool Stream::handshaking() const { return impl_->core.handshaking(); }

std::optional<ClientCertificate> Stream::client_certificate() const {
  return impl_->core.client_certificate();
}

void Stream::set_option(int level, int name, int value) {
  if (Session* const session = impl_->core.session()) {
    session->set_option(level, name, value);
  } else if (!impl_->core.is(Phase::ended)) {
    throw std::system_error(make_error_code(std::errc::not_connected), "set a socket option");
  }
}

void Stream::set_patience(std::chrono::seconds patience) {
  impl_->limits.patience = patience;
  impl_->restart_patience();
}

void Stream::set_order_limit(std::chrono::milliseconds limit) {
  constexpr std::chrono::milliseconds kLongest = std::chrono::years(10);
  if (limit.count() < 0) throw std::invalid_argument("a negative limit on the order");
  impl_->turn.set_limit(std::min(limit, kLongest));
}

bool Stream::may_overtake() const {
  const StreamCore& core = impl_->core;
  return impl_->turn.may_overtake(core, impl_->ages.arrival_of(core.now().consumed));
}

bool Stream::overtaken() const {
  const StreamCore& core = impl_->core;
  return impl_->turn.is_overtaken(core, impl_->ages.arrival_of(core.now().consumed));
}

void Stream::pump() {
  Impl& self = *impl_;
  self.turn_away();
  self.receive();
  self.core.commit();
  self.advance();
  // Many programs no longer look at input that they cannot answer.
  if (self.core.is(Phase::ended) || output_ended()) {
    self.unconsumed.note_look({self.core.now().consumed, self.input_end()});
  }
}

std::string_view Stream::input() const {
  const StreamCore& core = impl_->core;
  // Not in input_ended(), or messages that were hidden a moment ago would pass for a last fragment.
  if (impl_->admit()) impl_->reconsider_outside_a_turn();
  if (!impl_->shows_input()) return {};
  if (!core.input().empty() && !core.is(Phase::ended)) impl_->suspect.begin_handling();
  impl_->charge_if_ended();
  impl_->note_shown();
  // A look ahead of the first pump() may be meant only to judge the row.
  if (!core.is(Phase::held) && !impl_->unseen) {
    impl_->unconsumed.note_look({core.now().consumed, impl_->shown_end});
  }
  return core.input();
}

Frame Stream::message(const Framing& framing) {
  Impl& self = *impl_;
  const std::string_view bytes = input();
  if (!self.gives_messages()) return {};
  if (framing.limit() > self.limits.input) {
    throw std::invalid_argument("the framing's limit is over the Stream's limit on input");
  }
  const std::uint64_t begin = self.core.now().consumed;
  const bool goes_on =
      self.searched.begin == begin && self.searched.delimiter == framing.delimiter_;
  const auto found = self.find_message(framing, bytes, goes_on ? self.searched.size : 0);
  const Frame frame = found.value_or(Frame{});
  if (frame.error && !self.core.is(Phase::held)) self.has_bad_frame = true;
  if (!bytes.empty()) self.unconsumed.note_look({begin, self.input_end()});
  if (frame || !found) self.unconsumed.note_message();
  if (!found) return {};
  if (!frame && !frame.error) {  // Only part of a message is left.
    self.overlooked = false;
    if (!bytes.empty()) self.unconsumed.note_no_message();
  }
  self.searched = {begin, frame || frame.error ? 0 : bytes.size(), framing.delimiter_};
  // Without a socket there is nothing to reset yet, and the same input is there after resume().
  if (frame.error && self.core.is(Phase::open)) {
    self.core.abort(frame.error);
    self.settle_if_ended();
  }
  return frame;
}

std::string_view Stream::undelivered() const {
  static_cast<void>(impl_->admit());
  impl_->overlooked = false;
  return impl_->core.is(Phase::ended) ? impl_->core.stored_input() : std::string_view();
}

std::string_view Stream::unsent() const {
  Impl& self = *impl_;
  if (!self.admit() || !self.core.is(Phase::ended) || self.core.unsent().empty()) return {};
  self.charge_if_ended();
  self.gave_unsent = true;
  self.vouch_if_ended();
  return self.core.unsent();
}

std::string_view Stream::unsent_in_doubt() const {
  const bool is_in_doubt = !impl_->admit() && impl_->core.is(Phase::ended);
  return is_in_doubt ? impl_->core.unsent() : std::string_view();
}

bool Stream::readable() const { return impl_->readable(); }

bool Stream::wants_write() const {
  Impl& self = *impl_;
  if (session() == nullptr) return false;
  // After the input's end, a level-triggered loop polls for nothing else.
  const bool awaits_event = self.core.fin_sent() || !self.withheld.empty();
  return self.core.has_due_output() || readable() || (self.core.input_ended() && awaits_event);
}

const Stream::Socket* Stream::session() const {
  return impl_->core.session() != nullptr ? &impl_->socket : nullptr;
}

int Stream::Socket::fd() const {
  return stream_.core.session() != nullptr ? stream_.events.stand_in() : -1;
}

int Stream::event_fd() { return impl_->events.lasting_set(); }
void Stream::watch(int epoll, std::uint64_t key) { impl_->events.use_set(epoll, key); }

bool Stream::input_ended() const {
  // Messages that message() withholds would pass for a last fragment, and be consumed.
  const bool withholds = !impl_->gives_messages() || impl_->has_bad_frame || impl_->frame_again_at;
  return impl_->shows_input() && impl_->core.input_ended() &&
         (!withholds || impl_->core.input().empty());
}

std::chrono::milliseconds Stream::input_age() const { return impl_->ages.of_input(impl_->core); }

bool Stream::peer_closed() const { return impl_->ages.peer_closed(impl_->core); }

void Stream::consume(std::size_t size) {
  if (size == 0) return;
  if (size > input().size()) throw std::out_of_range("consuming more than the input has");
  impl_->core.consume(size);
  impl_->unconsumed.note_consumed(impl_->core.now().consumed);
  impl_->stuck_since.reset();
  impl_->frame_again_at.reset();
  impl_->vouch_if_ended();
}

void Stream::send(std::string_view bytes) {
  if (output_ended()) throw std::logic_error("sending after the end of the output");
  if (impl_->may_change()) impl_->core.send(bytes);
}

void Stream::end_output() {
  if (impl_->may_change()) impl_->core.end_output();
}

bool Stream::output_ended() const { return impl_->core.output_ended(); }

std::size_t Stream::room() const {
  if (handshaking()) return 0;
  return impl_->limits.output - std::min(impl_->limits.output, impl_->core.unwritten());
}

void Stream::pause_input(bool paused) {
  const bool was_paused = std::exchange(impl_->paused, paused);
  impl_->core.pause_input(impl_->wants_pause());
  if (paused || was_paused) {
    impl_->restart_patience();
    impl_->unconsumed.forget_looks();
  }
  impl_->declare_debt();
  if (was_paused && !paused) impl_->let_others_on();
}

bool Stream::changed() const {
  Impl& self = *impl_;
  const Saved& last = self.last_saved();
  const bool changed = self.core.admitted() &&
                       (!StreamCore::is_version(last.version) || last.cut != self.core.now());
  if (!changed && self.pending.empty()) self.turn_away();  // Otherwise a save follows, or goes on.
  if (changed) return true;
  self.end_turn();
  self.declare_debt();
  return false;
}

Snapshot Stream::snapshot() {
  Impl& self = *impl_;
  self.turn_away();
  Saved saved = self.core.durable();
  if (self.may_change()) {
    self.core.trim();
    self.core.seal();
    self.note_shown();
    self.saved_end = self.shown_end;
    saved = {self.core.next_version(), self.core.now()};
    self.add_pending(saved);
    self.declare_debt();
  }
  Snapshot row{.ticket = ticket(),
               .version = saved.version,
               .input = saved.cut.input,
               .partial_input = std::string(self.core.input_to_save()),
               .output_begin = self.output.begin(),
               .output = std::string(self.output.view()),
               .input_ended = saved.cut.input_ended,
               .output_ended = saved.cut.output_ended};
  return self.vault.close(self.core, std::move(row));
}

void Stream::confirm(std::uint64_t version) {
  Impl& self = *impl_;
  if (const Saved* const saved = self.find_pending(version)) self.core.confirm(*saved);
  self.forget_confirmed();
  self.withhold_confirmed();
  self.declare_debt();
  self.core.commit();
  self.advance();
  self.let_others_on();
}

void Stream::confirm(Owner& owner, std::span<const Confirmation> confirmations) {
  // A bad version throws before any is confirmed.
  for (const auto& [stream, version] : confirmations) {
    static_cast<void>(stream->impl_->find_pending(version));
  }
  client::Release release;
  for (const auto& [stream, version] : confirmations) {
    Impl& each = *stream->impl_;
    if (const Saved* const saved = each.find_pending(version)) release.add(each.core, *saved);
  }
  for (const Confirmation& each : confirmations) each.stream->impl_->forget_confirmed();
  for (const Confirmation& each : confirmations) each.stream->impl_->withhold_confirmed();
  for (const Confirmation& each : confirmations) each.stream->impl_->declare_debt();
  release.commit(owner);
  for (const Confirmation& each : confirmations) each.stream->impl_->advance();
  for (const Confirmation& each : confirmations) each.stream->impl_->let_others_on();
}

void Stream::roll_back() {
  impl_->suspect.end_saving();
  impl_->pending.clear();
  impl_->core.roll_back(impl_->core.durable().cut);
  impl_->vouch_if_ended();
}

void Stream::abort() noexcept {
  if (impl_->core.is(Phase::open)) impl_->core.abort(Errc::aborted);
  impl_->given_up = impl_->core.is(Phase::ended);
  impl_->settle_if_ended();
}

void Stream::abandon(Owner& owner) {
  StreamCore& core = impl_->core;
  if (core.is(Phase::loaded) || core.is(Phase::held)) owner.abandon(ticket());
  core.abort(Errc::aborted);
  abort();
}

}  // namespace holdfast
