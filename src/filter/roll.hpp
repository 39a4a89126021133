// Keeps the roll, which lists the inbound sessions by their peers' addresses. See tables.hpp.
#pragma once

#include "filter/maps.hpp"

namespace holdfast::filter {

// Each other CPU can take one number between our reading of the page and our write.
constexpr u32 kMostRivals = 1024;

HOLDFAST_INLINE RollPage& page_at(u64 page) {
  return element<RollPage>(&hf_roll_pages, static_cast<u32>(page % kRollPages));
}

HOLDFAST_LOOP(hf_try_line) {
  Scratch& x = scratch();
  ++x.line_key.number;
  x.enrolled = kernel::put(&hf_roll, x.line_key, &x.line, BPF_NOEXIST);
  return x.enrolled ? 1 : 0;
}

// Gives Scratch::flow a line, and returns its number, or zero. The line is written before the page
// counts it, so a survey takes no line for struck that is only on its way.
HOLDFAST_INLINE u64 enrol(Packet* packet, Scratch& x) {
  x.line_key.page = page_of(x.flow.peer);
  RollPage& page = page_at(x.line_key.page);
  x.line_key.number = page.last;
  x.line = {.flow = x.flow};
  kernel::repeat(hf_try_line, packet, kMostRivals);
  if (!x.enrolled) return 0;
  __sync_fetch_and_add(&page.last, 1);
  return x.line_key.number;
}

HOLDFAST_INLINE void strike(const Flow& flow, u64 number) {
  if (number != 0) kernel::erase(&hf_roll, LineKey{page_of(flow.peer), number});
}

}  // namespace holdfast::filter
