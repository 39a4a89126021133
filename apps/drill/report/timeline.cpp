#include "report/timeline.hpp"

#include "periodic.hpp"

namespace drill {
namespace {

constexpr std::size_t kSamplesPerSecond = 10;
constexpr Nanos kPeriod = kSecond / kSamplesPerSecond;

}  // namespace

Timeline::Timeline(const Board& board)
    : view_(board),
      thread_(periodically(board.start, kPeriod, [this, &board] { add(Sample::of(board)); })) {}

void Timeline::add(const Sample& sample) {
  samples_.push_back(sample);
  if (samples_.size() > 1 && samples_.size() % kSamplesPerSecond == 1) {
    view_.show(samples_[samples_.size() - 1 - kSamplesPerSecond], sample);
  }
}

const std::vector<Sample>& Timeline::finish() {
  thread_ = {};
  return samples_;
}

}  // namespace drill
