#include "client/judge.hpp"

#include <algorithm>
#include <functional>
#include <memory_resource>
#include <unordered_set>
#include <utility>

#include "client/version_record_impl.hpp"
#include "client/waiting_input.hpp"
#include "control/convert.hpp"

namespace holdfast::client {
namespace {

using control::DetailedCall;
using control::HeldRecord;
using control::VersionState;
using protocol::Offset;
using protocol::Op;
using protocol::Reason;
using protocol::Status;

constexpr std::uint64_t kMaxOffset = std::uint64_t{1} << 62;

bool is_local(Address address, std::uint32_t scope) {
  address.port = 0;
  UniqueFd socket;
  return open_tcp_socket(address.family(), false, socket) ||
         bind_to(socket.get(), address, scope) != EADDRNOTAVAIL;
}

bool is_consistent(const Position& position) {
  return position.input < kMaxOffset && position.output_begin <= position.output_end &&
         position.output_end < kMaxOffset;
}

// The most of that output that earlier owners can have written. The record has its low 48 bits.
std::uint64_t output_bound(const HeldRecord& held, const Position& stored) {
  const std::uint64_t unwritten =
      (stored.output_end - held.progress().output_end) % (std::uint64_t{1} << 48);
  const bool known = held.state().versioned && unwritten <= stored.output_end;
  return stored.output_end - (known ? unwritten : 0);
}

VersionRecord hold(Shim& shim, std::shared_ptr<const control::RecordMap> map,
                   const HeldRecord& held) {
  return VersionRecord(std::make_shared<VersionRecord::Impl>(shim.weak_from_this(), std::move(map),
                                                             held, shim.link().health()));
}

void abort_session(Shim& shim, const TicketContents& ticket, Reason reason) {
  protocol::Call call{.flow = ticket.flow, .reason = reason, .id = ticket.facts.id};
  shim.calls().call_one(Op::abort, call);
}

// One request on its way to a verdict.
struct Case {
  const ResumeRequest* request = nullptr;
  std::optional<HeldRecord> held;
  Reason ended_before = Reason::none;  // What the record said when it was read.
  Reason refusal = Reason::none;
  Judged result;

  [[nodiscard]] bool is_open() const { return !result.error && !result.record; }
  [[nodiscard]] bool may_pass() const { return is_open() && refusal == Reason::none; }

  // Nothing unless the record has a version to judge by.
  [[nodiscard]] std::optional<bool> is_current() const {
    if (!held || !held->state().versioned) return std::nullopt;
    return control::continues(held->state(), control::as_recorded(request->position.version));
  }

  // What a stale store holds must not be acted on, even if the session ended for another reason.
  // But another copy's refusal, which the table repeats too, says nothing against this one.
  [[nodiscard]] std::error_code final_error() const {
    const std::error_code error =
        is_open() && !may_pass() ? control::errc_of(refusal) : result.error;
    if (session_ended(error) && is_current() == false) return Errc::stale_store;
    const bool by_another = ended_before != Reason::none && is_current() == true;
    return error == Errc::stale_store && by_another ? Errc::aborted : error;
  }
};

// Each step works on all the cases that are still open, with one system call for each 64.
class Judge {
 public:
  Judge(Shim& shim, std::span<const ResumeRequest> requests)
      : shim_(shim), map_(shim.link().records()) {
    const auto service = shim.link().service();
    std::pmr::monotonic_buffer_resource arena;
    std::pmr::unordered_set<std::uint64_t> seen(requests.size(), &arena);
    cases_.reserve(requests.size());
    for (const ResumeRequest& request : requests) {
      const TicketContents ticket = decode(request.ticket);
      std::error_code& error = cases_.emplace_back(Case{&request}).result.error;
      if (!ticket.is_protected) {
        error = Errc::gone;
      } else if (ticket.records_id != map_->id() && !service->issued(ticket)) {
        error = Errc::foreign_ticket;
      } else if (!is_consistent(request.position)) {
        error = Errc::bad_position;
      } else if (!seen.insert(ticket.facts.id).second) {
        error = Errc::session_owned;
      }
    }
  }

  [[nodiscard]] std::span<Case> cases() { return cases_; }
  [[nodiscard]] VersionRecord view(const HeldRecord& held) { return hold(shim_, map_, held); }

  // A record that comes with its request was judged before. It must still be this owner's, and the
  // position must be the one that it was last told of.
  void accept_records_in_hand() {
    for (Case& each : cases_) {
      const VersionRecord& record = each.request->record;
      if (!each.is_open() || !record) continue;
      const HeldRecord* const held = record.impl().held();
      const std::uint64_t version = each.request->position.version;
      if (held == nullptr || held->id() != each.request->ticket.id() ||
          (held->state().versioned && held->state().version != control::as_recorded(version))) {
        each.result.error = Errc::bad_position;
      } else if (const std::error_code loss = record.impl().loss(); !loss) {
        each.result.record = record;
      } else if (!session_ended(loss)) {
        each.result.error = loss;
      }  // The usual steps find out why it has ended, and see to its peer.
    }
  }

  void read_records() {
    for (Case& each : cases_) {
      if (!each.is_open()) continue;
      prefetch_after(each);
      const ResumeRequest& request = *each.request;
      each.held = map_->find(request.ticket.id());
      if (each.held && (control::local_of(each.held->origin().flow) != request.ticket.local() ||
                        control::peer_of(each.held->origin().flow) != request.ticket.wire_peer())) {
        each.held.reset();
      }
      if (each.held) {
        each.ended_before = each.held->state().ended;
        each.refusal = control::after_load(each.held->state(), request.position.version).ended;
      } else if (const TicketContents ticket = decode(request.ticket);
                 ticket.records_id == map_->id()) {
        each.refusal = Reason::no_record;
      } else if (is_local(control::local_of(ticket.flow), ticket.scope)) {
        each.refusal = Reason::rebooted;
      } else {
        each.result.error = Errc::foreign_ticket;
      }
    }
  }

  // This comes between reading a record and swapping it, so an owner that is fenced or has lost a
  // race for the session finds out here, or else its swap fails.
  void ask_table(bool may_be_live) {
    const auto prepare = [](const Case& /*each*/, protocol::Call& /*call*/) {};
    present(Op::describe, std::mem_fn(&Case::is_open), prepare,
            [&](Case& each, const DetailedCall& entry) {
              const Status status = entry.call.status;
              if (status == Status::held || (status == Status::ok && may_be_live)) {
                // The table has it, so the file of records was lost without a reboot.
                if (each.refusal == Reason::rebooted) each.refusal = Reason::no_record;
                each.result.unanswered = entry.detail.received > entry.call.input ||
                                         entry.detail.sent_bound < entry.detail.output_end;
                each.result.waiting = is_awaited(entry);
              } else if (status == Status::ok) {
                each.result.error = Errc::session_owned;
              } else if (status != Status::not_found) {
                each.result.error = shim_.explain(entry.call);
              }
            });
  }

  // The table has described these before, as held with a peer that waits for nothing. If it is
  // silent now, the seal shows in its place that no successor has come.
  void go_by_earlier_answer() {
    for (Case& each : cases_) {
      each.result.waiting = false;
      if (each.result.error == Errc::try_again && shim_.has_own_mark(Mark::opening)) {
        each.result.error = {};
      }
    }
  }

  // The table can refute any store by its offsets, and is all that can admit one with no version.
  void try_offsets(bool of_all) {
    const auto is_due = [&](const Case& each) {
      return each.may_pass() && (of_all || !each.held->state().versioned);
    };
    const auto prepare = [](const Case& each, protocol::Call& call) {
      call.flags |= protocol::kDryRun | (each.held->state().versioned ? protocol::kVersioned : 0);
    };
    present(Op::arm, is_due, prepare, [&](Case& each, const DetailedCall& entry) {
      const protocol::Call& call = entry.call;
      if (call.status == Status::ended) {
        each.refusal = call.reason;
      } else if (call.status == Status::not_found && !each.held->state().versioned) {
        each.refusal = Reason::unproven;
      } else {
        each.result.error = shim_.explain(call);
      }
    });
  }

  // A case whose record has changed since it was read stays open.
  void swap_records() {
    for (Case& each : cases_) {
      if (!each.is_open() || !each.held) continue;
      prefetch_after(each);
      const Position& position = each.request->position;
      VersionState next = control::after_load(each.held->state(), position.version);
      if (each.refusal != Reason::none) (next = each.held->state()).ended = each.refusal;
      const std::uint64_t bound = output_bound(*each.held, position);
      const bool is_unconfirmed = next.version > each.held->state().version;
      if (!each.held->swap(next)) {
        each.refusal = Reason::none;
      } else if (each.may_pass() && each.held->bound_output(bound) &&
                 each.held->swap(progress_of(position))) {
        each.result.record = hold(shim_, map_, *each.held);
        if (is_unconfirmed) each.result.record.impl().note_loaded_unconfirmed();
      }
    }
  }

  void reset_refused() {
    // A peer that has ended the session itself may be using the same port for a new one.
    for (Case& each : cases_) {
      const bool peer_knows =
          each.refusal == Reason::finished || each.refusal == Reason::reset_by_peer;
      if (each.is_open() && peer_knows) each.result.error = control::errc_of(each.refusal);
    }
    const auto is_due = [](const Case& each) { return each.is_open() && !each.may_pass(); };
    const auto prepare = [](const Case& each, protocol::Call& call) { call.reason = each.refusal; };
    present(Op::refuse, is_due, prepare, [&](Case& each, const DetailedCall& entry) {
      const protocol::Call& call = entry.call;
      if (call.status == Status::not_found && !each.held) {
        each.result.error = Errc::gone;  // Its record was freed when it ended.
      } else if (call.status == Status::ok || call.status == Status::not_found ||
                 call.status == Status::table_full) {
        each.result.error = control::errc_of(each.refusal);
      } else {
        each.result.error = shim_.explain(call);
      }
    });
  }

  // Only the table may know that a peer has ended its session while no owner ran. The store is
  // about to forget that session, so a new table must not bring it back from its record.
  void end_records_of_closed() {
    for (const Case& each : cases_) {
      for (const Reason reason : {Reason::finished, Reason::reset_by_peer}) {
        if (each.held && each.result.error == control::errc_of(reason)) {
          hold(shim_, map_, *each.held).impl().end(reason);
        }
      }
    }
  }

 private:
  // Records lie at random, and an atomic access waits out each cache miss by itself.
  void prefetch_after(const Case& each) const {
    constexpr std::size_t kAhead = 8;
    const auto index = static_cast<std::size_t>(&each - cases_.data()) + kAhead;
    if (index < cases_.size()) map_->prefetch(cases_[index].request->ticket.id());
  }

  template <typename Predicate, typename Prepare, typename Handler>
  void present(Op op, Predicate is_due, Prepare prepare, Handler handle) {
    std::vector<Case*> asked;
    std::vector<DetailedCall> entries;
    for (auto next = cases_.begin(); next != cases_.end(); asked.clear(), entries.clear()) {
      for (; next != cases_.end() && asked.size() < protocol::kMaxEntries; ++next) {
        if (!is_due(*next)) continue;
        asked.push_back(&*next);
        prepare(*next, entries.emplace_back(presentation(*next->request)).call);
      }
      shim_.calls().call(op, std::span(entries));
      for (std::size_t i = 0; i < entries.size(); ++i) handle(*asked[i], entries[i]);
    }
  }

  Shim& shim_;
  const std::shared_ptr<const control::RecordMap> map_;
  std::vector<Case> cases_;
};

// Resets the sessions, unless they have ended or are live. Gives each one's verdict.
std::vector<std::error_code> refuse(Shim& shim, std::span<const ResumeRequest> requests,
                                    Reason reason) {
  Judge judge(shim, requests);
  while (std::ranges::any_of(judge.cases(), &Case::is_open)) {
    judge.read_records();
    judge.ask_table(false);
    for (Case& each : judge.cases()) {
      if (each.ended_before == Reason::none) each.refusal = reason;
    }
    judge.swap_records();
    judge.reset_refused();
  }
  std::vector<std::error_code> results;
  results.reserve(requests.size());
  for (const Case& each : judge.cases()) results.push_back(each.result.error);
  return results;
}

// The ticket of a session of this owner's store, made again from its record.
std::optional<Ticket> ticket_of(Shim& shim, const control::RecordMap& map, std::uint64_t id) {
  const auto held = map.find(id);
  if (!held || held->origin().store_id != shim.link().store_id()) return std::nullopt;
  const control::Origin& origin = held->origin();
  const std::uint64_t age_ms = (control::monotonic_ns() - origin.made_at_ns) / 1'000'000;
  return encode({.flow = origin.flow,
                 .facts = origin.facts,
                 .records_id = map.id(),
                 .made_at_ms = wall_clock_ms() - age_ms,
                 .timestamp = origin.timestamp,
                 .scope = origin.scope,
                 .is_protected = true});
}

}  // namespace

DetailedCall presentation(const ResumeRequest& request) {
  const TicketContents ticket = decode(request.ticket);
  const Position& position = request.position;
  const int flags = (position.input_ended ? protocol::kInputEnded : 0) |
                    (position.output_ended ? protocol::kOutputEnded : 0) |
                    (request.input_paused ? protocol::kPaused : 0);
  const auto age_ms = static_cast<std::int64_t>(wall_clock_ms() - ticket.made_at_ms);
  return {{.flow = ticket.flow,
           .flags = static_cast<std::uint16_t>(flags),
           .id = ticket.facts.id,
           .input = static_cast<Offset>(position.input),
           .ifindex = ticket.scope},
          {.facts = ticket.facts,
           .output_begin = static_cast<Offset>(position.output_begin),
           .output_end = static_cast<Offset>(position.output_end),
           .ts_now = ticket.timestamp + std::max<std::int64_t>(age_ms, 0)}};
}

bool is_awaited(const DetailedCall& described) {
  return described.detail.facts.agreed.outbound || has_flag(described.call, protocol::kPeerWaits);
}

std::vector<Judged> judge(Shim& shim, std::span<const ResumeRequest> requests, bool were_put_off) {
  Judge judge(shim, requests);
  judge.accept_records_in_hand();
  while (std::ranges::any_of(judge.cases(), &Case::is_open)) {
    judge.read_records();
    judge.ask_table(false);
    if (were_put_off) judge.go_by_earlier_answer();
    judge.try_offsets(false);
    judge.swap_records();
    judge.reset_refused();
  }
  std::vector<Judged> results;
  results.reserve(requests.size());
  judge.end_records_of_closed();
  for (Case& each : judge.cases()) {
    each.result.error = each.final_error();
    if (each.held && session_ended(each.result.error)) {
      each.result.ended_record = judge.view(*each.held);
    }
    results.push_back(std::move(each.result));
  }
  if (std::ranges::any_of(results, [](const Judged& each) { return !each.error; })) {
    shim.link().note_admitted_session();
  }
  return results;
}

std::vector<std::error_code> dry_run(Shim& shim, std::span<const ResumeRequest> requests) {
  Judge judge(shim, requests);
  judge.read_records();
  judge.ask_table(true);
  judge.try_offsets(true);
  std::vector<std::error_code> results;
  results.reserve(requests.size());
  for (const Case& each : judge.cases()) results.push_back(each.final_error());
  return results;
}

std::vector<bool> find_at_rest(Shim& shim, std::span<const ResumeRequest> requests) {
  std::vector<DetailedCall> entries(requests.size());
  std::ranges::transform(requests, entries.begin(), presentation);
  shim.calls().call(Op::describe, std::span(entries));
  std::vector<bool> at_rest(requests.size());
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const auto& [call, detail] = entries[i];
    const Position& stored = requests[i].position;
    at_rest[i] = call.status == Status::held && !is_awaited(entries[i]) &&
                 std::cmp_equal(detail.received, stored.input) &&
                 std::cmp_equal(detail.sent_bound, stored.output_end) &&
                 detail.acked == detail.sent_bound;
  }
  return at_rest;
}

std::error_code abandon(Shim& shim, const Ticket& ticket) {
  const ResumeRequest request{ticket};
  const std::error_code error = refuse(shim, std::span(&request, 1), Reason::aborted)[0];
  return session_ended(error) ? std::error_code() : error;
}

std::error_code abandon(Shim& shim, std::uint64_t id) {
  const auto ticket = ticket_of(shim, *shim.link().records(), id);
  return ticket ? abandon(shim, *ticket) : std::error_code();
}

std::size_t reset_missing(Shim& shim, const std::function<bool(std::uint64_t)>& is_stored) {
  const auto map = shim.link().records();
  std::vector<ResumeRequest> requests;
  for (const std::uint64_t id : map->open_sessions()) {
    if (is_stored(id)) continue;
    if (const auto ticket = ticket_of(shim, *map, id)) requests.push_back({*ticket});
  }
  return std::ranges::count(refuse(shim, requests, Reason::stale_store),
                            make_error_code(Errc::stale_store));
}

Judged make_record(Shim& shim, const TicketContents& ticket, std::uint32_t mark,
                   const VersionState& first) {
  const auto map = shim.link().records();
  control::Record record{.origin = {.facts = ticket.facts,
                                    .store_id = shim.link().store_id(),
                                    .made_at_ns = control::monotonic_ns(),
                                    .flow = ticket.flow,
                                    .timestamp = ticket.timestamp,
                                    .scope = ticket.scope,
                                    .mark = mark},
                         .state = first};
  date_from_opening(shim, record.origin);
  const auto is_forgotten = [&](const control::Origin& origin) {
    protocol::Call call{.flow = origin.flow, .id = origin.facts.id};
    return shim.calls().call_one(protocol::Op::inspect, call) == protocol::Status::not_found;
  };
  do {
    if (const auto held = map->make(record)) return {.record = hold(shim, map, *held)};
    if (map->find(ticket.facts.id)) return {.error = Errc::session_owned};
  } while (map->make_room(ticket.facts.id, is_forgotten));
  abort_session(shim, ticket, Reason::no_record);
  return {.error = Errc::table_full};
}

Judged take_blank_record(Shim& shim, const TicketContents& ticket, std::uint32_t mark) {
  const auto map = shim.link().records();
  for (auto held = map->find(ticket.facts.id); held; held = map->find(ticket.facts.id)) {
    VersionState next = control::after_load(held->state(), 0);
    next.versioned = false;  // As after a claim, the new owner has promised nothing yet.
    if (!held->swap(next) || !held->swap(control::Progress{})) continue;
    if (next.ended == Reason::none) return {.record = hold(shim, map, *held)};
    abort_session(shim, ticket, next.ended);
    return {.error = control::errc_of(next.ended)};
  }
  // Nobody ever claimed it, or its record was lost.
  return make_record(shim, ticket, mark,
                     control::state_of_offered(control::monotonic_ns() / 1'000'000));
}

bool is_known_blank(Shim& shim, std::uint64_t id) {
  const auto map = shim.link().records();
  const auto held = map->find(id);
  return held && control::is_unsaved(held->state());
}

}  // namespace holdfast::client
