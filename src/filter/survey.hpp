// The calls about input that waits: Op::owe, Op::forgive, Op::look and Op::survey.
#pragma once

#include "filter/table.hpp"

namespace holdfast::filter {

// Keeps one call under a millisecond.
constexpr u32 kLinesInACall = 2048;
// A gap is lost with its line, and the next survey then tries each number. So a line that lies this
// far back goes to the page's end, where every survey that is under way still finds it.
constexpr u64 kOldestLine = 1 << 20;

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
HOLDFAST_STEP int hf_look(Packet* packet) {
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
    x.call.terminal_tag = tag_of(s.terminal);
    describe_wait(s, x.waiting, x.world);
  });
  if (x.call_header.op == Op::owe && is_unlisted(entry->session)) hf_list(packet, 0);
  return x.waiting.id != 0 ? 1 : 0;
}

// A line's memory can go to another while we write to it, so a gap says whose it is.
HOLDFAST_INLINE u64 gap_tag(const LineKey& key) { return (key.number << 16 ^ key.page) << 32; }

// The first number after that line's which may have a line. It is null if it has been struck.
HOLDFAST_INLINE u64 number_after(const LineKey& key, const Line* line) {
  const u64 gap = line != nullptr ? line->gap ^ gap_tag(key) : 0;
  return key.number + 1 + (gap >> 32 == 0 ? gap : 0);
}

// The line `number` has gone. This spares later surveys all from Survey::place to Survey::next, and
// this one whatever another has noted meanwhile. A line that is on its way looks like one that has
// been struck, and must not fall into a gap.
HOLDFAST_INLINE void note_gap(Survey& survey, u64 number) {
  const LineKey key{survey.next.page, survey.place};
  ShortPage& page = short_page(key.page);
  Line* const line = kernel::find<Line>(&hf_shortlist, key);
  const u64 known = key.number == 0 ? page.struck + 1 : number_after(key, line);
  const u64 end = survey.next.number - 1;
  if (known > end) {
    survey.next.number = known;
  } else if (number > survey.settled || (key.number != 0 && line == nullptr)) {
    survey.place = end;
  } else if (line != nullptr) {
    line->gap = gap_tag(key) | static_cast<u32>(end - key.number);
  } else {
    page.struck = end;
  }
}

// Takes the entry of Scratch::flow off the shortlist, if it is quiet and has the line `number`.
HOLDFAST_STEP int hf_strike_if_quiet([[maybe_unused]] Packet* packet, u64 number) {
  Scratch& x = scratch();
  Entry* entry = find_entry(x);
  if (entry == nullptr) return 0;
  x.spent = false;
  locked(*entry, x, [&](Session& s) __attribute__((always_inline)) {
    x.spent = s.listed_as == number && is_quiet(s, x.world.now);
    if (x.spent) s.listed_as = 0;
  });
  if (x.spent) strike(&hf_shortlist, x.flow, number);
  return x.spent ? 1 : 0;
}

HOLDFAST_LOOP(hf_read_line) {
  Scratch& x = scratch();
  Survey& survey = x.survey;
  const u64 number = survey.next.number;
  const u64 last = short_page(survey.next.page).last;
  if (number > last) x.call.status = Status::not_found;
  if (number > last || survey.lines_left == 0) return 1;
  --survey.lines_left;
  const Line* line = kernel::find<Line>(&hf_shortlist, survey.next);
  survey.next.number = number_after(survey.next, line);
  if (line != nullptr) x.flow = line->flow;
  const bool is_old = last - number > kOldestLine && survey.next.number > number + 1;
  if (line == nullptr || hf_strike_if_quiet(packet, number) != 0 ||
      (is_old && hf_list(packet, number) != 0)) {
    note_gap(survey, number);
    return 0;
  }
  survey.place = number;
  u32 difference = 0;
  for (u32 i = 0; i < 4; ++i) difference |= x.flow.peer.words[i] ^ x.call.flow.peer.words[i];
  if (difference != 0 || hf_look(packet) == 0 || !has_input(x.waiting)) return 0;
  x.call.flow = x.flow;
  x.call.status = Status::ok;
  return 1;
}

// For the first entry of an Op::survey.
HOLDFAST_STEP int hf_begin_survey([[maybe_unused]] Packet* packet) {
  Scratch& x = scratch();
  const Offset place = x.call.table == settings().generation ? max<Offset>(x.call.input, 0) : 0;
  const LineKey key{page_of(x.call.flow.peer), static_cast<u64>(place)};
  ShortPage& page = short_page(key.page);
  // An atomic operation that returns a value keeps these two readings in order.
  const u64 written = __sync_val_compare_and_swap(&page.written, 0, 0);
  const u64 last = *static_cast<volatile u64*>(&page.last);
  const u64 next =
      key.number == 0 ? page.struck + 1 : number_after(key, kernel::find<Line>(&hf_shortlist, key));
  x.survey = {{key.page, next}, key.number, written == last ? last : 0, kLinesInACall};
  return 0;
}

HOLDFAST_INLINE constexpr bool is_about_waiting(Op op) {
  return op == Op::owe || op == Op::forgive || op == Op::look || op == Op::survey;
}

HOLDFAST_STEP int hf_answer_about_waiting(Packet* packet, int is_first) {
  Scratch& x = scratch();
  if (x.call_header.op == Op::survey) {
    if (is_first != 0) hf_begin_survey(packet);
    x.call.status = Status::unfinished;
    kernel::repeat(hf_read_line, packet, kLinesInACall);
    x.call.input = static_cast<Offset>(x.survey.place);
    x.call.table = settings().generation;
    x.call.flags = kShortlisted;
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
