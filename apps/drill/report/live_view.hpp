#pragma once

#include "report/sample.hpp"

namespace drill {

// Prints an event between the live view's lines.
void announce(const Board& board, std::string_view event);

// One line a second. Lines scroll, so the view also reads well in a log.
class LiveView {
 public:
  explicit LiveView(const Board& board);
  void show(const Sample& from, const Sample& to);

 private:
  const Board& board_;
  double usual_mbit_per_s_ = 0;
};

}  // namespace drill
