// Keeps the roll and the shortlist, which find inbound sessions by their peers' addresses. See
// tables.hpp and journal/shortlist.md.
#pragma once

#include "filter/maps.hpp"

namespace holdfast::filter {

HOLDFAST_INLINE ShortPage& short_page(u64 page) {
  return element<ShortPage>(&hf_short_pages, static_cast<u32>(page % kRollPages));
}

// Gives Scratch::flow the line after `last`, and returns its number, or zero.
HOLDFAST_INLINE u64 write_line(void* lines, u64& last, Scratch& x) {
  const LineKey key{page_of(x.flow.peer), __sync_fetch_and_add(&last, 1) + 1};
  x.line = {.flow = x.flow};
  return kernel::put(lines, key, &x.line, BPF_NOEXIST) ? key.number : 0;
}

HOLDFAST_INLINE u64 write_on_roll(Scratch& x) {
  return write_line(&hf_roll, element<RollPage>(&hf_roll_pages, page_of(x.flow.peer)).last, x);
}

HOLDFAST_INLINE u64 write_on_shortlist(Scratch& x) {
  ShortPage& page = short_page(page_of(x.flow.peer));
  const u64 number = write_line(&hf_shortlist, page.last, x);
  __sync_fetch_and_add(&page.written, 1);
  return number;
}

HOLDFAST_INLINE void strike(void* lines, const Flow& flow, u64 number) {
  if (number != 0) kernel::erase(lines, LineKey{page_of(flow.peer), number});
}

}  // namespace holdfast::filter
