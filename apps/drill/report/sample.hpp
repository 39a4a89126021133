#pragma once

#include "terminals/board.hpp"

namespace drill {

// The terminals' totals at one moment.
struct Sample {
  Nanos time = 0;
  std::int64_t bytes_in = 0;
  std::int64_t bytes_out = 0;
  std::int64_t replies = 0;
  std::int64_t open = 0;
  std::int64_t waiting = 0;

  static Sample of(const Board& board);
};

struct Rates {
  Rates(const Sample& from, const Sample& to);

  double mbit_per_s = 0;
  double inbound_mbit_per_s = 0;
  double requests_per_s = 0;
};

}  // namespace drill
