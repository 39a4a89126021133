// Calls of Steps for a layer such as the front. An application needs none of them.
#pragma once

#include <cstdint>
#include <functional>

namespace holdfast {

class Steps;

class StepsLayer {
 public:
  explicit StepsLayer(Steps& steps) : steps_(steps) {}

  // Makes those calls, which must not wait. A busy loop then lets them through in one pause, where
  // otherwise any gap between two of them, such as a preemption, can cost a whole turn.
  void together(const std::function<void()>& calls) const;

  // A number that is kept for the store in the host's memory, with no system call, so that no
  // rollback of a disk takes it back. After a reboot it may be any earlier value. It is zero at
  // first, and always with `plain`. Both throw as Steps::begin() does, so set_mark() returns only
  // if no successor had the store at its start.
  [[nodiscard]] std::uint64_t mark() const;
  void set_mark(std::uint64_t mark) const;

 private:
  Steps& steps_;
};

}  // namespace holdfast
