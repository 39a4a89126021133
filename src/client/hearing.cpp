#include "client/hearing.hpp"

#include "client/failure.hpp"

namespace holdfast::client {
namespace {

control::Statement claim_in(const Attempt& attempt) {
  if (attempt.error || !attempt.ticket) return {};
  const auto& [call, detail] = attempt.entry;
  const auto with_fin = [flags = call.flags](protocol::Offset offset, std::uint8_t flag) {
    return static_cast<std::uint64_t>(offset) + ((flags & flag) != 0 ? 1 : 0);
  };
  return statement_of(decode(*attempt.ticket),
                      {with_fin(detail.input, protocol::kInputEnded),
                       with_fin(detail.output_end, protocol::kOutputEnded)});
}

}  // namespace

Hearing::Hearing(Shim& shim, std::span<Attempt> attempts) : shim_(shim), attempts_(attempts) {
  claims_.reserve(attempts.size());
  for (const Attempt& attempt : attempts) claims_.push_back(claim_in(attempt));
}

const control::Statement& Hearing::claim_of(const Attempt& attempt) const {
  return claims_[&attempt - attempts_.data()];
}

// After a plain crash this makes no call, and the witness is never read.
std::vector<Attempt*> Hearing::lost_among(std::span<Attempt> batch, std::uint64_t table_id) {
  std::vector<Attempt*> older;
  std::vector<protocol::Call> calls;
  for (Attempt& attempt : batch) {
    if (attempt.error || attempt.entry.detail.facts.table_id == table_id) continue;
    older.push_back(&attempt);
    calls.push_back({.flow = attempt.entry.call.flow, .id = attempt.entry.call.id});
  }
  if (older.empty()) return {};
  shim_.calls().call(protocol::Op::inspect, std::span(calls));
  std::vector<Attempt*> lost;
  for (std::size_t i = 0; i < older.size(); ++i) {
    using enum protocol::Status;
    const protocol::Status status = calls[i].status;
    if (status == not_found) {
      lost.push_back(older[i]);
    } else if (status != ok && status != held && status != ended && status != not_yours) {
      older[i]->fail(shim_.link().standing() >= Standing::fenced ? Errc::fenced
                                                                 : error_of(calls[i]));
    }
  }
  return lost;
}

void Hearing::judge(std::span<Attempt> batch) {
  const auto terms = shim_.link().terms();
  const std::vector<Attempt*> lost = lost_among(batch, terms->welcome.table_id);
  if (lost.empty()) return;
  std::shared_ptr<const control::Testimony> witness;
  const auto unread = error_from([&] { witness = shim_.witness().testimony(*terms); });
  if (!tickets_) tickets_.emplace(claims_);
  for (Attempt* const attempt : lost) {
    const control::Statement& claim = claim_of(*attempt);
    if (unread) {
      attempt->fail(unread);
    } else if (witness->supersedes(claim) || tickets_->supersedes(claim)) {
      attempt->fail(Errc::gone);  // Even a tombstone would keep the later session out.
    } else if (const auto* said = witness->about(claim)) {
      attempt->entry.call.flags |=
          claim.reach.covers(said->reach) ? protocol::kWitnessed : protocol::kNoRebuild;
    }
  }
}

void Hearing::record(std::span<const Attempt> batch) {
  const auto file = shim_.witness().file(*shim_.link().terms());
  for (const Attempt& attempt : batch) {
    if (attempt.error) continue;
    control::Statement statement = claim_of(attempt);
    statement.reach.output = 0;  // None of it need ever have been written.
    file->note(statement);
    recorded_.push_back(&attempt);
  }
}

void Hearing::strike_failures() {
  for (const Attempt* const attempt : recorded_) {
    if (session_ended(attempt->error) || attempt->error == Errc::session_owned) {
      shim_.witness().file(*shim_.link().terms())->forget(attempt->entry.call.id);
    }
  }
}

}  // namespace holdfast::client
