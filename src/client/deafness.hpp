#pragma once

#include <chrono>
#include <optional>

#include "order/time.hpp"

namespace holdfast::client {

// Whether a peer that is still there has long taken none of the output. One that has gone is not
// deaf: its terminal may be dialling again, and TCP ends that wait by itself.
class Deafness {
 public:
  static constexpr std::chrono::seconds kLongEnough{30};

  // Give the socket while its input is held up for its output to leave, and otherwise -1.
  void watch(int socket);
  [[nodiscard]] bool is_deaf() const { return is_deaf_; }
  [[nodiscard]] std::optional<order::Time> look_again() const { return look_at_; }

 private:
  std::optional<order::Time> look_at_;
  bool is_deaf_ = false;
};

}  // namespace holdfast::client
