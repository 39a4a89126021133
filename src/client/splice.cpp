#include "client/splice.hpp"

#include <algorithm>

#include "client/claim.hpp"
#include "client/judge.hpp"
#include "client/session_impl.hpp"
#include "client/socket_options.hpp"
#include "control/congestion.hpp"
#include "control/convert.hpp"

namespace holdfast::client {
namespace {

using protocol::Op;
using protocol::Status;
using Step = Attempt::Step;

constexpr std::size_t kBatch = MarkedSockets::kBatch;

int family_of(const Attempt& attempt) {
  return control::local_of(attempt.entry.call.flow).family();
}

std::vector<Attempt*> those_at(Step step, std::span<Attempt> attempts) {
  std::vector<Attempt*> found;
  for (Attempt& attempt : attempts) {
    if (!attempt.is_at(step)) continue;
    found.reserve(attempts.size());
    found.push_back(&attempt);
  }
  return found;
}

void restore_options(Attempt& attempt, const protocol::Detail& session, Handshake handshake) {
  if (const auto options = attempt.record.impl().held()->options()) {
    apply_options(attempt.socket.get(), family_of(attempt), *options,
                  session.facts.agreed.local_scale, handshake);
  }
}

}  // namespace

void Attempt::fail(std::error_code why) {
  if (!error) error = why;
  socket.reset();
}

void Attempt::redo() {
  disconnect(socket.get());
  socket.reset();
  eviction.reset();
  is_redone = true;
  step = Step::planned;
}

Splicer::Next Splicer::step(std::span<Attempt> attempts) {
  shim_->link().pump();
  const bool opened_v4 = open(attempts, AF_INET);
  const bool opened_v6 = open(attempts, AF_INET6);
  arm(attempts);
  connect(attempts);
  const bool redoes = settle(attempts);
  fetch(attempts);
  if (redoes) return Next::another_step;
  Next next = Next::nothing;
  for (const Attempt& attempt : attempts) {
    if (attempt.is_over()) continue;
    if (attempt.step == Step::planned && (opened_v4 || opened_v6)) return Next::another_step;
    next = std::min(next, attempt.step == Step::connecting ? Next::a_handshake : Next::the_daemon);
  }
  return next;
}

// True if any got its socket. The daemon marks the next batch while this one connects.
bool Splicer::open(std::span<Attempt> attempts, int family) {
  std::vector<Attempt*> wanting = those_at(Step::planned, attempts);
  std::erase_if(wanting, [&](const Attempt* each) { return family_of(*each) != family; });
  if (wanting.empty()) return false;
  const std::size_t now = std::min(wanting.size(), kBatch);
  auto [sockets, error] =
      shim_->marked_sockets().take({.purpose = control::Purpose::splice,
                                    .family = family,
                                    .now = now,
                                    .later = std::min(wanting.size() - now, kBatch),
                                    .wakes = manner_.wakes});
  for (std::size_t i = 0; i < sockets.size(); ++i) {
    Attempt& attempt = *wanting[i];
    attempt.entry.detail.splice.cookie = control::cookie_of(sockets[i].get());
    attempt.socket = std::move(sockets[i]);
    attempt.shim_rounds = shim_->rounds();
    attempt.step = Step::opened;
  }
  if (error) std::ranges::for_each(wanting, [why = error](Attempt* each) { each->fail(why); });
  return !sockets.empty();
}

void Splicer::fail_as(Attempt& attempt, const protocol::Call& call) {
  if (call.status == Status::ended && attempt.record) attempt.record.impl().end(call.reason);
  attempt.fail(call.status == Status::out_of_range ? Errc::bad_position : shim_->explain(call));
}

template <typename Handler>
void Splicer::call_each(Op op, std::span<Attempt> attempts, Step step, Handler handle) {
  const std::vector<Attempt*> due = those_at(step, attempts);
  std::vector<control::DetailedCall> entries;
  entries.reserve(due.size());
  for (const Attempt* const attempt : due) {
    entries.push_back(attempt->entry);
    if (op == Op::settle && attempt->may_redo()) entries.back().call.flags |= protocol::kMayRedo;
  }
  shim_->calls().call(op, std::span(entries));
  for (std::size_t i = 0; i < due.size(); ++i) handle(*due[i], entries[i]);
}

void Splicer::arm(std::span<Attempt> attempts) {
  call_each(Op::arm, attempts, Step::opened, [&](Attempt& attempt, const auto& entry) {
    if (entry.call.status != Status::ok) return fail_as(attempt, entry.call);
    if (attempt.scope == 0 && control::is_link_local(entry.call.flow))
      attempt.scope = entry.detail.splice.ifindex;
    if (!attempt.ticket) {
      TicketContents contents = contents_of(entry, *shim_);
      contents.scope = attempt.scope;
      Judged taken = take_blank_record(*shim_, contents, entry.detail.mark);
      if (taken.error) return attempt.fail(taken.error);
      attempt.record = std::move(taken.record);
      attempt.ticket = encode(contents);
    }
    const int fd = attempt.socket.get();
    control::HeldRecord& held = *attempt.record.impl().held();
    // Arming commits the stored input, so the peer may be left with none to show its SND.WL1 by.
    attempt.record.keep_seq_bands(entry.detail.seq_bands);
    if (!held.options()) {
      const auto options = shim_->listeners().options_for(control::local_of(entry.call.flow));
      if (options) held.set_options(*options);
    }
    restore_options(attempt, entry.detail, Handshake::to_come);
    // The peer may still use the old socket's window, and a new socket would drop much of that.
    grow_receive_buffer(fd, entry.detail.promised_window);
    attempt.step = Step::armed;
  });
}

// False if it needs the daemon: an old socket is in the way, or binding has become slow.
bool Splicer::try_connect(Attempt& attempt) {
  const protocol::Flow& flow = attempt.entry.call.flow;
  const int fd = attempt.socket.get();
  int cause = 0;
  if (attempt.step == Step::armed) {
    const auto bind = [&] { return bind_to(fd, control::local_of(flow), attempt.scope); };
    if (!attempt.eviction && shim_->binds().too_slow()) return false;
    cause = attempt.eviction ? bind() : shim_->binds().time(bind);
    if (cause == EADDRINUSE) return false;
    if (cause == EINVAL && attempt.eviction) cause = 0;  // The daemon has bound it.
    if (cause == 0) attempt.step = Step::bound;
  }
  if (attempt.step == Step::bound) {
    cause = connect_to(fd, control::peer_of(flow), attempt.scope);
    if (cause == EADDRNOTAVAIL || cause == EADDRINUSE) return false;
    if (cause == 0) attempt.step = Step::connecting;
    attempt.connected_at = Clock::now();
  }
  // The address or the route may be back soon.
  if (cause != 0) attempt.fail(Errc::try_again);
  return true;
}

void Splicer::connect(std::span<Attempt> attempts) {
  std::vector<Attempt*> blocked;
  for (Attempt& attempt : attempts) {
    if (!attempt.is_at(Step::armed) && !attempt.is_at(Step::bound)) continue;
    if ((attempt.eviction && !attempt.eviction->done) || try_connect(attempt)) continue;
    if (attempt.eviction) {
      attempt.fail(Errc::try_again);
    } else {
      blocked.reserve(attempts.size());
      blocked.push_back(&attempt);
    }
  }
  for (auto rest = std::span(blocked); !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), kBatch));
    rest = rest.subspan(part.size());
    std::vector<control::Ref> refs;
    std::vector<int> unbound;
    refs.reserve(part.size());
    unbound.reserve(part.size());
    for (const Attempt* const attempt : part) {
      refs.push_back({.flow = attempt->entry.call.flow, .id = attempt->entry.call.id});
      if (attempt->step == Step::armed) unbound.push_back(attempt->socket.get());
    }
    const auto reply = shim_->link().post({.kind = control::Kind::evict,
                                           .body = std::as_bytes(std::span(refs)),
                                           .descriptors = unbound},
                                          manner_.wakes);
    for (Attempt* const attempt : part) attempt->eviction = reply;
  }
}

// True if any has to begin again.
bool Splicer::settle(std::span<Attempt> attempts) {
  const Clock::time_point now = Clock::now();
  bool redoes = false;
  call_each(Op::settle, attempts, Step::connecting, [&](Attempt& attempt, const auto& entry) {
    const Status status = entry.call.status;
    if (status == Status::ok) {
      attempt.settled = entry.detail;
      attempt.step = Step::settled;
      restore_options(attempt, entry.detail, Handshake::done);
      start_keep_alive(attempt.socket.get());
      // A route's congctl undoes the daemon's choice at connect(2).
      control::avoid_bbr(attempt.socket.get());
    } else if (status == Status::pending) {
      if (now > attempt.connected_at + manner_.handshake_patience) attempt.fail(Errc::try_again);
    } else if (status == Status::unfinished) {
      attempt.redo();
      redoes = true;
    } else if (status == Status::ended || was_missed(entry.call)) {
      fail_as(attempt, entry.call);
    } else {
      attempt.fail(Errc::try_again);  // The entry that was armed has gone with its table.
    }
  });
  return redoes;
}

void Splicer::fetch(std::span<Attempt> attempts) {
  std::vector<control::FetchCall> entries;
  std::vector<Attempt*> wanting;
  const auto flush = [&] {
    shim_->calls().call(Op::fetch, std::span(entries));
    for (std::size_t i = 0; i < entries.size(); ++i) {
      Attempt& attempt = *wanting[i];
      const auto& [call, bytes] = entries[i];
      const auto count = protocol::min<protocol::Offset>(
          protocol::kFetchBytes, attempt.settled.splice.input_start - call.input);
      attempt.carried.insert(attempt.carried.end(), bytes.begin(), bytes.begin() + count);
      if (call.status == Status::ok) continue;
      attempt.fail(call.status == Status::ended ? error_of(call) : Errc::try_again);
    }
    entries.clear();
    wanting.clear();
  };
  for (Attempt& attempt : attempts) {
    if (!attempt.is_at(Step::settled)) continue;
    attempt.step = Step::done;
    const protocol::Call& call = attempt.entry.call;
    for (protocol::Offset at = call.input;
         !attempt.error && at < attempt.settled.splice.input_start; at += protocol::kFetchBytes) {
      entries.reserve(protocol::kMaxFetches);
      wanting.reserve(protocol::kMaxFetches);
      entries.push_back({{.flow = call.flow, .id = call.id, .input = at}});
      wanting.push_back(&attempt);
      if (entries.size() == protocol::kMaxFetches) flush();
    }
  }
  flush();
}

Resumed Splicer::finish(Attempt& attempt) {
  if (attempt.error || !attempt.ticket) return {.error = attempt.error};
  const protocol::Call& call = attempt.entry.call;
  shim_->tender().add(call);
  Session::Impl::Start start{
      .ticket = *attempt.ticket,
      .record = attempt.record,
      .socket = std::move(attempt.socket),
      .splice = attempt.settled.splice,
      .sent_bound = attempt.settled.sent_bound,
      .spliced = true,
      .input = static_cast<std::uint64_t>(call.input),
      .flags = static_cast<std::uint16_t>(call.flags & (protocol::kInputEnded | protocol::kPaused)),
      .carried = std::move(attempt.carried),
      .shim_rounds = attempt.shim_rounds,
      .seq_bands = attempt.settled.seq_bands};
  return {.session = Session(std::make_unique<Session::Impl>(std::move(start), shim_))};
}

}  // namespace holdfast::client
