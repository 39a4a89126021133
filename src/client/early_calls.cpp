#include "client/early_calls.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "control/convert.hpp"
#include "protocol/early.hpp"

namespace holdfast::client {
namespace {

using control::ErrandCall;
using protocol::Offset;
using protocol::Op;
using protocol::Status;

// A peer with a tiny MSS is left to a socket.
constexpr std::size_t kMostSegments = protocol::kMaxReplies;

bool has_worked(const protocol::Call& call) {
  return call.status == Status::ok || call.status == Status::unfinished ||
         call.status == Status::pending;
}

bool is_ending(const StreamCore& core) {
  const Cut& cut = core.durable().cut;
  return cut.input_ended || cut.output_ended || core.reset_at();
}

protocol::Flow flow_of(const Ticket& ticket) {
  return control::flow_of(ticket.local(), ticket.wire_peer());
}

}  // namespace

std::uint64_t acknowledged_to_filter(Owner& owner, const Ticket& ticket) {
  if (owner.calls() == nullptr) return 0;
  ErrandCall entry{{.flow = flow_of(ticket), .id = ticket.id(), .input = protocol::kNever}};
  owner.calls()->call(Op::peek, std::span(&entry, 1));
  return static_cast<std::uint64_t>(std::max<Offset>(entry.errand.acked, 0));
}

bool EarlyCalls::begin() {
  if (owner_.calls() == nullptr) return false;
  ErrandCall entry{{.flags = protocol::kFresh}};
  calls().call(Op::speakers, std::span(&entry, 1));
  heard_ = entry.call.input;
  return has_worked(entry.call);
}

std::vector<std::uint64_t> EarlyCalls::speakers() {
  std::vector<std::uint64_t> ids = std::exchange(unvouched_, {});
  for (Status status = Status::unfinished; status == Status::unfinished;) {
    ErrandCall entry{{.input = heard_}};
    calls().call(Op::speakers, std::span(&entry, 1));
    if (!has_worked(entry.call)) break;
    status = entry.call.status;
    heard_ = entry.call.input;
    for (std::size_t at = 0; at < entry.errand.length; at += sizeof(std::uint64_t)) {
      std::memcpy(&ids.emplace_back(), &entry.room.at(at), sizeof(std::uint64_t));
    }
  }
  return ids;
}

ErrandCall& EarlyCalls::add(StreamCore& core, const protocol::Flow& flow, std::uint64_t input) {
  cores_.push_back(&core);
  ErrandCall& entry = entries_.emplace_back();
  entry.call = {.flow = flow, .id = core.ticket().id(), .input = static_cast<Offset>(input)};
  return entry;
}

template <typename Handler>
void EarlyCalls::send(Op op, Handler handle) {
  calls().call(op, std::span(entries_));
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    StreamCore& core = *cores_[i];
    if (!has_worked(entries_[i].call)) {
      core.end_early();
      continue;
    }
    core.record().keep_seq_bands(entries_[i].errand.seq_bands);
    handle(core, entries_[i]);
  }
  // They hold card data.
  if (!entries_.empty()) explicit_bzero(entries_.data(), std::span(entries_).size_bytes());
  entries_.clear();
  cores_.clear();
}

void EarlyCalls::take(std::span<StreamCore* const> cores) {
  std::vector<StreamCore*> fit;
  std::vector<protocol::Call> witnesses;
  fit.reserve(cores.size());
  witnesses.reserve(cores.size());
  for (StreamCore* const core : cores) {
    if (is_ending(*core) || !core->record().cover_output(core->position())) continue;
    fit.push_back(core);
    witnesses.push_back({.flow = flow_of(core->ticket()), .id = core->ticket().id()});
  }
  calls().call(Op::vouch, std::span(witnesses));
  for (std::size_t i = 0; i < fit.size(); ++i) {
    if (witnesses[i].status != Status::ok) continue;
    const Position stored = fit[i]->position();
    ErrandCall& entry = add(*fit[i], witnesses[i].flow, stored.input);
    entry.call.flags = protocol::kFresh;
    entry.errand = {static_cast<Offset>(stored.output_begin),
                    static_cast<Offset>(stored.output_end)};
    if (entries_.size() == protocol::kMaxFetches) send_peeks();
  }
  send_peeks();
}

void EarlyCalls::add_peek(StreamCore& core) {
  if (const StreamCore::Early* const early = core.early()) add(core, early->flow, core.fed_end());
}

void EarlyCalls::peek(std::span<StreamCore* const> cores) {
  for (StreamCore* const core : cores) {
    add_peek(*core);
    if (entries_.size() == protocol::kMaxFetches) send_peeks();
  }
  send_peeks();
}

// The filter says `unfinished` only while it has more, or for the moment that a copy takes.
void EarlyCalls::send_peeks() {
  while (!entries_.empty()) {
    std::vector<StreamCore*> unfinished;
    send(Op::peek, [&](StreamCore& core, const ErrandCall& entry) {
      const auto acknowledged = static_cast<std::uint64_t>(entry.errand.acked);
      if (core.early() == nullptr) {
        core.begin_early({.flow = entry.call.flow, .segment_bytes = entry.errand.segment_bytes},
                         acknowledged);
      }
      core.note_acknowledged(acknowledged);
      core.feed({entry.room.data(), entry.errand.length});
      if (entry.call.status == Status::unfinished) unfinished.push_back(&core);
      if (entry.call.status == Status::pending) unvouched_.push_back(entry.call.id);
    });
    for (StreamCore* const core : unfinished) add_peek(*core);
  }
}

void EarlyCalls::add_replies(StreamCore& core) {
  StreamCore::Early* const early = core.early();
  if (early == nullptr) return;
  std::string_view due = core.due_output();
  const std::size_t most =
      std::min<std::size_t>(protocol::kEarlyFlight, kMostSegments * early->segment_bytes);
  if (due.size() > most || is_ending(core)) return core.end_early();
  if (due.empty() && !core.has_due_commit() && early->has_replied) return;
  early->is_answered = !due.empty();
  auto at = static_cast<Offset>(core.written_end());
  do {
    ErrandCall& entry = add(core, early->flow, core.due_commit());
    if (!std::exchange(early->has_replied, true)) entry.call.flags = protocol::kFresh;
    const std::size_t count = due.copy(entry.room.data(), early->segment_bytes);
    due.remove_prefix(count);
    entry.errand = {at, at + static_cast<Offset>(count)};
    at = entry.errand.output_end;
  } while (!due.empty());
}

void EarlyCalls::reply(std::span<StreamCore* const> cores) {
  const auto handle = [](StreamCore& core, const ErrandCall& entry) {
    core.note_replied(static_cast<std::uint64_t>(entry.call.input),
                      static_cast<std::uint64_t>(entry.errand.output_end));
    core.note_acknowledged(static_cast<std::uint64_t>(entry.errand.acked));
  };
  for (StreamCore* const core : cores) {
    add_replies(*core);
    if (entries_.size() >= protocol::kMaxReplies) send(Op::reply, handle);
  }
  send(Op::reply, handle);
}

}  // namespace holdfast::client
