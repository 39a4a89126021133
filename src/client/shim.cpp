#include "client/shim.hpp"

#include "control/convert.hpp"

namespace holdfast::client {
namespace {

using protocol::Call;
using protocol::Op;
using protocol::Status;

constexpr std::chrono::milliseconds kRestoreRetry{100};

}  // namespace

std::error_code error_of(const Call& call) {
  switch (call.status) {
    case Status::ok:
      return {};
    case Status::ended:
      return control::errc_of(call.reason);
    case Status::not_found:
    case Status::unprotected:
      return Errc::gone;
    case Status::not_yours:
      return Errc::session_owned;
    case Status::out_of_range:
      return Errc::past_read;
    case Status::unfinished:
      return Errc::unfinished;
    case Status::table_full:
      return Errc::table_full;
    case Status::malformed:
      return Errc::version_mismatch;
    default:
      return Errc::try_again;
  }
}

Shim::Shim(const OwnerOptions& options) : link_(options, calls_.fd()) {}

std::error_code Shim::refusal() const {
  const Standing standing = link_.standing();
  if (standing == Standing::active) return {};
  return standing == Standing::standby ? Errc::standing_by : Errc::fenced;
}

void Shim::catch_up() {
  link_.pump();
  const std::scoped_lock lock(mutex_);
  restore();
}

bool Shim::is_held(Call call) { return calls_.call_one(Op::inspect, call) == Status::held; }

// A daemon that is running puts back a filter that someone else has removed.
bool Shim::is_detached() {
  link_.pump();
  Call nothing{};
  return link_.joined() == 0 && calls_.call_one(Op::inspect, nothing) == Status::untouched;
}

void Shim::remember(SessionState& session, const Terms& terms) {
  const std::scoped_lock lock(mutex_);
  session.table_id = terms.welcome.table_id;
  sessions_.insert(&session);
  if (restored_ > terms.number) {  // Another thread restored the others in the meantime.
    restored_.reset();
    link_.wake_after({});
  }
}

void Shim::forget(SessionState& session) {
  const std::scoped_lock lock(mutex_);
  sessions_.erase(&session);
}

std::error_code Shim::tell(Op op, Call call) {
  if (const auto refused = refusal()) return refused;
  calls_.call_quietly(op, std::span(&call, 1));
  return conclude(op, call);
}

std::error_code Shim::conclude(Op op, Call call) {
  if (call.status == Status::ok) return {};
  const std::scoped_lock lock(mutex_);
  return repeat(op, call) && !refusal() ? error_of(call) : refusal();
}

std::error_code Shim::end(Op op, const SessionState& session) {
  if (const auto refused = refusal()) return refused;
  Call call = session.call();
  if (calls_.call_one(op, call) == Status::ok) return {};
  if (call.status == Status::untouched && !session.is_protected) return {};  // After a detach.
  const std::scoped_lock lock(mutex_);
  if (repeat(op, call)) return refusal() ? refusal() : error_of(call);
  if (const auto adoption = session.adoption()) endings_.push_back({op, *adoption});
  return refusal();
}

// Repeats a call that may have failed because the table was lost. False if it still is.
// REQUIRES: mutex_.
bool Shim::repeat(Op op, Call& call) {
  const auto no_entry = [&] {
    return call.status == Status::unknown_caller || call.status == Status::untouched ||
           call.status == Status::not_found || call.status == Status::not_yours;
  };
  if (!no_entry()) return true;
  link_.pump();
  restore();
  if (refusal()) return true;
  calls_.call_one(op, call);
  if (!no_entry() || call.status == Status::not_yours) return true;
  if (call.status == Status::not_found && link_.joined() == restored_) return true;
  calls_missed_ = true;
  return false;
}

void Shim::restore() {
  const std::uint64_t joined = link_.joined();
  if (joined == 0 || joined == restored_ || refusal()) return;
  const auto terms = link_.terms();
  if (adopt_sessions(terms->welcome.table_id) && repeat_calls() && finish_endings()) {
    restored_ = terms->number;
  } else {
    link_.wake_after(kRestoreRetry);
  }
}

bool Shim::adopt_sessions(std::uint64_t table_id) {
  std::vector<SessionState*> lost;
  std::vector<control::DetailedCall> adoptions;
  const auto adopt = [&] {
    const bool answered = calls_.call(Op::adopt, std::span(adoptions)) == Status::ok;
    for (std::size_t i = 0; answered && i < lost.size(); ++i) {
      lost[i]->table_id = table_id;
      // The socket's next read fails, which is how the application finds out.
      if (adoptions[i].call.status != Status::ok && lost[i]->is_protected) disconnect(lost[i]->fd);
    }
    lost.clear();
    adoptions.clear();
    return answered;
  };
  for (SessionState* const session : sessions_) {
    if (session->table_id == table_id) continue;
    if (const auto adoption = session->adoption()) {
      lost.push_back(session);
      adoptions.push_back(*adoption);
    }
    // In small batches, because each carries a clock reading.
    if (lost.size() == protocol::kMaxEntries && !adopt()) return false;
  }
  return adopt();
}

// For entries that were there all along, but did not hear from an owner unknown to the filter.
bool Shim::repeat_calls() {
  if (!calls_missed_) return true;
  std::vector<Call> commits;
  std::vector<Call> pauses;
  std::vector<Call> marks;
  std::vector<Call> ends;
  for (const SessionState* const session : sessions_) {
    if (!session->is_protected) continue;
    const std::uint8_t flags = session->flags;
    commits.push_back(session->call(flags & protocol::kInputEnded, session->committed));
    pauses.push_back(session->call(flags & protocol::kPaused));
    if (session->output_mark > 0) marks.push_back(session->call(0, session->output_mark));
    if ((flags & protocol::kOutputEnded) != 0) ends.push_back(session->call());
  }
  calls_missed_ = calls_.call_quietly(Op::commit, commits) != Status::ok ||
                  calls_.call_quietly(Op::pause, pauses) != Status::ok ||
                  calls_.call_quietly(Op::mark, marks) != Status::ok ||
                  calls_.call_quietly(Op::end_output, ends) != Status::ok;
  return !calls_missed_;
}

bool Shim::finish_endings() {
  for (; !endings_.empty(); endings_.pop_back()) {
    auto [op, adoption] = endings_.back();
    Call call{.flow = adoption.call.flow, .id = adoption.call.id};
    if (calls_.call(Op::adopt, std::span(&adoption, 1)) != Status::ok ||
        calls_.call(op, std::span(&call, 1)) != Status::ok) {
      return false;
    }
  }
  return true;
}

}  // namespace holdfast::client
