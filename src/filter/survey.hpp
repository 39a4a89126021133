// The calls about input that waits: Op::owe, Op::forgive, Op::look and Op::survey.
#pragma once

#include "filter/table.hpp"

namespace holdfast::filter {

// Keeps one call under a millisecond.
constexpr u32 kLinesInACall = 2048;

// The debtor, if a later owner of that store has recovered and named all that the store owes.
// Otherwise zero. The heir is found alive only after the debt was read, so it cannot be the earlier
// of the two. See tests/model/debts.pml. What a new table has presumed is left to the daemon.
HOLDFAST_INLINE u64 replaced_debtor(const Wait& wait, u64 store_id, u8 service) {
  const u64 debtor = wait.debtor;
  if (wait.owed_since <= 0 || debtor == store_id) return 0;
  const u64* latest = kernel::find<u64>(&hf_heirs, store_id);
  const u64 cookie = latest != nullptr ? *latest : debtor;
  const Caller* heir = cookie != debtor ? kernel::find<Caller>(&hf_callers, cookie) : nullptr;
  const bool has_named = heir != nullptr && heir->has_named_debts && heir->store_id == store_id &&
                         heir->service == service;
  return has_named ? debtor : 0;
}

// Fills Scratch::waiting from the entry of Scratch::flow. Zero if the caller's service has none.
HOLDFAST_STEP int hf_look([[maybe_unused]] Packet* packet) {
  Scratch& x = scratch();
  Entry* entry = find_entry(x);
  if (entry == nullptr) return 0;
  x.waiting.id = 0;
  x.world.abandoned = service_at(x.caller.service).abandoned;
  const u64 debtor = entry->session.wait.debtor;
  x.world.owner_alive = kernel::find<Caller>(&hf_callers, debtor) != nullptr;
  const Session& seen = entry->session;
  x.replaced = replaced_debtor(seen.wait, seen.store_id, seen.service);
  merge_paths();
  x.replaced_earlier =
      replaced_debtor(seen.forerunner.wait, seen.forerunner_store_id, seen.service);
  merge_paths();
  locked(*entry, x, [&](Session& s) __attribute__((always_inline)) {
    if (x.replaced != 0) forgive(s.wait, x.replaced);
    if (x.replaced_earlier != 0) forgive(s.forerunner.wait, x.replaced_earlier);
    merge_paths();
    if (x.call_header.op == Op::forgive) forgive(s, x.call);
    if (s.service != x.caller.service) return;
    if (x.call_header.op == Op::owe) note_owed(s, x.call, x.world);
    merge_paths();
    x.waiting.is_callers = s.store_id == x.caller.store_id;
    describe_wait(s, x.waiting, x.world);
  });
  return x.waiting.id != 0 ? 1 : 0;
}

// A line's memory can go to another while we write to it, so a gap says whose it is.
HOLDFAST_INLINE u64 gap_tag(const LineKey& key) { return (key.number << 16 ^ key.page) << 32; }

// The first number after Scratch::call.input that may have a line.
HOLDFAST_INLINE u64 next_number(const Scratch& x) {
  const LineKey key{x.line_key.page, static_cast<u64>(x.call.input)};
  if (key.number == 0) return page_at(key.page).struck + 1;
  const Line* line = kernel::find<Line>(&hf_roll, key);
  const u64 gap = line != nullptr ? line->gap ^ gap_tag(key) : 0;
  return key.number + 1 + (gap >> 32 == 0 ? gap : 0);
}

// Every line after Scratch::call.input has been struck, as far as Scratch::line_key.
HOLDFAST_INLINE void note_gap(Scratch& x) {
  const LineKey key{x.line_key.page, static_cast<u64>(x.call.input)};
  if (key.number == 0) {
    page_at(key.page).struck = x.line_key.number;
  } else if (Line* line = kernel::find<Line>(&hf_roll, key)) {
    line->gap = gap_tag(key) | static_cast<u32>(x.line_key.number - key.number);
  } else {
    x.call.input = static_cast<Offset>(x.line_key.number);
  }
}

HOLDFAST_LOOP(hf_read_line) {
  Scratch& x = scratch();
  if (x.line_key.number > page_at(x.line_key.page).last) {
    x.call.status = Status::not_found;
    return 1;
  }
  const Line* line = kernel::find<Line>(&hf_roll, x.line_key);
  if (line == nullptr) {
    note_gap(x);
    ++x.line_key.number;
    return 0;
  }
  x.flow = line->flow;
  x.call.input = static_cast<Offset>(x.line_key.number);
  x.line_key.number = next_number(x);
  u32 difference = 0;
  for (u32 i = 0; i < 4; ++i) difference |= x.flow.peer.words[i] ^ x.call.flow.peer.words[i];
  if (difference != 0 || hf_look(packet) == 0 || !has_input(x.waiting)) return 0;
  x.call.flow = x.flow;
  x.call.status = Status::ok;
  return 1;
}

HOLDFAST_INLINE constexpr bool is_about_waiting(Op op) {
  return op == Op::owe || op == Op::forgive || op == Op::look || op == Op::survey;
}

HOLDFAST_STEP int hf_answer_about_waiting(Packet* packet) {
  Scratch& x = scratch();
  if (x.call_header.op == Op::survey) {
    x.line_key.page = page_of(x.flow.peer);
    x.call.input = max<Offset>(x.call.input, 0);
    x.line_key.number = next_number(x);
    x.call.status = Status::unfinished;
    kernel::repeat(hf_read_line, packet, kLinesInACall);
  } else if (x.call_header.op == Op::owe && x.call.id == 0) {
    if (Caller* caller = kernel::find<Caller>(&hf_callers, x.world.cookie)) {
      caller->has_inherited_debts = x.call.input != 0;
      caller->has_named_debts = true;
    }
    x.call.status = Status::ok;
  } else {
    const bool found = hf_look(packet) != 0;
    if (x.call_header.op == Op::look) x.call.input = settings().generation;
    x.call.status = found || x.call_header.op == Op::owe ? Status::ok : Status::not_found;
  }
  if (x.call.status == Status::ok) __builtin_memcpy(&x.detail, &x.waiting, sizeof x.detail);
  return 0;
}

}  // namespace holdfast::filter
