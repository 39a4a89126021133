// The model application's round of read, save, confirm, commit and write, and its faults.
#include "application.hpp"

namespace holdfast::simulation {

Application::Application(Scheduler& scheduler, const Scenario& scenario, Host& host,
                         const Terminal& terminal, Checkers& checkers)
    : scheduler_(scheduler),
      scenario_(scenario),
      host_(host),
      terminal_(terminal),
      checkers_(checkers) {}

void Application::later(Time delay, Step step) {
  scheduler_.after(delay, [this, step, life = life_] {
    if (life != life_) return;
    if (scheduler_.now() < thaws_at_) return later(thaws_at_ - scheduler_.now(), step);
    (this->*step)();
  });
}

Request Application::request(const Position& position, int flags) const {
  flags |=
      (process_.paused ? protocol::kPaused : 0) | (process_.shut_down ? protocol::kShutDown : 0);
  return request_for(process_.confirmed.ticket.value_or(Ticket{}), position, flags,
                     scheduler_.now());
}

Status Application::call(Op op, Request& request) {
  const Status status = host_.filter().call(process_.owner, op, request);
  if (status == Status::out_of_range || status == Status::malformed) {
    throw Violation("calls: operation {}: refused at {}", static_cast<int>(op), request.call.input);
  }
  if (status == Status::ended) reason_ = request.call.reason;
  const bool waits = status != Status::ok || has_flag(request.call, protocol::kPeerWaits);
  if (op == Op::settle || ((op == Op::update || op == Op::adopt) && waits)) {
    process_.peer_waited_at = scheduler_.now();
  }
  if (auto& record = host_.record(); record && status == Status::ok) {
    const bool is_told = op == Op::update && has_flag(request.call, protocol::kSeqAhead);
    const std::uint16_t bands = op == Op::arm || op == Op::settle ? request.detail.seq_bands
                                : is_told                         ? request.call.seq_bands
                                                                  : 0;
    record->seq_bands = std::max(record->seq_bands, bands);
  }
  return status;
}

Status Application::call(Op op, int flags) {
  Request plain = request(process_.confirmed.position, flags);
  const Status status = call(op, plain);
  const bool is_sound = socket() != nullptr && socket()->failure() == Tcp::Failure::none;
  if (status == Status::held && state_ == State::serving && is_sound) {
    throw Violation("calls: the session is held although its socket is sound");
  }
  return status;
}

Tcp* Application::socket() { return host_.cookie() == process_.cookie ? host_.socket() : nullptr; }

void Application::finish(Reason reason) {
  scheduler_.trace("application is done, reason {}", static_cast<int>(reason));
  reason_ = reason;
  host_.end_record(reason);
  if (socket() != nullptr && !socket()->is_gone()) host_.destroy_socket();
  state_ = State::done;
  process_.work = Work::idle;
  ++life_;
}

void Application::wake() {
  if (state_ == State::down || state_ == State::starting || state_ == State::done) return;
  if (!std::exchange(process_.polling, true)) later(0, &Application::poll);
}

void Application::poll() {
  process_.polling = false;
  if (!rejoin()) {
    process_.polling = true;
    return later(100, &Application::poll);
  }
  if (state_ == State::accepting) return accept();
  if (state_ == State::serving && process_.sockets_table_id != process_.table_id) adopt();
  if (state_ == State::serving && !read()) return;
  if (state_ == State::early) peek();
  if (!process_.is_admitted || process_.work != Work::idle) return;
  forward();
  produce();
  if (state_ == State::serving && close()) return;
  if (saved().ticket && process_.working == saved().position) return;
  process_.work = Work::saving;
  process_.saving.position = process_.working;
  if (scenario_.versions) {
    process_.saving.version =
        host_.record().value_or(Record{}).version_after(process_.saving.version);
  }
  later(scheduler_.dice().between(0, scenario_.sync), &Application::save);
}

// Returns false if the socket has failed.
bool Application::read() {
  Tcp* const tcp = socket();
  if (tcp == nullptr || tcp->failure() != Tcp::Failure::none) {
    if (call(Op::inspect) == Status::ended) {
      finish(reason_);
    } else if (tcp != nullptr && tcp->failure() == Tcp::Failure::timed_out) {
      abort();
    } else {
      retry();
    }
    return false;
  }
  if (const bool paused = scheduler_.now() < paused_until_; paused != process_.paused) {
    process_.paused = paused;
    call(Op::update);
  }
  Position& next = process_.working;
  for (const Run& run : tcp->read()) next.input = stream_.read(next.input, run);
  host_.flush();
  if (tcp->input_ended() && scenario_.closing != Closing::without_waiting) {
    stream_.read_end(next.input, terminal_.output_end());
    next.input_ended = true;
  }
  const Bytes acknowledged = process_.link.splice.output_start + tcp->acknowledged();
  next.output_begin = std::max(next.output_begin, std::min(acknowledged, next.output_end));
  return true;
}

// A relay answers what the upstream has had, so a save that forwards moves no offset.
void Application::forward() {
  if (scenario_.talk == Talk::relays)
    process_.working.forwarded = process_.confirmed.position.input;
}

void Application::produce() {
  Position& next = process_.working;
  const Workload& load = scenario_.output;
  if (output_limit_) {
    next.output_end = *output_limit_;
    return;
  }
  if (scenario_.talk != Talk::pushes) {
    const bool relays = scenario_.talk == Talk::relays;
    const Bytes answered = relays ? process_.confirmed.position.forwarded : next.input;
    next.output_end = std::max(next.output_end, reply_to(scenario_, answered));
  } else if (next.output_end < load.end() && scheduler_.now() >= process_.produces_at) {
    next.output_end = std::min(next.output_end + load.piece, load.end());
    const Time think = scheduler_.dice().between(0, load.think);
    process_.produces_at = scheduler_.now() + think;
    later(think, &Application::wake);
  }
  const bool has_all_input = next.input == scenario_.input.end();
  const bool may_end = scenario_.closing == Closing::peer_first        ? next.input_ended
                       : scenario_.closing == Closing::without_waiting ? has_all_input
                                                                       : true;
  next.output_ended = next.output_ended || (next.output_end == load.end() && may_end);
}

void Application::save() {
  if (scheduler_.now() < disk_at_) return later(disk_at_ - scheduler_.now(), &Application::save);
  store_.save(process_.saving);
  const Position& position = saved().position;
  scheduler_.trace("store has input {}, output {}..{}, version {:x}", position.committed(),
                   position.output_begin, position.output_end, saved().version);
  process_.work = Work::confirming;
  later(0, &Application::confirm);
}

void Application::confirm() {
  checkers_.commits.committed(saved().position.committed());
  std::optional<Record>& record = host_.record();
  if (!record || !record->confirm(saved())) {
    call(Op::abort);
    return finish(record ? record->state.ended : Reason::no_record);
  }
  process_.work = Work::releasing;
  const Position before = std::exchange(process_.confirmed, saved()).position;
  process_.commit_is_due = saved().position.committed() > before.committed();
  process_.reply_follows = saved().position.output_end > before.output_end && !output_limit_;
  // As the library, which leaves the page alone in a recovery and at the end of a stream.
  const auto& splice = process_.link.splice;
  const bool is_settled =
      (splice.seq_shift | splice.ts_shift) == 0 || before.input > splice.input_start;
  process_.uses_page = scenario_.commits_with_replies && process_.reply_follows && is_settled &&
                       !saved().position.input_ended && !saved().position.output_ended;
  later(0, &Application::commit);
}

void Application::commit() {
  if (state_ == State::serving && process_.commit_is_due && process_.uses_page) {
    host_.filter().offer(process_.owner, process_.cookie, process_.confirmed.position.input);
    write();
    if (!host_.filter().withdraw()) call(Op::update);
  } else if (state_ == State::serving && process_.commit_is_due) {
    call(Op::update, process_.reply_follows ? protocol::kReplyFollows : 0);
  }
  reply();
  process_.commit_is_due = false;
  later(0, &Application::release);
}

void Application::release() {
  process_.work = Work::idle;
  checkers_.upstream.release(process_.saving.author, process_.confirmed.position.forwarded);
  wake();
  if (state_ == State::serving) write();
}

void Application::write() {
  Tcp* const tcp = socket();
  if (tcp == nullptr || tcp->is_gone() || tcp->output_ended()) return;
  const Position& confirmed = process_.confirmed.position;
  const Bytes count = confirmed.output_end - process_.link.splice.output_start - tcp->written();
  if (count > 0) output_limit_ ? tcp->leap(count) : tcp->write(count);
  host_.flush();
  if (!confirmed.output_ended) return;
  process_.shut_down = true;
  call(Op::update);
  tcp->end_output();
  host_.flush();
}

bool Application::close() {
  const Position& confirmed = process_.confirmed.position;
  const bool has_end = confirmed.input_ended && socket()->input_ended();
  const bool waits = scenario_.closing != Closing::without_waiting && !has_end;
  if (waits || !socket()->output_finished()) return false;
  // Closing accepts the peer's FIN, if that is all that is left.
  checkers_.commits.committed(confirmed.input + 1);
  if (const Status status = call(Op::close); status == Status::unfinished) {
    throw Violation("calls: close was refused although the FIN is acknowledged");
  } else if (status == Status::held) {
    retry();
  } else {
    finish(status == Status::ok ? Reason::finished : reason_);
  }
  return true;
}

void Application::pause(Time duration) {
  paused_until_ = std::max(paused_until_, scheduler_.now() + duration);
  wake();
  scheduler_.after(duration, [this] { wake(); });
}

bool Application::is_serving() const {
  return state_ == State::serving && process_.sockets_table_id == host_.filter().table_id();
}

void Application::abort() {
  if (!is_serving()) return;
  host_.end_record(Reason::aborted);
  call(Op::abort);
  finish(Reason::aborted);
}

Application::Process Application::end_process(Time outage) {
  state_ = State::down;
  ++life_;
  host_.set_listening(false);
  thaws_at_ = 0;
  later(outage, &Application::start);
  return std::exchange(process_, {});
}

void Application::crash(Time outage) {
  if (state_ == State::down || state_ == State::done) return;
  Tcp* const tcp = host_.socket();
  const bool was_accepted =
      state_ != State::accepting && socket() != nullptr && tcp->is_connected();
  host_.report_death(end_process(outage).owner);
  if (tcp == nullptr || tcp->is_gone()) return;
  switch (was_accepted ? scheduler_.dice().between(0, 3) : 3) {
    case 0:  // A forked child keeps the socket.
      return;
    case 1:  // The application had cleared SO_LINGER.
      tcp->end_output();
      return host_.flush();
    default:
      return host_.destroy_socket();
  }
}

bool Application::damage_store(Damage damage) {
  // Without versions, the application itself must keep its database from forking.
  if (damage == Damage::other_fork && !scenario_.versions) return false;
  if (!store_.suffer(damage, scheduler_.dice())) return false;
  const Position& position = saved().position;
  scheduler_.trace("store is replaced: input {}, output {}..{}, version {:x}", position.committed(),
                   position.output_begin, position.output_end, saved().version);
  return true;
}

}  // namespace holdfast::simulation
