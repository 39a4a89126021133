#include "filter.hpp"

#include <cstring>
#include <numeric>
#include <utility>

#include "convert.hpp"
#include "protocol/commit_with_reply.hpp"
#include "protocol/early.hpp"
#include "protocol/from_peer.hpp"
#include "protocol/from_socket.hpp"
#include "protocol/handshake.hpp"
#include "protocol/invariants.hpp"
#include "protocol/serve.hpp"
#include "protocol/waiting.hpp"

namespace holdfast::simulation {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file is its host.

namespace {

#ifdef PLANTED_BUG  // Those are for the checkers to catch.
constexpr bool kChecksItself = false;
#else
constexpr bool kChecksItself = true;
#endif

constexpr Claimant kClaimant{.store_id = 77, .service = 1};

std::string describe(const Session& s) {
  constexpr std::array kPhases{"live",        "held",       "armed",    "ended",
                               "unprotected", "connecting", "refilled", "refilled_unsaved"};
  return fmt::format(
      "{}/{} window={} timer={} queue={}{} in {}/{}/{} socket={} out {}/{}/{} edge={} floor={}",
      s.phase == Phase::early ? "early" : kPhases.at(static_cast<std::size_t>(s.phase)),
      static_cast<int>(s.reason), static_cast<int>(s.window), static_cast<int>(s.timer),
      static_cast<int>(s.queue), s.paused ? " paused" : "", s.in.last_ack_sent, s.in.committed,
      s.in.received, s.in.socket_rcv_nxt, s.out.acked, s.out.sent, s.out.sent_bound, s.out.edge,
      s.updates.floor);
}

// A commit that went with `reply` must leave what the call would have left. That may send the same
// ACK once more, ahead of the reply, and so read the clock.
void check_against_call(Session by_call, Session by_page, const Segment& reply,
                        const World& world) {
  const int flags = kReplyFollows | (by_call.paused ? kPaused : 0);
  Call call{
      .flags = static_cast<u16>(flags), .id = by_call.facts.id, .input = by_page.in.committed};
  Detail detail{};
  Made made{};
  World of_call = world;
  of_call.cookie = by_call.owner;
  serve(by_call, Op::update, kClaimant, call, detail, of_call, made);
  Segment called = reply;
  Segment paged = reply;
  const bool both_pass = from_socket(by_call, called, world) == Verdict::pass &&
                         from_socket(by_page, paged, world) == Verdict::pass;
  if (made.size() == 1 && made[0].ack == paged.ack) {
    by_call.clock = by_page.clock;
    by_call.backlog.told_tsval = by_page.backlog.told_tsval;
    by_call.backlog.last_tsval = by_page.backlog.last_tsval;
    by_call.backlog.flight_tsval = by_page.backlog.flight_tsval;
    by_call.backlog.flight_from = by_page.backlog.flight_from;  // It goes with that TSval.
    by_call.updates.open_seq = by_page.updates.open_seq;
    by_call.in.promised = by_page.in.promised;  // Its window was as the socket had last left it.
    by_call.in.offered = by_page.in.offered;
    made.count = 0;
  }
  // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison,cert-*): copies of one object.
  const bool same_state = std::memcmp(&by_call, &by_page, sizeof by_call) == 0;
  if (call.status != Status::ok || made.size() != 0 || !both_pass || !same_state ||
      !(paged.ack == input_seq(by_page, call.input)) || !(called.ack == paged.ack)) {
    throw Violation("commit page: a call gives {}, not {}", describe(by_call), describe(by_page));
  }
}

}  // namespace

Request request_for(const Ticket& ticket, const Position& position, int flags, Time now) {
  flags |= (position.input_ended ? kInputEnded : 0) | (position.output_ended ? kOutputEnded : 0);
  return {
      .call = {.flags = static_cast<u16>(flags), .id = ticket.facts.id, .input = position.input},
      .detail = {.facts = ticket.facts,
                 .output_begin = position.output_begin,
                 .output_end = position.output_end,
                 .ts_now = ticket.clock(now)}};
}

// What a table loss takes.
struct Filter::Table {
  std::uint64_t id = 1;
  bool is_refilled = true;
  std::uint64_t owner = 0;
  Time called_at = 0;
  Opening opening{.ifindex = 1, .service = kClaimant.service, .protect = true};
  std::optional<Session> session;
  std::map<std::uint64_t, std::array<Bytes, kChunkBytes>> chunks;
  Copy listed{};  // As in hf_copies.
  Phase was = Phase::live;
  bool was_waking = false;
  Queue was_in = Queue::none;
};

Filter::Filter(Scheduler& scheduler, Hooks& hooks, const Scenario& scenario)
    : scheduler_(scheduler),
      hooks_(hooks),
      scenario_(scenario),
      table_(std::make_unique<Table>()) {}

Filter::~Filter() = default;

World Filter::world(std::uint64_t cookie) const {
  const auto expects = hooks_.socket_expects();
  const std::optional<Session>& session = table_->session;
  const bool is_paced = session && is_metered(*session, scheduler_.now());
  return {.now = scheduler_.now(),
          .hold_ms = kHold,
          .called_at = table_->called_at,
          .table_id = table_->id,
          .cookie = cookie,
          .owner_alive = session && session->owner == table_->owner && table_->owner != 0,
          .socket_exists = expects.has_value(),
          .socket_expects = {expects.value_or(0)},
          .credit = is_paced ? hooks_.credit() : Credit::unlimited};
}

void Filter::knock() { table_->called_at = scheduler_.now(); }
void Filter::set_owner(std::uint64_t owner) { table_->owner = owner; }
void Filter::end_refill() { table_->is_refilled = true; }
bool Filter::is_refilled() const { return table_->is_refilled; }
std::uint64_t Filter::table_id() const { return table_->id; }
std::size_t Filter::chunks_in_use() const { return table_->chunks.size(); }

void Filter::lose_table(bool keeps_copy) {
  const u64 id = table_->id + 1;
  lost_ = std::exchange(table_, std::make_unique<Table>(Table{.id = id, .is_refilled = false}));
  if (!keeps_copy) lost_.reset();
}

void Filter::deposit_lost_copy() {
  const std::unique_ptr<Table> lost = std::move(lost_);
  if (!lost || !table_->session) return;
  Session& s = *table_->session;
  const Copy& copy = lost->listed;
  for (Offset at = copy.begin; at < copy.end; at += kChunkBytes) {
    const auto chunk = lost->chunks.find(place_of(copy, at) / kChunkBytes);
    if (chunk == lost->chunks.end()) continue;
    const auto length = static_cast<u32>(min<Offset>(copy.end - at, kChunkBytes));
    CopyJob job{};
    ChunkRange freed{};
    const Status status =
        deposit(s, {.id = s.facts.id, .input = at, .length = length}, job, freed, scheduler_.now());
    free_chunks(freed);
    if (job.length != 0) end_copy(write_chunks(job, {chunk->second.front(), length}));
    conclude("deposit", static_cast<int>(status));
  }
}

void Filter::end_copy(u32 written) {
  Session& s = *table_->session;
  finish_copy(s, written);
  free_chunks(release_chunks(s));
  if (is_worth_listing(s)) table_->listed = s.copy;
}

void Filter::repeat_syn_ack() {
  const Opening& opening = table_->opening;
  if (opening.ours_at != 0 && !opening.outbound) hooks_.to_peer(to_packet(opening.ours));
}

std::optional<Entry> Filter::entry() const {
  if (!table_->session) return std::nullopt;
  const Session& s = *table_->session;
  const bool owner_alive = s.owner == table_->owner && s.owner != 0;
  return Entry{.facts = s.facts,
               .ended = s.reason,
               .is_on_offer = is_on_offer(s),
               .is_due = tick_due(s, owner_alive, scheduler_.now()),
               .has_timer = has_timer(s)};
}

void Filter::free_chunks(const ChunkRange& range) {
  auto& chunks = table_->chunks;
  chunks.erase(chunks.lower_bound(range.first), chunks.lower_bound(u64{range.first} + range.count));
}

// Surveys pass it over until its next event, however long that takes.
static void require_no_input(const Session& s, Millis now) {
  for (const Millis later : {Millis{0}, kLateAckMs, kSilentBacklogMs, kLongestBacklogMs}) {
    Waiting waiting{};
    describe_wait(s, waiting, {.now = now + later, .owner_alive = true});
    if (has_input(waiting)) throw Violation("order: a quiet session has input after {} ms", later);
  }
}

void Filter::conclude(const char* event, int result) {
  const Session& s = *table_->session;
  if (scheduler_.tracing()) scheduler_.trace("    {} = {}: {}", event, result, describe(s));
  if (const char* rule = kChecksItself ? check_invariants(s) : nullptr) {
    throw Violation("invariant: {}", rule);
  }
  if (is_quiet(s, scheduler_.now())) require_no_input(s, scheduler_.now());
  const bool is_newly_held =
      std::exchange(table_->was, s.phase) != s.phase && s.phase == Phase::held;
  if (is_newly_held && is_worth_listing(s)) table_->listed = s.copy;
  const bool starts_waking = wants_first_tick(s);
  if (starts_waking && !table_->was_waking)
    hooks_.notify_daemon(first_gap(s.facts.id, scheduler_.now()));
  table_->was_waking = starts_waking;
  const Queue was_in = std::exchange(table_->was_in, s.queue);
  if (!has_queued_anew(s, was_in)) return;
  if (was_in == Queue::none) hooks_.enqueue(Op::reopen);
  if (rank_of(s) != Rank::reopening) hooks_.enqueue(Op::release);
}

// Returns whether the segment belongs to a handshake.
bool Filter::open_from_peer(Segment& segment) {
  Opening& opening = table_->opening;
  const bool completed = completes(opening, segment);
  if (segment.has(kSyn) && (completed || !segment.has(kAck))) {
    restrict_syn(segment, scenario_.offer_sack);
    if (opening.ours_at == 0 || completed) {
      opening.theirs = segment;
      opening.theirs_at = scheduler_.now();
    }
  }
  if (!completed) return segment.has(kSyn) && !segment.has(kAck);
  table_->session.emplace();
  opening.shifted = scenario_.opens_shifted;
  establish(*table_->session, opening, ++last_id_, table_->id, scheduler_.now());
  opening = Table{}.opening;
  return true;
}

bool Filter::open_from_socket(Segment& segment) {
  Opening& opening = table_->opening;
  if (segment.has(kAck) ? opening.theirs_at == 0 : !table_->is_refilled) return false;
  if (segment.has(kAck)) segment.ack = segment.ack + peer_shift(scenario_.opens_shifted);
  // The peer may have an earlier listener's answer by now, so that one stands.
  if (segment.has(kAck) && opening.ours_at != 0 && !(opening.ours.seq == segment.seq)) {
    segment = opening.ours;
    return true;
  }
  restrict_syn(segment, scenario_.offer_sack);
  opening.ours = segment;
  opening.ours_at = scheduler_.now();
  opening.outbound = !segment.has(kAck);
  return true;
}

std::uint32_t Filter::write_chunks(const CopyJob& job, const Run& data) {
  u32 written = 0;
  while (written < job.length) {
    const u64 place = job.place + written;
    if (!table_->chunks.contains(place / kChunkBytes) &&
        table_->chunks.size() >= scenario_.chunk_room)
      break;
    const auto first = table_->chunks[place / kChunkBytes].begin() + place % kChunkBytes;
    const u32 count = min<u32>(job.length - written, kChunkBytes - place % kChunkBytes);
    std::iota(first, first + count, data.origin + job.skip + written);
    written += count;
  }
  return written;
}

// The copy is made outside the session's lock, so other events may come in between.
void Filter::copy_then_deliver(const CopyJob& job, const Packet& packet, bool delivers,
                               bool rings) {
  const auto finish = [this, job, packet, delivers, rings, table = table_->id] {
    if (table == table_->id && table_->session) end_copy(write_chunks(job, packet.data));
    if (delivers) hooks_.to_kernel(packet);
    if (rings) ring();
  };
  if (scenario_.copies_race && scheduler_.dice().percent(30)) return scheduler_.after(0, finish);
  finish();
}

void Filter::ingress(const Packet& packet) {
  Segment segment = to_segment(packet);
  if (!table_->session) {
    if (!table_->is_refilled) return;  // It may yet get an entry.
    if (!open_from_peer(segment)) {
      // A half-open socket refuses only a wrong ACK.
      const Opening& opening = table_->opening;
      const bool refuses = opening.ours_at == 0 ? !(packet.syn && hooks_.socket_expects())
                                                : packet.ack != opening.ours.seq.raw + 1;
      if (refuses && packet.ack && !packet.rst) hooks_.to_peer(refusal(packet));
      return;
    }
    if (segment.has(kSyn)) {
      segment.seq = segment.seq - peer_shift(scenario_.opens_shifted);
      return hooks_.to_kernel(to_packet(segment));
    }
  }
  Arrival arrival{};
  World numbered = world(0);
  if (table_->session->phase == Phase::early) numbered.witness = ++last_witness_;
  from_peer(*table_->session, segment, numbered, arrival);
  free_chunks(arrival.freed);
  if (arrival.verdict == Verdict::witness && passes_rules(segment)) {
    vouched_input_ = table_->session->in.received;
  }
  conclude("from_peer", static_cast<int>(arrival.verdict));
  const bool does_both = arrival.verdict == Verdict::pass_and_answer;
  const bool passes = arrival.verdict == Verdict::pass || does_both;
  if (does_both) hooks_.to_peer(to_packet(arrival.answer));
  if (arrival.verdict == Verdict::answer) hooks_.to_peer(to_packet(segment));
  if (arrival.copy.length != 0) {
    copy_then_deliver(arrival.copy, to_packet(segment, packet.data), passes, arrival.rings);
  } else if (passes) {
    hooks_.to_kernel(to_packet(segment, packet.data));
  } else if (arrival.rings) {
    ring();
  }
}

// The host's rules stop one witness in twenty.
bool Filter::passes_rules(const Segment& witness) {
  if (scheduler_.dice().percent(5)) {
    witness_stopped_at_ = scheduler_.now();
    return false;
  }
  noted_witnesses_.insert(witness.has(kSyn) ? witness.ack.raw : witness.tsval.raw);
  return true;
}

void Filter::ring() {
  has_rung_ = true;
  if (scenario_.early != 0) hooks_.ring();
}

void Filter::offer(std::uint64_t owner, std::uint64_t cookie, Bytes input) {
  page_ = {owner, cookie, input};
}

bool Filter::withdraw() { return std::exchange(page_, {}).taken; }

void Filter::take_commit(const Segment& segment, std::uint64_t cookie) {
  Session& s = *table_->session;
  const Session before = s;
  if (page_.owner != s.owner || page_.cookie != cookie ||
      !commit_with_reply(s, segment, page_.input, world(cookie))) {
    return free_chunks(release_chunks(s));
  }
  page_.taken = true;
  scheduler_.trace("  the reply commits input={}", page_.input);
  if (kChecksItself) check_against_call(before, s, segment, world(cookie));
}

bool Filter::egress(const Packet& packet, std::uint64_t cookie) {
  Segment segment = to_segment(packet);
  if (!table_->session) {
    if (packet.syn && open_from_socket(segment)) hooks_.to_peer(to_packet(segment));
    return true;
  }
  take_commit(segment, cookie);
  const Verdict verdict = from_socket(*table_->session, segment, world(cookie));
  conclude("from_socket", static_cast<int>(verdict));
  if (verdict == Verdict::pass) hooks_.to_peer(to_packet(segment, packet.data));
  if (verdict == Verdict::answer) hooks_.to_kernel(to_packet(segment));
  return verdict != Verdict::defer;
}

void Filter::fetch(Request& request, Bytes end) const {
  const Offset first = request.call.input;
  const Offset last = min<Offset>(first + kFetchBytes, end);
  for (Offset at = first; at < last; ++at) {
    const u64 place = place_of(table_->session->copy, at);
    const auto chunk = table_->chunks.find(place / kChunkBytes);
    if (chunk == table_->chunks.end())
      throw Violation("copy: the chunk for input {} is missing", at);
    const Bytes value = chunk->second.at(place % kChunkBytes);
    std::vector<Run>& runs = request.fetched;
    if (runs.empty() || runs.back().origin + runs.back().length != value) runs.push_back({value});
    ++runs.back().length;
  }
}

Status Filter::call(std::uint64_t caller, Op op, Request& request) {
  knock();
  if (caller == table_->owner || caller == kDaemon) return serve_call(caller, op, request);
  return request.call.status = Status::unknown_caller;
}

Status Filter::serve_early_call(std::uint64_t caller, Op op, Request& request) {
  Call& call = request.call;
  Errand& errand = request.errand;
  World with_witness = world(caller);
  const auto was_noted = [&](u32 number) { return noted_witnesses_.contains(number); };
  with_witness.witness =
      op == Op::vouch ? last_witness_ += 2 : witness::number_if_noted(*table_->session, was_noted);
  Made made{};
  serve_early(*table_->session, op, kClaimant, call, errand, with_witness, made);
  fetch(request, call.input + errand.length);
  scheduler_.trace("  call {} input={} flags={}", static_cast<int>(op), call.input, call.flags);
  free_chunks(release_chunks(*table_->session));
  conclude("serve_early", static_cast<int>(call.status));
  if (made.prompts) {
    const bool passes_input = made.output.flags == 0 || passes_rules(made.output);
    vouched_input_ = passes_rules(made.prompt) && passes_input ? table_->session->in.received : -1;
  }
  const auto send = [&](const Segment& segment) {
    Packet packet = to_packet(segment, {errand.output_begin, segment.length, request.author});
    packet.is_early = true;
    hooks_.to_peer(packet);
  };
  for (u32 i = 0; i < made.size(); ++i) send(made[i]);
  if (made.output.length != 0) send(made.output);
  return call.status;
}

Status Filter::serve_call(std::uint64_t caller, Op op, Request& request) {
  Call& call = request.call;
  if (!table_->session) {
    call.status =
        makes_entry(op) ? may_refill(op, call, request.detail, table_->id) : Status::not_found;
    if (call.status != Status::ok) return call.status;
    refill(table_->session.emplace(), kClaimant.service, call, request.detail, world(caller));
  }
  if (op == Op::vouch || has_errand(op)) return serve_early_call(caller, op, request);
  Made made{};
  serve(*table_->session, op, kClaimant, call, request.detail, world(caller), made);
  if (op == Op::fetch && call.status == Status::ok)
    fetch(request, table_->session->splice.input_start);
  scheduler_.trace("  call {} input={} flags={}", static_cast<int>(op), call.input, call.flags);
  free_chunks(release_chunks(*table_->session));
  conclude("serve", static_cast<int>(call.status));
  for (u32 i = 0; i < made.size(); ++i) hooks_.to_peer(to_packet(made[i]));
  if (made.prompts) hooks_.to_kernel(to_packet(made.prompt));
  if (op == Op::tick && is_spent(*table_->session, world(caller))) table_->session.reset();
  return call.status;
}

}  // namespace holdfast::simulation
