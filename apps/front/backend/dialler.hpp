// Paces the connections that are made to the server, and knows whether it is there. It does no I/O.
#pragma once

#include <map>
#include <vector>

#include "backend/wires.hpp"

namespace holdfast::front {

class Dialler {
 public:
  static constexpr std::size_t kMostAtOnce = 64;
  // An absent server is dialled this often, which bounds how late its return is noticed.
  static constexpr Duration kRedial = std::chrono::milliseconds(4);

  explicit Dialler(Wires& wires) : wires_(wires) {}

  // The last dial that had an answer was refused.
  [[nodiscard]] bool is_absent() const { return is_absent_; }
  [[nodiscard]] std::size_t count() const { return begun_.size(); }
  [[nodiscard]] bool is_dialling(Link link) const { return begun_.contains(link); }
  // kNever while it has to wait for other dials.
  [[nodiscard]] Time next_dial() const;
  // When expire() has something to do.
  [[nodiscard]] Time due() const;

  Link dial(Time now);
  void connected(Link link, Time now);
  void refused(Link link, Time now);
  void forget(Link link) { begun_.erase(link); }
  // Closes and gives the dials that have taken much longer than the last. A full accept queue drops
  // a SYN, and TCP would repeat that only after 1, 3 and 7 s.
  std::vector<Link> expire(Time now);

 private:
  static constexpr Duration kLeastPatience = std::chrono::milliseconds(40);
  static constexpr Duration kMostPatience = std::chrono::seconds(4);

  Wires& wires_;
  std::map<Link, Time> begun_;  // Links rise, so the oldest is first.
  bool is_absent_ = false;
  Time refused_at_;
  Time patience_set_at_;
  Duration patience_ = kLeastPatience;
};

}  // namespace holdfast::front
