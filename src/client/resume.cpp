#include "client/resume.hpp"

#include <algorithm>
#include <thread>
#include <unordered_set>

#include "client/hearing.hpp"
#include "client/splice.hpp"
#include "client/ticket_contents.hpp"
#include "control/convert.hpp"

namespace holdfast::client {
namespace {

using protocol::Offset;
using protocol::Status;

// A handshake is late if it finishes on another CPU, or its neighbour has to be resolved first.
constexpr std::chrono::milliseconds kSettlePatience{20};
constexpr std::chrono::microseconds kFirstSettlePause{20};
// About a first congestion window (RFC 6928).
constexpr Offset kWindowful = 14600;
constexpr std::uint64_t kMaxOffset = std::uint64_t{1} << 62;

bool is_local(Address address, std::uint32_t scope) {
  address.port = 0;
  UniqueFd socket;
  return open_tcp_socket(address.family(), false, socket) ||
         bind_to(socket.get(), address, scope) != EADDRNOTAVAIL;
}

std::error_code check_ticket(const TicketContents& ticket, const Terms& terms) {
  if (!ticket.is_protected) return Errc::gone;
  const bool same_host = ticket.ledger_id == terms.welcome.ledger_id ||
                         is_local(control::local_of(ticket.flow), ticket.scope);
  if (ticket.service_port != terms.welcome.port || !same_host) return Errc::foreign_ticket;
  return {};
}

bool is_consistent(const Position& position) {
  return position.input <= kMaxOffset && position.output_begin <= position.output_end &&
         position.output_end <= kMaxOffset;
}

control::DetailedCall arm_call(const ResumeRequest& request, const TicketContents& ticket) {
  const Position& position = request.position;
  const int flags = (position.input_ended ? protocol::kInputEnded : 0) |
                    (position.output_ended ? protocol::kOutputEnded : 0) |
                    (request.input_paused ? protocol::kPaused : 0);
  const auto age_ms = static_cast<std::int64_t>(wall_clock_ms() - ticket.made_at_ms);
  return {{.flow = ticket.flow, .flags = static_cast<std::uint8_t>(flags), .id = ticket.facts.id},
          {.facts = ticket.facts,
           .input = static_cast<Offset>(position.input),
           .output_begin = static_cast<Offset>(position.output_begin),
           .output_end = static_cast<Offset>(position.output_end),
           .ts_now = ticket.timestamp + std::max<std::int64_t>(age_ms, 0)}};
}

// Checks requests against the service and the marks, and works out their `arm` calls.
class Planner {
 public:
  explicit Planner(const Terms& terms) : terms_(terms), listed_(terms.marks.list(marked_)) {}

  std::vector<Attempt> plan(std::span<const ResumeRequest> requests) {
    std::vector<Attempt> attempts(requests.size());
    for (std::size_t i = 0; i < requests.size(); ++i) {
      attempts[i].error = plan(requests[i], attempts[i]);
    }
    return attempts;
  }

  void delete_marks(std::uint64_t id) const {
    if (marked_.contains(id)) terms_.marks.remove(id);
  }

 private:
  std::error_code plan(const ResumeRequest& request, Attempt& attempt) {
    const TicketContents ticket = decode(request.ticket);
    if (const auto error = check_ticket(ticket, terms_)) return error;
    if (!is_consistent(request.position)) return Errc::bad_position;
    if (!seen_.insert(ticket.facts.id).second) return Errc::session_owned;
    if (listed_) return listed_;
    std::optional<Marks> marks = Marks{};
    if (marked_.contains(ticket.facts.id)) {
      if (const auto error = terms_.marks.load(ticket.facts.id, marks)) return error;
    }
    attempt.ticket = request.ticket;
    attempt.scope = ticket.scope;
    attempt.marks = marks.value_or(Marks{});
    attempt.entry = arm_call(request, ticket);
    attempt.entry.detail.output_mark = static_cast<Offset>(attempt.marks.output);
    if (ticket.ledger_id != terms_.welcome.ledger_id || !marks ||
        !marks->vouch_for(request.position)) {
      attempt.entry.call.flags |= protocol::kNoRebuild;
    }
    return {};
  }

  const Terms& terms_;
  std::unordered_set<std::uint64_t> marked_;
  std::unordered_set<std::uint64_t> seen_;
  std::error_code listed_;
};

std::span<Attempt> batch_at(std::span<Attempt> attempts, std::size_t first) {
  first = std::min(first, attempts.size());
  return attempts.subspan(first, std::min(Splicer::kBatch, attempts.size() - first));
}

void splice_all(Splicer& splicer, Hearing& hearing, std::span<Attempt> attempts) {
  bool settled = true;
  auto marking = splicer.open(batch_at(attempts, 0), false);
  for (std::size_t first = 0; first < attempts.size(); first += Splicer::kBatch) {
    // The daemon marks the next batch while this one connects.
    auto next = splicer.open(batch_at(attempts, first + Splicer::kBatch), false);
    const auto batch = batch_at(attempts, first);
    splicer.await_marking(batch, std::exchange(marking, std::move(next)));
    hearing.judge(batch);
    hearing.record(batch);
    splicer.arm(batch);
    splicer.connect(batch, true);
    settled = splicer.settle(batch) && settled;
  }
  const auto deadline = std::chrono::steady_clock::now() + kSettlePatience;
  for (auto pause = kFirstSettlePause; !settled && std::chrono::steady_clock::now() < deadline;
       pause += pause / 2) {
    std::this_thread::sleep_for(pause);
    settled = splicer.settle(attempts);
  }
  splicer.fetch(attempts);
}

}  // namespace

std::vector<Resumed> resume(const std::shared_ptr<Shim>& shim,
                            std::span<const ResumeRequest> requests) {
  Splicer splicer(shim);
  Planner planner(splicer.terms());
  std::vector<Attempt> attempts = planner.plan(requests);
  Hearing hearing(*shim, attempts);
  splice_all(splicer, hearing, attempts);
  hearing.strike_failures();
  std::vector<Resumed> results;
  results.reserve(attempts.size());
  for (Attempt& attempt : attempts) {
    if (session_ended(attempt.error)) planner.delete_marks(attempt.entry.call.id);
    results.push_back(splicer.finish(attempt));
  }
  return results;
}

std::vector<std::size_t> waiting_order(Shim& shim, std::span<const ResumeRequest> requests) {
  std::vector<protocol::Call> calls;
  calls.reserve(requests.size());
  for (const ResumeRequest& request : requests) {
    const TicketContents ticket = decode(request.ticket);
    calls.push_back({.flow = ticket.flow,
                     .id = ticket.facts.id,
                     .offset = static_cast<Offset>(request.position.output_end)});
  }
  shim.calls().call(protocol::Op::inspect, std::span(calls));
  std::vector<std::size_t> order;
  for (std::size_t i = 0; i < calls.size(); ++i) {
    const bool found = calls[i].status == Status::ok || calls[i].status == Status::held;
    if (found && calls[i].offset != 0) order.push_back(i);
  }
  // The less a peer has sent, the likelier it is that a shut window or Nagle's algorithm keeps back
  // the rest of its request. The same is true of one that has sent a windowful.
  std::ranges::stable_sort(
      order, {}, [&](std::size_t i) { return calls[i].offset < kWindowful ? calls[i].offset : 0; });
  return order;
}

std::vector<std::error_code> dry_run(const std::shared_ptr<Shim>& shim,
                                     std::span<const ResumeRequest> requests) {
  Splicer splicer(shim);
  std::vector<Attempt> attempts = Planner(splicer.terms()).plan(requests);
  for (Attempt& attempt : attempts) attempt.entry.call.flags |= protocol::kDryRun;
  Hearing(*shim, attempts).judge(attempts);
  splicer.arm(attempts);
  std::vector<std::error_code> results(attempts.size());
  std::ranges::transform(attempts, results.begin(), &Attempt::error);
  return results;
}

std::error_code abandon(const std::shared_ptr<Shim>& shim, const Ticket& ticket) {
  const auto terms = shim->link().terms();
  const TicketContents contents = decode(ticket);
  std::error_code error = check_ticket(contents, *terms);
  if (!error) {
    protocol::Call call{.flow = contents.flow, .id = contents.facts.id};
    // The filter would let an owner abort a session of its own that is live.
    if (shim->calls().call_one(protocol::Op::inspect, call) == Status::ok) {
      return Errc::session_owned;
    }
    shim->calls().call_one(protocol::Op::abort, call);
    error = error_of(call);
  }
  if (error && !session_ended(error)) return error;
  terms->marks.remove(contents.facts.id);
  shim->witness().file(*terms)->forget(contents.facts.id);
  return {};
}

}  // namespace holdfast::client
