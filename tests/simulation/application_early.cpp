// How the model application serves its session until it has a socket.
#include "application.hpp"

namespace holdfast::simulation {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): the calls' flags.

constexpr Time kReview = 300;

}  // namespace

bool Application::is_served_early() const {
  return state_ == State::early && scheduler_.now() < early_until_ &&
         process_.table_id == host_.filter().table_id();
}

Status Application::call_early(Op op, Request& request) {
  const Status status = call(op, request);
  if (status != Status::ok && status != Status::unfinished) return status;
  if (early_until_ == kForever) early_until_ = scheduler_.now() + kLongestEarly;
  if (scheduler_.now() >= early_until_) throw Violation("bound: it is served with no socket");
  if (op == Op::peek &&
      request.call.input + request.errand.length > host_.filter().vouched_input()) {
    throw Violation("rules: input has gone round them");
  }
  if (auto& record = host_.record()) {
    record->seq_bands = std::max(record->seq_bands, request.errand.seq_bands);
  }
  process_.segment_bytes = request.errand.segment_bytes;
  Position& next = process_.working;
  next.output_begin = std::max(next.output_begin, request.errand.acked);
  return status;
}

void Application::vouch() {
  if (call(Op::vouch) != Status::ok) return arm();
  later(scheduler_.dice().between(0, 2), &Application::take);
}

void Application::take() {
  const Position position = process_.confirmed.position;
  Request taking = request(position, kFresh);
  taking.errand = {.output_begin = position.output_begin, .output_end = position.output_end};
  const Status status = call_early(Op::peek, taking);
  if (status != Status::ok && status != Status::unfinished) return arm();
  checkers_.commits.on_resume(position, terminal_.output_end());
  state_ = State::early;
  process_.sent_early = taking.errand.acked;
  process_.has_more = true;
  later(scheduler_.dice().between(0, scenario_.early), &Application::leave_early);
  // Unless it has output, the host waits for the commit of any input.
  if (taking.fetched.empty() || scheduler_.dice().percent(30)) later(0, &Application::reply);
  wake();
}

// It looks only when the filter has rung.
void Application::peek() {
  if (scheduler_.now() < paused_until_) return leave_early();
  for (process_.has_more |= host_.filter().take_bell(); process_.has_more;) {
    Request peeking = request({.input = process_.working.input});
    const Status status = call_early(Op::peek, peeking);
    if (status == Status::pending) return later(10, &Application::wake);
    if (status != Status::ok && status != Status::unfinished) return leave_early();
    for (const Run& run : peeking.fetched) {
      process_.working.input = stream_.read(process_.working.input, run);
    }
    process_.has_more = status == Status::unfinished;
    if (process_.has_more && peeking.fetched.empty()) return later(0, &Application::wake);
  }
}

void Application::reply() {
  if (state_ != State::early) return;
  const Position& due = process_.confirmed.position;
  if (due.output_ended) return leave_early();
  do {
    const Bytes start = process_.sent_early;
    const Bytes stop = std::min(due.output_end, start + process_.segment_bytes);
    Request replying = request(due, process_.has_replied ? 0 : kFresh);
    replying.errand = {.output_begin = start, .output_end = stop};
    replying.author = process_.saving.author;
    if (call_early(Op::reply, replying) != Status::ok) return leave_early();
    process_.has_replied = true;
    process_.sent_early = stop;
  } while (process_.sent_early < due.output_end);
  if (process_.reviewed_end == 0 && process_.sent_early > process_.working.output_begin) {
    process_.reviewed_end = process_.sent_early;
    later(kReview, &Application::review);
  }
}

// Only a socket can send a lost reply again.
void Application::review() {
  if (state_ != State::early) return;
  process_.has_more = true;
  peek();
  if (process_.working.output_begin < std::exchange(process_.reviewed_end, 0)) return leave_early();
  if (process_.sent_early > process_.working.output_begin) {
    process_.reviewed_end = process_.sent_early;
    later(kReview, &Application::review);
  }
  wake();
}

void Application::leave_early() {
  if (state_ != State::early) return;
  state_ = State::resuming;
  later(0, &Application::arm);
}

// It commits all that it has read, and sends output that no store has.
void Application::reply_as_fenced(const Process& fenced) {
  if (fenced.segment_bytes == 0) return;
  Request replying =
      request_for(fenced.confirmed.ticket.value_or(Ticket{}), fenced.working, 0, scheduler_.now());
  replying.errand = {.output_begin = fenced.sent_early, .output_end = fenced.sent_early + 1};
  if (host_.filter().serve_call(fenced.owner, Op::reply, replying) == Status::ok) {
    throw Violation("calls: a fenced owner has replied");
  }
}

}  // namespace holdfast::simulation
