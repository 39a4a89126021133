#pragma once

#include <thread>
#include <vector>

#include "report/live_view.hpp"

namespace drill {

// Samples the board ten times a second, and passes each second to the live view.
class Timeline {
 public:
  explicit Timeline(const Board& board);

  const std::vector<Sample>& finish();

 private:
  void add(const Sample& sample);

  LiveView view_;
  std::vector<Sample> samples_;
  std::jthread thread_;
};

}  // namespace drill
