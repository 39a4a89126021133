#include "report/live_view.hpp"

#include <algorithm>
#include <cmath>

#include "report/console.hpp"

namespace drill {

void announce(const Board& board, std::string_view event) {
  say(fmt::format("{:6.1f} s  >> {}", to_seconds(now() - board.start), event), fmt::emphasis::bold);
}

LiveView::LiveView(const Board& board) : board_(board) {
  say("    time  sessions   waiting     lost   Mbit/s  requests/s");
}

void LiveView::show(const Sample& from, const Sample& to) {
  constexpr double kUsualWidth = 12;
  constexpr double kWidest = 20;
  const Rates rates(from, to);
  if (usual_mbit_per_s_ == 0 || to.time < board_.steady_until) usual_mbit_per_s_ = rates.mbit_per_s;
  const double width =
      usual_mbit_per_s_ > 0 ? rates.mbit_per_s / usual_mbit_per_s_ * kUsualWidth : 0;
  const auto count = [](std::int64_t number) { return with_commas(static_cast<double>(number)); };
  say(fmt::format(
          "{:6.1f} s {:>9} {:>9} {:>8} {:>8} {:>11}  {}", to_seconds(to.time - board_.start),
          count(to.open), count(to.waiting), count(board_.lost()), with_commas(rates.mbit_per_s),
          with_commas(rates.requests_per_s),
          std::string(static_cast<std::size_t>(std::lround(std::min(width, kWidest))), '#')),
      fmt::fg(to.waiting * 100 > to.open ? fmt::terminal_color::yellow
                                         : fmt::terminal_color::green));
}

}  // namespace drill
