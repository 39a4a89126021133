#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "store/eraser.hpp"
#include "store/format.hpp"

namespace holdfast::store {

// Reads a copy's pieces back from its disk after each `gap`. It changes nothing: their bytes are
// all in memory too, so the store writes anew those that fail.
class Proofreader {
 public:
  Proofreader(int pieces, Clock::duration gap)
      : pieces_(pieces), gap_(gap), due_(Clock::now() + gap) {}

  // These three are for the loop's thread.
  [[nodiscard]] bool wants_places() const;
  // REQUIRES: they have all been written.
  void give(std::vector<Place> places);
  // Some may have been dropped and erased since they were given.
  std::vector<Place> take_failures();

  // These two are for the thread that writes that copy.
  [[nodiscard]] Clock::time_point due() const { return due_; }
  // Does a little, if it is due. True if there is news for the loop.
  bool step();

 private:
  void check_some();

  int pieces_;
  Clock::duration gap_;
  Clock::time_point due_;
  std::vector<Place> unread_;
  std::vector<Place> failed_;
  unsigned steps_ = 0;

  mutable std::mutex mutex_;
  bool wants_places_ = false;
  std::optional<std::vector<Place>> given_;
  std::vector<Place> reported_;
};

}  // namespace holdfast::store
