#pragma once

#include <cstdint>
#include <list>
#include <optional>

#include "server/link.hpp"

namespace holdfast::server {

// When the input that waits in a link was read. The oldest time is saved with the session.
class Arrivals {
 public:
  explicit Arrivals(Link& link) : link_(link) {}

  // For input that was loaded. Release 0.3.0 saved no time.
  void restore(Clock::time_point otherwise);
  // All of the link's input that has no time yet has this one.
  void note(Clock::time_point time);
  // When that many bytes at the input's start were complete, if they have a time. They are about to
  // be consumed.
  std::optional<Clock::time_point> take(std::size_t size);

 private:
  struct Mark {
    std::uint64_t end;
    Clock::time_point time;
  };

  void save();

  Link& link_;
  std::list<Mark> marks_;
};

}  // namespace holdfast::server
