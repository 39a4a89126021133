#include "client/shim.hpp"

#include <sys/socket.h>

#include <algorithm>

#include "base/subnet.hpp"
#include "client/lost_entry.hpp"
#include "control/convert.hpp"

namespace holdfast::client {
namespace {

using protocol::Call;
using protocol::Op;
using protocol::Status;

// Longer than a running daemon takes on a busy host, and half of a peer's least RTO.
constexpr std::chrono::milliseconds kPatienceWhileServing{100};
constexpr std::chrono::milliseconds kResendGap{10};
constexpr long kMostSpares = 16;

// The entry is gone, or was refilled from the session's record and knows no socket.
bool may_need_adoption(const Call& call) {
  return call.status == Status::not_found || call.status == Status::held ||
         call.status == Status::not_yours;
}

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

bool was_missed(const Call& call) {
  return call.status == Status::unknown_caller || call.status == Status::untouched ||
         call.status == Status::busy;
}

Shim::Shim(const OwnerOptions& options)
    : calls_(kPatienceWhileServing, [this] { doubt(); }),
      link_(options, calls_.fd()),
      without_versions_(options.without_versions) {
  for (const std::string& each : options.balancers) {
    const Subnet subnet = Subnet::parse(each);
    if (subnet.is_one_address()) balancers_.push_back(subnet.base);
  }
}

std::error_code Shim::refusal() const {
  const Role role = link_.role();
  if (role == Role::active) return {};
  return role == Role::standby ? Errc::standing_by : Errc::fenced;
}

std::error_code Shim::explain(const Call& call) {
  if (was_missed(call)) link_.pump();
  return was_missed(call) && link_.role() >= Role::fenced ? Errc::fenced : error_of(call);
}

bool Shim::is_serving() {
  const std::scoped_lock lock(mutex_);
  return !sessions_.empty();
}

bool Shim::serves_whole_store() {
  std::unordered_set<std::uint64_t> served;
  {
    const std::scoped_lock lock(mutex_);
    for (const SessionState* const session : sessions_) served.insert(session->facts.id);
  }
  return !link_.records()->any_of([&](const control::HeldRecord& each) {
    return each.origin().store_id == link_.store_id() &&
           each.state().ended == protocol::Reason::none && !served.contains(each.id());
  });
}

Clock::duration Shim::patience() {
  const Clock::duration silence = link_.silence();
  if (!is_serving()) return DaemonLink::kPatience;
  return std::max<Clock::duration>(kPatienceWhileServing - silence, {});
}

void Shim::doubt() {
  if (!in_doubt_.exchange(true)) link_.wake_after(kResendGap);
}

void Shim::catch_up() {
  link_.pump();
  calls_.drain();
  const std::scoped_lock lock(mutex_);
  if (refusal()) return;
  const std::uint64_t joined = link_.joined();
  const bool rejoined = std::exchange(joined_, joined) != joined;
  if ((in_doubt_.exchange(false) || rejoined) && !(send_all_states() && send_endings())) doubt();
  if (sessions_.empty()) return;
  name_hang_ups();
  order_spares();
}

// By the time that an upstream is dialled again, it is known whether the daemon answers.
void Shim::order_spares() {
  const auto service = link_.service();
  for (const int family : {AF_INET, AF_INET6}) {
    const auto upstreams = std::ranges::count(service->upstreams, family, [](const auto& each) {
      return control::address_of(each.ip, 0).family();
    });
    const auto spares = static_cast<std::size_t>(std::clamp<long>(upstreams, 1, kMostSpares));
    marked_sockets_.take({.purpose = control::Purpose::connect, .family = family, .later = spares});
  }
}

// Closing a descriptor gives no event, and the application may never use that session again.
void Shim::name_hang_ups() {
  std::vector<control::Ref> held = link_.take_held();
  if (held.empty()) return;
  std::ranges::sort(held, {}, &control::Ref::id);
  for (SessionState* const session : sessions_) {
    if (std::ranges::binary_search(held, session->facts.id, {}, &control::Ref::id)) {
      session->name_hang_up();
    }
  }
}

std::uint64_t Shim::mark(Mark kind) { return link_.records()->mark(link_.store_id(), kind); }

void Shim::set_mark(Mark kind, std::uint64_t value) {
  const std::scoped_lock lock(mutex_);
  if (refusal()) return;
  marks_[kind] = value;
  link_.records()->set_mark(link_.store_id(), kind, value);
}

bool Shim::has_own_mark(Mark kind) {
  const std::scoped_lock lock(mutex_);
  const auto own = marks_.find(kind);
  return own != marks_.end() && own->second == mark(kind);
}

bool Shim::swap_mark(Mark kind, std::uint64_t from, std::uint64_t to) {
  const std::scoped_lock lock(mutex_);
  if (refusal() || !link_.records()->swap_mark(link_.store_id(), kind, from, to)) return false;
  marks_[kind] = to;
  return true;
}

std::error_code Shim::check_fence() {
  if (refusal()) return Errc::fenced;
  Call nothing{};
  calls_.call_one(Op::inspect, nothing);
  if (!was_missed(nothing)) return {};
  return explain(nothing) == Errc::fenced ? Errc::fenced : Errc::no_record;
}

bool Shim::is_held(Call call) { return calls_.call_one(Op::inspect, call) == Status::held; }

// A daemon that is running puts back a filter that someone else has removed.
bool Shim::is_detached() {
  link_.pump();
  Call nothing{};
  return link_.joined() == 0 && calls_.call_one(Op::inspect, nothing) == Status::untouched;
}

void Shim::remember(SessionState& session, std::uint64_t rounds_before) {
  if ((session.splice.seq_shift | session.splice.ts_shift) != 0) session.note_waiting_peer();
  const std::scoped_lock lock(mutex_);
  sessions_.insert(&session);
  // For one that was judged long ago.
  if (rounds_ != 0) session.record.impl().move_to(link_.records(), false);
  if (rounds_ != rounds_before) doubt();  // Another thread has sent the others' states meanwhile.
  if (sessions_.size() == 1) link_.wake_after({});  // For catch_up() to ask for spare sockets.
}

void Shim::name(SessionState& session, const protocol::Terminal& terminal) {
  const std::scoped_lock lock(mutex_);
  session.terminal = terminal;
  repeat_names(std::array<const SessionState*, 1>{&session});
}

void Shim::repeat_names(std::span<const SessionState* const> sessions) {
  std::vector<control::DetailedCall> names;
  for (const SessionState* const each : sessions) {
    if (each->terminal.is_named) names.push_back({each->call(), {.terminal = each->terminal}});
  }
  if (!names.empty()) calls_.call(Op::name, std::span(names));
}

void Shim::forget(SessionState& session) {
  const std::scoped_lock lock(mutex_);
  sessions_.erase(&session);
}

std::error_code Shim::update(SessionState& session) {
  if (const auto refused = refusal()) return refused;
  Call call = session.update();
  send_updates(std::span(&call, 1));
  return conclude(session, call);
}

void Shim::send_updates(std::span<Call> calls) {
  if (owed_input_.is_told()) {
    calls_.call_quietly(Op::update, calls);
  } else {
    for (Call& call : calls) call.status = Status::busy;
  }
}

std::error_code Shim::conclude(SessionState& session, Call call) {
  if (call.status != Status::ok || has_flag(call, protocol::kPeerWaits)) {
    session.note_waiting_peer();
  }
  if (call.status == Status::ok) return {};
  const std::scoped_lock lock(mutex_);
  const bool answered = retry(session, call);
  // The abort() that follows would give the record its own reason.
  if (call.status == Status::ended) session.record.impl().end(call.reason);
  return answered && !refusal() ? error_of(call) : refusal();
}

bool Shim::offer_commit(std::uint64_t cookie, std::uint64_t input,
                        const std::function<void()>& send) {
  if (!owed_input_.is_told() || page_in_use_.exchange(true, std::memory_order_acquire)) {
    return false;
  }
  const auto free_page = [](std::atomic<bool>* use) {
    use->store(false, std::memory_order_release);
  };
  const std::unique_ptr<std::atomic<bool>, decltype(free_page)> use(&page_in_use_);
  // Each welcome brings a new page.
  if (const std::uint64_t joined = link_.joined(); !page_holder_ || joined != page_joined_) {
    page_joined_ = joined;
    page_holder_ = link_.service();
  }
  return page_holder_->page && page_holder_->page->offer(cookie, input, send);
}

std::error_code Shim::shut_down(SessionState& session) {
  if (const auto refused = refusal()) return refused;
  const std::scoped_lock lock(mutex_);
  session.fin_waits = true;
  Call call{};
  if (send_states(std::array{&session}, std::span(&call, 1))) return error_of(call);
  link_.pump();
  doubt();
  return refusal();
}

std::error_code Shim::end(Op op, SessionState& session, ResetCause cause) {
  if (const auto refused = refusal()) return refused;
  Call call = session.call();
  if (op == Op::abort) call.reason = control::reason_of(cause);
  if (op == Op::let_go) call.input = static_cast<protocol::Offset>(session.splice.cookie);
  const Call asked = call;
  if (op == Op::close && !may_close(session)) {
    call.status = Status::busy;
  } else if (calls_.call_one(op, call) == Status::ok) {
    return {};
  }
  if (call.status == Status::untouched && !session.is_protected) return {};  // After a detach.
  const std::scoped_lock lock(mutex_);
  if (retry(session, call) && call.status == Status::ok) calls_.call_one(op, call = asked);
  if (const auto refused = refusal()) return refused;
  if (!was_missed(call)) return error_of(call);
  endings_.push_back({op, asked, session.update(), session.adoption()});
  doubt();
  return {};
}

bool Shim::may_close(SessionState& session) {
  if (!session.has_missed_call) return true;
  Call state = session.update();
  send_updates(std::span(&state, 1));
  return state.status != Status::busy;
}

// Follows up a call that failed. If the session's entry is sound again, its status becomes ok.
bool Shim::retry(SessionState& session, Call& call) {
  if (!was_missed(call) && !may_need_adoption(call)) return true;
  link_.pump();
  if (refusal()) return true;
  const bool answered =
      call.status != Status::busy && send_states(std::array{&session}, std::span(&call, 1));
  if (!answered) session.has_missed_call = true;
  // Whatever happened to this session's entry has happened to the others too.
  if (!answered || !error_of(call)) doubt();
  return answered;
}

bool Shim::send_states(std::span<SessionState* const> sessions, std::span<Call> results) {
  if (!owed_input_.is_told()) {
    for (Call& result : results) result.status = Status::busy;
    return false;
  }
  // A session's own thread may send a newer state just before this older one arrives.
  for (bool outdated = true; outdated;) {
    std::vector<Call> sent;
    sent.reserve(sessions.size());
    for (const SessionState* const session : sessions) sent.push_back(session->update());
    std::ranges::copy(sent, results.begin());
    if (calls_.call(Op::update, results) != Status::ok || !adopt(sessions, results)) return false;
    outdated = !std::ranges::equal(sent, sessions, {}, &Call::flags,
                                   [](const SessionState* each) { return each->update().flags; });
  }
  for (std::size_t i = 0; i < sessions.size(); ++i) {
    SessionState& session = *sessions[i];
    const bool is_due = results[i].status == Status::ok && std::exchange(session.fin_waits, false);
    if (is_due && session.owns_fd()) shutdown(session.fd, SHUT_WR);
  }
  return true;
}

bool Shim::adopt(std::span<SessionState* const> sessions, std::span<Call> results) {
  std::vector<std::size_t> concerned;
  std::vector<std::size_t> asked;
  std::vector<control::DetailedCall> adoptions;
  for (std::size_t i = 0; i < sessions.size(); ++i) {
    Call& result = results[i];
    if (result.status == Status::unprotected) result.status = Status::ok;
    if (result.status != Status::ended && !may_need_adoption(result)) continue;
    const auto adoption = sessions[i]->adoption();
    if (!adoption) continue;
    concerned.push_back(i);
    if (result.status == Status::ended || sessions[i]->record.impl().loss()) continue;
    asked.push_back(i);
    adoptions.push_back(*adoption);
  }
  const bool answered = calls_.call(Op::adopt, std::span(adoptions)) == Status::ok;
  for (std::size_t i = 0; i < asked.size(); ++i) {
    results[asked[i]] = adoptions[i].call;
    sessions[asked[i]]->note_adoption(adoptions[i]);
    if (has_lost_shift(adoptions[i])) results[asked[i]].status = Status::held;  // As it will be.
  }
  for (const control::DetailedCall& adoption : adoptions) tender_.add(adoption.call);
  if (!answered) return false;
  owed_input_.repeat_for(adoptions);
  if (!adoptions.empty()) repeat_names(sessions);
  for (const std::size_t i : concerned) {
    // Such a connection needs no entry, and its owner may still be working through its input.
    if (results[i].status == Status::not_found && sessions[i]->has_closed_in_order()) {
      results[i].status = Status::ok;
    }
    // The socket's next read fails, which is how the application finds out.
    if (results[i].status != Status::ok && sessions[i]->is_protected) disconnect(sessions[i]->fd);
  }
  return true;
}

bool Shim::send_all_states() {
  ++rounds_;
  const auto records = link_.records();
  for (const auto& [kind, value] : marks_) records->set_mark(link_.store_id(), kind, value);
  std::array<SessionState*, protocol::kMaxEntries> batch{};
  std::array<Call, protocol::kMaxEntries> results{};
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    std::size_t count = 0;
    while (count < batch.size() && next != sessions_.end()) batch[count++] = *next++;
    if (!send_states(std::span(batch).first(count), std::span(results).first(count))) return false;
    owed_input_.keep_ended(std::span(results).first(count));
    // The daemon frees a record that has no entry, so this comes second.
    for (std::size_t i = 0; i < count; ++i) {
      batch[i]->record.impl().move_to(records, results[i].status == Status::ok);
    }
  }
  return owed_input_.repeat_all();
}

bool Shim::send_endings() {
  for (; !endings_.empty(); endings_.pop_back()) {
    auto [op, call, state, adoption] = endings_.back();
    if (op == Op::close && calls_.call(Op::update, std::span(&state, 1)) != Status::ok)
      return false;
    if (adoption && calls_.call(Op::adopt, std::span(&*adoption, 1)) != Status::ok) return false;
    if (calls_.call(op, std::span(&call, 1)) != Status::ok) return false;
  }
  return true;
}

}  // namespace holdfast::client
