// The filter's side of protocol/early.hpp.
#pragma once

#include "filter/bells.hpp"
#include "filter/sockets.hpp"
#include "filter/table.hpp"
#include "filter/witnesses.hpp"
#include "protocol/early.hpp"

namespace holdfast::filter {

HOLDFAST_INLINE constexpr bool is_about_early(Op op) { return op == Op::vouch || has_errand(op); }

HOLDFAST_INLINE bool is_unpaced(Millis now) {
  return credit_of(meter(), now) == Credit::unlimited || is_wide(meter(), now);
}

// The witnesses need a way in, and one of Holdfast's sockets at the end of it.
HOLDFAST_STEP int hf_number_witness(Packet* packet) {
  Scratch& x = scratch();
  const Entry* entry = find_entry(x);
  if (entry == nullptr || entry->session.path.arrives_by <= kLoopback ||
      (hf_find_socket(packet, 0) & kMarked) == 0) {
    return 0;
  }
  x.world.witness = number_witnesses(2);
  return 1;
}

// One function for each op, since the verifier would follow all three for each way into the lock.
template <Op kOp>
HOLDFAST_INLINE int serve_entry_early(Packet* packet) {
  Scratch& x = scratch();
  Entry* entry = find_entry(x);
  if (entry == nullptr) return 0;
  if (kOp == Op::peek) x.world.witness = witness::number_if_noted(entry->session, was_noted);
  x.world.abandoned = service_at(x.caller.service).abandoned;
  x.is_unpaced = is_unpaced(x.world.now);
  apply(packet, *entry, x, [&](Session& s) __attribute__((always_inline)) {
    if (x.is_unpaced) x.world.credit = Credit::unlimited;
    merge_paths();
    serve_early(s, kOp, {x.caller.store_id, x.caller.service}, x.call, x.errand, x.world, x.made);
    merge_paths();
    x.arrival.freed = release_chunks(s);
    x.arrival.copy = {place_of(s.copy, x.call.input), 0, x.errand.length};
  });
  return 0;
}

HOLDFAST_STEP int hf_vouch(Packet* packet) { return serve_entry_early<Op::vouch>(packet); }
HOLDFAST_STEP int hf_peek(Packet* packet) { return serve_entry_early<Op::peek>(packet); }
HOLDFAST_STEP int hf_reply(Packet* packet) { return serve_entry_early<Op::reply>(packet); }

// Fills a peek's room. Meanwhile the session may end, or a successor commit that input, and its
// chunks would then go to another.
HOLDFAST_STEP int hf_copy_for_peek(Packet* packet) {
  Scratch& x = scratch();
  copy_pieces(hf_copy_piece_out, packet, x);
  Entry* entry = find_entry(x);
  x.spent = true;
  if (entry != nullptr) {
    locked(*entry, x, [&](const Session& s) __attribute__((always_inline)) {
      x.spent = s.facts.id != x.call.id || s.phase != Phase::early || s.owner != x.world.cookie;
    });
  }
  if (x.spent || x.copied != x.errand.length) x.call.status = Status::held;
  return 0;
}

// Leaves in Scratch::made what is to be sent. Older verifiers allow no further frame on the stack.
HOLDFAST_INLINE int answer_early(Packet* packet, Scratch& x) {
  const Op op = x.call_header.op;
  x.call.status = Status::held;
  x.made.count = x.made.output.length = 0;
  x.made.prompts = false;
  if (op == Op::vouch) return hf_number_witness(packet) != 0 ? hf_vouch(packet) : 0;
  const u32 at = x.call_at + sizeof(Call);
  if (!kernel::load(packet, at, &x.errand, sizeof x.errand)) return 0;
  x.cursor = at + sizeof(Errand);
  x.errand.length = 0;
  if (op == Op::speakers) {
    const bool is_off =
        service_at(x.caller.service).abandoned != Abandoned::serve || !is_unpaced(x.world.now);
    if (!is_off || !has_flag(x.call, kFresh)) hf_list_speakers(packet);
  } else if (op == Op::reply) {
    hf_reply(packet);
  } else if (op == Op::peek) {
    hf_peek(packet);
    if (x.errand.length != 0) hf_copy_for_peek(packet);
  }
  kernel::store(packet, x.call_at + sizeof(Call), &x.errand, sizeof x.errand);
  return 0;
}

}  // namespace holdfast::filter
