#include "base/stream_window.hpp"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

TEST(StreamWindow, GivesBackItsPeakAlthoughAByteIsLeft) {
  for (const Dropped what : {Dropped::left, Dropped::zeroed}) {
    StreamWindow window(7, std::string(400'000, 'x') + "\n", what);
    window.drop_before(400'007);
    EXPECT_LT(window.capacity(), 1024U);
    window.append("next");
    EXPECT_EQ(window.begin(), 400'007U);
    EXPECT_EQ(window.view(), "\nnext");
  }
}

TEST(StreamWindow, IsCopiedOnlyAFewTimesAsItDrains) {
  StreamWindow window(0, std::string(1 << 20, 'x'));
  std::size_t copied = 0;
  while (!window.empty()) {
    const std::size_t before = window.capacity();
    window.drop_before(window.begin() + 100);
    if (window.capacity() != before) copied += window.size();
  }
  EXPECT_LT(copied, (1U << 20) / 6);
}

}  // namespace
}  // namespace holdfast
