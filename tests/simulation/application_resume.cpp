// How the model application comes by its session: accepting, resuming and adopting.
#include "application.hpp"

namespace holdfast::simulation {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): the calls' flags.

constexpr Time kRetry = 20;

}  // namespace

void Application::start() {
  scheduler_.trace("application starts");
  state_ = State::starting;
  process_.owner = host_.reserve_cookie();
  join();
}

void Application::take_over(Time frozen) {
  if (state_ == State::down || state_ == State::done) return;
  if (state_ == State::accepting) return crash(0);  // The daemon destroys its listener.
  host_.join(0);
  scheduler_.after(frozen, [this, fenced = end_process(0)] { wake_fenced(fenced); });
}

// It does its worst: it commits all that it has read, and sends output that no store has. Its call
// had passed the filter's list of owners before the fence, so only the session can refuse it.
void Application::wake_fenced(const Process& fenced) {
  scheduler_.trace("the fenced process wakes");
  reply_as_fenced(fenced);
  Request commit =
      request_for(fenced.confirmed.ticket.value_or(Ticket{}), fenced.working, 0, scheduler_.now());
  if (host_.filter().serve_call(fenced.owner, Op::update, commit) == Status::ok &&
      host_.filter().entry()->ended != Reason::finished) {
    throw Violation("calls: a fenced owner has committed");
  }
  Tcp* const tcp = host_.cookie() == fenced.cookie ? host_.socket() : nullptr;
  if (tcp == nullptr || !tcp->is_connected() || tcp->is_gone() || tcp->output_ended()) return;
  host_.filter().offer(fenced.owner, fenced.cookie, fenced.working.input);
  tcp->write(scenario_.output.piece);
  host_.flush();
  if (host_.filter().withdraw()) throw Violation("calls: a fenced owner's page has committed");
}

void Application::join() {
  if (!rejoin()) return later(100, &Application::join);
  if (saved().ticket) {
    if (!admit(saved())) return;
    state_ = State::resuming;
    // Timers may run before the resume, unless only the filter can judge the store.
    process_.is_admitted = scenario_.versions;
    wake();
    const bool is_early = scenario_.early != 0 && scenario_.versions;
    return later(scheduler_.dice().between(0, 2),
                 is_early ? &Application::vouch : &Application::arm);
  }
  state_ = State::accepting;
  host_.set_listening(true);
  wake();
  if (scenario_.outbound && !std::exchange(has_dialled_, true)) {
    host_.open_socket(host_.reserve_cookie()).connect();
    host_.flush();
  }
}

// Judges the session as it was loaded, and resets it if it cannot go on.
bool Application::admit(const Saved& loaded) {
  std::optional<Record>& record = host_.record();
  process_.confirmed = process_.saving = loaded;
  process_.working = loaded.position;
  const Reason missing = host_.has_rebooted() ? Reason::rebooted : Reason::no_record;
  const Reason objection = record ? record->load(loaded) : missing;
  if (objection != Reason::none) {
    refuse(loaded, objection);
    return false;
  }
  checkers_.commits.committed(loaded.position.committed());
  checkers_.output.add(loaded.author, loaded.position.output_end);
  process_.saving.author = checkers_.upstream.add(loaded.author, loaded.position.forwarded);
  checkers_.upstream.release(process_.saving.author, loaded.position.forwarded);
  return true;
}

void Application::refuse(const Saved& loaded, Reason reason) {
  Request refusal = request(loaded.position);
  refusal.call.reason = reason;
  if (reason != Reason::finished) call(Op::refuse, refusal);
  finish(reason);
}

// Returns false while the table is lost and there is no daemon to join.
bool Application::rejoin() {
  if (process_.table_id == host_.filter().table_id()) return true;
  if (!host_.admits_owners()) {
    host_.filter().knock();
    return false;
  }
  process_.table_id = host_.filter().table_id();
  host_.join(process_.owner);
  return true;
}

void Application::adopt() {
  process_.sockets_table_id = process_.table_id;
  Tcp* const tcp = socket();
  if (tcp == nullptr || tcp->failure() != Tcp::Failure::none) return;
  const Detail::Link& link = process_.link.splice;
  Request adoption = request(process_.confirmed.position, tcp->input_ended() ? kFinReceived : 0);
  Detail& detail = adoption.detail;
  detail.splice = link;
  detail.sent_bound = process_.link.sent_bound;
  detail.output_end = link.output_start + tcp->written();
  detail.acked = link.output_start + tcp->acknowledged();
  detail.sent = link.output_start + tcp->sent();
  detail.received = link.input_start + tcp->received();
  detail.window = static_cast<u32>(tcp->window());
  detail.peer_window = static_cast<u32>(tcp->room());
  detail.ts_now = {tcp->clock() + link.ts_shift};
  Time calm = process_.commit_is_due ? 0 : scheduler_.now() - process_.peer_waited_at;
  if (process_.tables_lost != 0) calm = std::min(calm, scheduler_.now() - tcp->sent_at());
  const bool is_seq_ahead =
      adoption.call.input > process_.adopted_input && detail.acked < process_.seq_band_end;
  if (is_seq_ahead) calm = 0;
  detail.calm = {static_cast<std::uint16_t>(calm / kSecond), process_.tables_lost};
  if (call(Op::adopt, adoption) == Status::ok) ++takings_;
  process_.tables_lost = detail.calm.tables;
  if (!is_seq_ahead) process_.adopted_input = adoption.call.input;
  process_.seq_band_end = detail.sent + 64 * process_.tables_lost;
}

// Takes a new connection, or one that the daemon offers because its first owner never saved it.
void Application::accept() {
  const std::optional<Entry> entry = host_.filter().entry();
  if (!entry) return;
  if (entry->is_on_offer) {
    if (!host_.has_daemon()) return host_.filter().knock();
    const Ticket offered{entry->facts};
    process_.confirmed.ticket = offered;
    if (host_.record() && !admit({offered})) return;
    state_ = State::resuming;
    return arm();
  }
  process_.cookie = host_.cookie();
  if (socket() == nullptr || !socket()->is_connected()) return;
  Request claim = request({});
  claim.detail.splice.cookie = process_.cookie;
  const Status status = call(Op::claim, claim);
  if (status == Status::ended) return finish(reason_);
  if (status != Status::ok) return;
  process_.sockets_table_id = process_.table_id;
  take_new(process_.link = claim.detail);
  serve();
}

void Application::take_new(const Detail& description) {
  const Ticket ticket{description.facts, description.ts_now.raw, scheduler_.now()};
  if (!host_.record()) {
    const bool is_offered = state_ == State::resuming;
    host_.record() =
        Record{ticket, is_offered ? Record::offered(scheduler_.now()) : control::VersionState{}};
    host_.record()->state.versioned = scenario_.versions;
  }
  admit({ticket});
}

void Application::retry() {
  if (socket() != nullptr) host_.destroy_socket();
  state_ = State::resuming;
  later(kRetry, &Application::arm);
}

void Application::arm() {
  // Input that was read and is being saved is not asked for again.
  const bool saves_input =
      process_.work != Work::idle &&
      process_.saving.position.committed() != process_.confirmed.position.committed();
  if (!host_.has_daemon()) host_.filter().knock();
  if (!host_.has_daemon() || !rejoin() || saves_input) return retry();
  Position position = process_.confirmed.position;
  // As the library, it no longer has the output that an early call has shown to be acknowledged.
  if (process_.segment_bytes != 0) position.output_begin = process_.working.output_begin;
  process_.working.input = position.input;
  process_.working.input_ended = position.input_ended;
  process_.paused = scheduler_.now() < paused_until_;
  process_.shut_down = false;
  const bool is_fresh = !saved().ticket && !process_.is_admitted;
  const bool is_versioned = host_.record().value_or(Record{}).state.versioned;
  Request arming = request(position, (is_fresh ? kFresh : 0) | (is_versioned ? kVersioned : 0));
  process_.cookie = arming.detail.splice.cookie = host_.reserve_cookie();
  switch (call(Op::arm, arming)) {
    case Status::ok:
      if (is_fresh) take_new(arming.detail);
      // Without versions, it is the table that has just admitted the store.
      if (auto& record = host_.record(); record && !is_versioned) record->progress = position;
      return later(scheduler_.dice().between(0, 2), &Application::connect);
    case Status::ended:
      return finish(reason_);
    case Status::not_found:
      return is_fresh ? finish(Reason::no_record) : refuse(process_.confirmed, Reason::no_record);
    default:
      return later(kSecond, &Application::arm);
  }
}

void Application::connect() {
  // The daemon prepares each socket, and the filter would drop the SYN of one that is not armed.
  if (process_.table_id != host_.filter().table_id()) return retry();
  host_.destroy_socket();
  early_until_ = kForever;
  host_.open_socket(process_.cookie).connect();
  host_.flush();
  later(scheduler_.dice().between(0, 2), &Application::settle);
}

void Application::settle() {
  const bool may_redo = !process_.is_redone && saved().ticket;
  Request settling = request(process_.confirmed.position, may_redo ? kMayRedo : 0);
  const Status status = call(Op::settle, settling);
  if (status == Status::unfinished) {
    process_.is_redone = true;
    host_.destroy_socket();
    return later(0, &Application::arm);
  }
  // The handshake is still queued, and is over within the millisecond.
  const bool is_connecting =
      socket() != nullptr && !socket()->is_connected() && !socket()->is_gone();
  if (is_connecting && (status == Status::pending || status == Status::ok))
    return later(1, &Application::settle);
  if (status != Status::ok) return retry();
  process_.sockets_table_id = process_.table_id;
  process_.link = settling.detail;
  process_.tending_flags = 0;
  process_.is_redone = false;
  if (scenario_.queue_wait != 0) later(protocol::kMeterLifeMs, &Application::tend);
  later(0, &Application::fetch);
}

void Application::tend() {
  Request tending = request(process_.confirmed.position, process_.tending_flags);
  if (call(Op::tend, tending) != Status::pending) return;
  process_.tending_flags = tending.call.flags & protocol::kTended;
  later(tending.call.delay_ms, &Application::tend);
}

void Application::fetch() {
  Bytes input = process_.working.input;
  while (input < process_.link.splice.input_start) {
    Request fetching = request({.input = input});
    if (call(Op::fetch, fetching) != Status::ok) return retry();
    for (const Run& run : fetching.fetched) input = stream_.read(input, run);
  }
  if (socket() == nullptr) return retry();
  checkers_.commits.on_resume(process_.confirmed.position, terminal_.output_end());
  process_.working.input = input;
  serve();
}

void Application::serve() {
  socket()->set_origin(process_.link.splice.output_start, process_.saving.author);
  host_.set_listening(false);
  state_ = State::serving;
  process_.is_admitted = true;
  if (process_.sockets_table_id == host_.filter().table_id()) ++takings_;
  wake();
  write();
}

}  // namespace holdfast::simulation
