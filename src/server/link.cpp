#include "server/link.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "server/undelivered.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;
using client::StreamCore;

constexpr std::size_t kQuickQuantum = std::size_t{16} << 10;
constexpr auto kTrimDelay = 250ms;
// Output is trimmed after a write, without waiting, when this much of it may be acknowledged.
constexpr std::uint64_t kTrimBytes = std::uint64_t{128} << 10;
// Every byte that the kernel holds is also held here and in the store.
constexpr int kUnsentInKernel = 256 << 10;

std::uint32_t threw_flag(Event event) { return store::kThrewFirst << static_cast<unsigned>(event); }

}  // namespace

ResumeRequest resume_request(const store::SavedSession& saved) {
  return {Ticket::parse(saved.origin.ticket),
          {.input = saved.input.end(),
           .output_begin = saved.output.begin(),
           .output_end = saved.output.end(),
           .input_ended = saved.has(store::kInputEnded),
           .output_ended = saved.has(store::kOutputEnded),
           .version = saved.version}};
}

void abandon(Owner& owner, const store::SavedSession& saved) {
  try {
    owner.abandon(Ticket::parse(saved.origin.ticket));
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the loop hears of a fence.
  }
}

Link::Link(Context& context, store::SavedSession saved, const Ticket& ticket)
    : context_(context),
      saved_(std::move(saved)),
      core_(ticket,
            {saved_.input, saved_.output, saved_.has(store::kInputEnded),
             saved_.has(store::kOutputEnded), saved_.version, tls_state_of(saved_)},
            this),
      durable_flags_(saved_.flags),
      outbound_(ticket.outbound()) {
  if (outbound_) peer_backlog_ = std::make_unique<order::PeerBacklog>();
  if (!outbound_ && ticket.is_protected() && saved_.input.end() == 0) turn_ = Turn::unasked;
}

Link& Link::add(Context& context, store::SavedSession saved, const Ticket& ticket) {
  auto created = std::make_unique<Link>(context, std::move(saved), ticket);
  Link& link = *created;
  context.links[link.id()] = std::move(created);
  if (link.outbound_) context.outbound.insert(link.id());
  context.store.add(link.saved_);
  return link;
}

Link& Link::open(Context& context, Session session, std::uint16_t upstream_place) {
  const Ticket& ticket = session.ticket();
  const Address peer = ticket.peer();
  store::SavedSession saved{.id = ticket.id(), .origin = {peer.ip, peer.port, upstream_place}};
  std::ranges::copy(ticket.bytes(), saved.origin.ticket.begin());
  Link& link = add(context, std::move(saved), ticket);
  ++context.sockets;
  link.unread_ = context.backlog == Backlog::full && !link.outbound_;
  link.core_.open(std::move(session), link.tls_to_begin());
  link.changed();
  link.watch_socket();
  link.reset_if_poisonous();
  if (link.core_.handshaking()) {
    link.run_timer(
        {.due = context.now + context.options.tls_handshake_timeout, .set_at = context.now});
  } else {
    link.greet();
  }
  return link;
}

void Link::greet() {
  run_timer_until(Timer::off, kNever);
  if (ending()) return;
  announced_ = true;
  if (context_.handler.on_open) call(Event::open, [&] { context_.handler.on_open(*this); });
}

Link& Link::load(Context& context, store::SavedSession& saved) {
  const Ticket ticket = Ticket::parse(saved.origin.ticket);
  Link& link = add(context, std::move(saved), ticket);
  link.standing_ = Standing::inherited;
  link.loaded_output_end_ = link.saved_.output.end();
  context.probation.note_loaded(link.outbound_);
  return link;
}

void Link::judged(Judged verdict) {
  had_backlog_ = verdict.waiting || !saved_.input.empty();
  const bool unanswered = verdict.unanswered;
  core_.judged(std::move(verdict));
  unoffered_ = !saved_.input.empty();
  load_arrival(unanswered);
  if (!core_.admitted()) return;
  if (ending()) return abandon(context_.owner, saved_);
  if (!StreamCore::is_version(saved_.version)) changed();
  settle_notes();
  reset_if_poisonous();
  note_room();
}

void Link::announce() {
  announced_ = true;
  if (context_.handler.on_resume && !core_.handshaking() &&
      context_.guard.verdict(saved_) != CrashGuard::kEvenOnClose) {
    call(Event::resume, [&] { context_.handler.on_resume(*this); });
  }
  if (ending()) wake();
}

void Link::reset_if_poisonous() {
  if (context_.guard.verdict(saved_) == CrashGuard::kInnocent) return;
  context_.log("resetting {}: its callback keeps taking the process down", peer().to_string());
  end(Errc::crashes_application);
}

void Link::resumed(const ResumeRequest& request, Resumed result) {
  if (result.session) ++context_.sockets;
  const std::uint64_t output_begin = saved_.output.begin();
  core_.resumed(request, std::move(result));
  if (saved_.output.begin() != output_begin) context_.store.trimmed();
  if (core_.is(Phase::open)) {
    answered_ = expects_input_ = false;
    resumed_at_ = Clock::now();
    note_absence(kAtOnce);
    watch_socket();
    note_room();
    if (timer_ == Timer::off) start_timer();
    loaded_output_end_ = 0;
  }
  wake();
}

void Link::watch_socket() {
  const Session* const session = core_.session();
  if (session == nullptr) return;
  const auto set = [&](const SocketOption& option) {
    setsockopt(session->fd_for_polling(), option.level, option.name, &option.value,
               sizeof option.value);
  };
  set({IPPROTO_TCP, TCP_NODELAY, 1});
  set({IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentInKernel});
  set({SOL_SOCKET, SO_KEEPALIVE, 1});  // Nothing else ends the session of a peer that has vanished.
  std::ranges::for_each(context_.options.socket_options, set);
  context_.poller.add(session->fd_for_polling(),
                      EPOLLIN | EPOLLPRI | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
  wake();
}

void Link::on_closing(int fd) {
  context_.poller.remove(fd);
  if (keeper_ == nullptr) return;
  try {
    may_drop(core_.session()->acknowledged().offset);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the last answer stands.
  }
}

std::string& Link::keep(Keeper& keeper) {
  keeper_ = &keeper;
  return saved_.extras[store::kStepsSection];
}

void Link::kept_section_changed() {
  saved_.extras_changed = true;
  changed();
}

void Link::set_section(std::uint32_t tag, std::string_view bytes) {
  if (bytes.empty()) {
    saved_.extras.erase(tag);
  } else {
    saved_.extras[tag] = bytes;
  }
  kept_section_changed();
}

std::uint64_t Link::may_drop(std::uint64_t offset) {
  if (keeper_ == nullptr) return offset;
  // A server that refuses our certificate acknowledges output, and never reads it.
  return core_.may_be_refused() ? saved_.output.begin() : keeper_->acknowledged(offset);
}

// Until it resumes, a session that was loaded also has output that its peer has acknowledged.
std::uint64_t Link::output_in_budget() const {
  if (core_.is(Phase::ended)) return 0;
  return saved_.output.end() - std::max(saved_.output.begin(), loaded_output_end_);
}

void Link::on_closed() {
  --context_.sockets;
  if (core_.is(Phase::held)) context_.agenda.detached.push_back(id());
  wake();
}

void Link::end(std::error_code reason, std::optional<ResetCause> cause) {
  if (core_.is(Phase::loaded) || core_.is(Phase::held)) abandon(context_.owner, saved_);
  core_.abort(reason, cause);
  wake();
}

void Link::end_for_exception() {
  threw_while_input_waited_ = saved_.has(store::kInputWaits);
  in_framing_ ? end(Errc::bad_message) : end(Errc::aborted, ResetCause::handler_failed);
}

void Link::end_for_memory() {
  frees_memory_ = true;
  ending() ? wake() : end(std::make_error_code(std::errc::not_enough_memory));
}

void Link::passed(Event event) {
  context_.guard.passed(id(), event);
  const auto bit = static_cast<std::uint8_t>(1U << static_cast<unsigned>(event));
  if ((std::exchange(passed_, passed_ | bit) & bit) != 0) return;
  context_.probation.passed(event, outbound_);
  if (!saved_.has(threw_flag(event))) return;
  saved_.flags &= ~threw_flag(event);
  changed();
}

void Link::handler_threw(Event event, std::string_view what) {
  const bool witness = standing_ == Standing::inherited && !saved_.has(threw_flag(event)) &&
                       context_.now < context_.started + order::kLongestCatchUp;
  standing_ = Standing::set_aside;
  if (!ending() && context_.probation.excuses(event, outbound_, id(), witness, context_.now)) {
    context_.log("setting {} aside: the handler threw: {}", peer().to_string(), what);
    set_flags(threw_flag(event));
  } else {
    context_.log("resetting {}: the handler threw: {}", peer().to_string(), what);
    end_for_exception();
  }
}

void Link::keep_input_as_row() {
  const std::string_view input = core_.stored_input();
  if (input.empty() || saved_.has(store::kDiscardsInput)) return;
  context_.log("{} bytes from {} were not handled, and are kept under {}", input.size(),
               peer().to_string(), undelivered_prefix(id()));
  keep_undelivered(context_, undelivered_input_key(id()), input);
}

void Link::discard() {
  if (!is_current() && keeper_ == nullptr && saved_.has(store::kInputWaits | store::kWantsRoom)) {
    keep_input_as_row();
  }
  run_timer_until(Timer::off, kNever);
  declare({.ended = true});
  context_.outbound.erase(id());
  context_.store.forget(saved_);
  context_.links.erase(id());
}

void Link::on_events(std::uint32_t events) {
  if (!core_.readable() && was_polled_) arrivals_.note_empty(context_.polled_at);
  was_polled_ = true;
  peer_closed_ = peer_closed_ || (events & EPOLLRDHUP) != 0;
  core_.note_events(events);
  review_input();
  wake();
}

bool Link::enlist(Listed list) { return (std::exchange(listed_, listed_ | list) & list) == 0; }

void Link::wake() {
  if (enlist(kQuick)) context_.agenda.quick.push_back(id());
}

void Link::queue_for_bulk() {
  if (enlist(kBulk)) context_.agenda.bulk.push_back(id());
}

void Link::take_quick_turn() {
  listed_ &= ~kQuick;
  if (!put_off()) take_turn((listed_ & kBulk) != 0 ? 0 : kQuickQuantum);
}

void Link::take_bulk_turn() {
  listed_ &= ~kBulk;
  if (put_off()) return;
  if (can_drain()) drain();
  take_turn(context_.read_buffer.size());
}

bool Link::put_off() {
  // The first replies may have to come from an upstream.
  if (!context_.agenda.first_replies_only || !answered_ || outbound_) return false;
  context_.agenda.put_off.push_back(id());
  return true;
}

// Input comes before the timer, since it may be what the timer is waiting for.
void Link::take_turn(std::size_t quantum) {
  ask_for_turn();
  if (peer_closed()) review_wait_for_fin();
  if (quantum > 0 && can_offer()) offer(quantum);
  if (quantum > 0 && can_read()) read(quantum);
  deliver_end();
  if (keeper_ != nullptr && peer_closed()) context_.companion->on_peer_closed(*this);
  save_arrival();
  review_input();
  if (quantum > 0 && timer_ == Timer::due && !waiting_.holds_back(deadline_)) fire_timer();
  // It is saved with the input, which has just changed if this has.
  saved_.flags =
      unoffered_ ? saved_.flags | store::kInputWaits : saved_.flags & ~store::kInputWaits;
  core_.pause_input(wants_window_closed());
  flush();
  if (core_.is(Phase::ended) && (keeper_ != nullptr || !owes_last_input())) {
    deliver_close();
    if (keeper_ == nullptr) return discard();
  }
  if (can_read() || can_offer() || can_drain()) queue_for_bulk();
}

void Link::deliver_close() {
  log_tls_failure();
  if (!announced_ || core_.handshaking()) return;
  bool delivered = false;
  if (context_.handler.on_close && context_.guard.verdict(saved_) != CrashGuard::kEvenOnClose) {
    call(Event::close, [&] {
      context_.handler.on_close(*this, core_.error());
      delivered = true;
    });
  }
  if (!delivered && (has_stranded_input() || threw_while_input_waited_)) keep_input_as_row();
}

// A handler that has asked for the end wants no more of the input. What it throws on as it arrives
// has not been acknowledged.
bool Link::has_stranded_input() const {
  return unoffered_ && core_.error() != Errc::aborted && core_.error() != Errc::bad_message;
}

// Waiting for half keeps a slow reader from costing a callback for each few bytes.
bool Link::can_drain() const {
  return saved_.has(store::kWantsRoom) && gets_callbacks() && core_.unwritten() <= allowance_ / 2;
}

void Link::drain() {
  call(Event::drain, [&] {
    will_change();
    saved_.flags &= ~store::kWantsRoom;
    changed();
    if (context_.handler.on_drain && can_send()) context_.handler.on_drain(*this);
  });
}

void Link::synced(const store::Durable& durable, client::Release& release) {
  if (!core_.admitted() || ending()) return;
  durable_flags_ = durable.flags;
  if (timer_batch_ == context_.synced_batch) timer_is_durable();
  release.add(core_, {durable.version,
                      {.input = durable.input_end,
                       .output = durable.output_end,
                       .input_ended = (durable.flags & store::kInputEnded) != 0,
                       .output_ended = (durable.flags & store::kOutputEnded) != 0}});
  if (ending()) wake();
}

void Link::flush() {
  write();
  if (can_drain()) queue_for_bulk();
  const bool input_over = (durable_flags_ & (store::kEndDelivered | store::kDiscardsInput)) != 0;
  if (input_over && !can_read()) core_.close_if_finished();
  if ((core_.awaits_acknowledgment() || core_.reset_at() || awaits_fin()) && enlist(kTrims)) {
    context_.agenda.trims.emplace_back(context_.now + kTrimDelay, id());
  }
  if (core_.error() == Errc::fenced) throw std::system_error(Errc::fenced);
}

void Link::write() {
  const StreamCore::Wrote wrote = core_.write();
  if (wrote == StreamCore::Wrote::nothing) return;
  if (wrote == StreamCore::Wrote::part) {
    allowance_ = std::max(kLeastAllowance, allowance_ - (allowance_ / 4));
    note_room();
  } else if (saved_.has(store::kWantsRoom)) {
    allowance_ = std::min<std::size_t>(std::size_t{2} * allowance_, context_.bulk_budget);
  }
  if (core_.in_flight() >= kTrimBytes) trim();
}

void Link::trim_when_due() {
  listed_ &= ~kTrims;
  core_.reset_if_due();
  review_wait_for_fin();
  trim();
  flush();
}

void Link::trim() {
  const std::uint64_t output_begin = saved_.output.begin();
  core_.trim();
  if (saved_.output.begin() != output_begin) context_.store.trimmed();
}

}  // namespace holdfast::server
