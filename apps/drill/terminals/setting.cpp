#include "terminals/setting.hpp"

#include <algorithm>

namespace drill {

Nanos Setting::pause_end(Nanos time) const {
  if (traffic.read_pause_for_s == 0 || board.start == 0) return 0;
  const Nanos from = board.start + from_seconds(traffic.read_pause_at_s);
  const Nanos until = from + from_seconds(traffic.read_pause_for_s);
  return time >= from && time < until ? until : 0;
}

// What a request waits after the first fault is that fault's doing, and in its figures.
void Setting::time_requests(Nanos due, Nanos answered, std::uint32_t count) const {
  if (!board.is_steady(due)) return;
  Nanos until = answered == kNever ? now() : answered;
  if (const Nanos fault = board.first_fault; fault != 0) until = std::min(until, fault);
  tally().latency.add(until - due, count);
  if (until != answered) tally().cut_short += count;
}

void Setting::time_first_reply(std::uint32_t host, Nanos since, Nanos answered) const {
  if (board.mark_count == 0) return;
  Mark& mark = board.marks.at(board.mark_count - 1);
  const Nanos back = mark.back_at.at(host);
  if (back == 0 || answered < back || since > back + kStallWindow) return;
  for_results(mark, host, [&](Mark::Result& result) {
    result.first_reply.add(answered - std::max(since, back));
  });
}

void Setting::time_bystander(std::uint32_t host, Nanos due, Nanos answered) const {
  if (board.mark_count == 0 || traffic.bulk || traffic.read_bytes_per_s != 0) return;
  Mark& mark = board.marks.at(board.mark_count - 1);
  const Nanos back = mark.back;
  if (back == 0 || host < mark.struck || due < back || due > back + kStallWindow) return;
  mark.others_latency.add(answered - due);
}

}  // namespace drill
