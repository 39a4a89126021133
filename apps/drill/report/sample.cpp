#include "report/sample.hpp"

namespace drill {

Sample Sample::of(const Board& board) {
  return {now(),
          board.total(&ClassTally::bytes_in),
          board.total(&ClassTally::bytes_out),
          board.total(&ClassTally::replies),
          board.total(&ClassTally::open),
          board.total(&ClassTally::waiting)};
}

Rates::Rates(const Sample& from, const Sample& to) {
  const auto per_second = [&](std::int64_t Sample::* total) {
    return static_cast<double>(to.*total - from.*total) /
           to_seconds(std::max<Nanos>(to.time - from.time, 1));
  };
  inbound_mbit_per_s = per_second(&Sample::bytes_in) * 8e-6;
  mbit_per_s = per_second(&Sample::bytes_out) * 8e-6 + inbound_mbit_per_s;
  requests_per_s = per_second(&Sample::replies);
}

}  // namespace drill
