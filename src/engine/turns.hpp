#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "engine/batches.hpp"
#include "engine/event.hpp"

namespace holdfast::engine {

// The subjects that may have an event, in the order in which they are asked. Each gives one event
// and goes to the back, so a busy session cannot crowd out the others.
class Turns {
 public:
  enum class Lane : std::uint8_t {
    usual,
    upstream,  // One answers for all the terminals, so it cannot wait its turn among them.
    bulk,      // For more output. It goes last, and only while the batch is small.
  };
  struct Turn {
    Subject subject;
    Lane lane;
  };

  void add(Subject subject, Lane lane = Lane::usual) { queue(lane).push_back(subject); }

  std::optional<Turn> first(Batches& batches) {
    if (!upstream_.empty() && (usual_.empty() || upstream_turns_ < kUpstreamTurns)) {
      return Turn{upstream_.front(), Lane::upstream};
    }
    if (!usual_.empty()) return Turn{usual_.front(), Lane::usual};
    if (!bulk_.empty() && batches.admit_bulk_output()) return Turn{bulk_.front(), Lane::bulk};
    return std::nullopt;
  }

  void drop_first(Lane lane) {
    upstream_turns_ = lane == Lane::upstream ? upstream_turns_ + 1 : 0;
    queue(lane).pop_front();
  }

  [[nodiscard]] bool has_bulk() const { return !bulk_.empty(); }
  [[nodiscard]] bool has_others() const { return !usual_.empty() || !upstream_.empty(); }

 private:
  static constexpr std::uint64_t kUpstreamTurns = 8;

  std::deque<Subject>& queue(Lane lane) {
    if (lane == Lane::usual) return usual_;
    return lane == Lane::upstream ? upstream_ : bulk_;
  }

  std::deque<Subject> usual_;
  std::deque<Subject> upstream_;
  std::deque<Subject> bulk_;
  std::uint64_t upstream_turns_ = 0;  // Since another subject had one.
};

}  // namespace holdfast::engine
