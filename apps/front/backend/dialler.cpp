#include "backend/dialler.hpp"

namespace holdfast::front {

Time Dialler::next_dial() const {
  if (begun_.size() >= (is_absent_ ? 1 : kMostAtOnce)) return kNever;
  return is_absent_ ? refused_at_ + kRedial : Time();
}

Time Dialler::due() const { return begun_.empty() ? kNever : begun_.begin()->second + patience_; }

Link Dialler::dial(Time now) {
  const Link link = wires_.dial();
  begun_[link] = now;
  return link;
}

void Dialler::connected(Link link, Time now) {
  patience_ = std::clamp(4 * (now - begun_.at(link)), kLeastPatience, kMostPatience);
  patience_set_at_ = now;
  begun_.erase(link);
  is_absent_ = false;
}

void Dialler::refused(Link link, Time now) {
  begun_.erase(link);
  is_absent_ = true;
  refused_at_ = now;
}

std::vector<Link> Dialler::expire(Time now) {
  std::vector<Link> expired;
  bool was_all_silent = false;
  for (; due() <= now; begun_.erase(begun_.begin())) {
    const auto [link, began] = *begun_.begin();
    was_all_silent = was_all_silent || began >= patience_set_at_;
    wires_.close(link);
    expired.push_back(link);
  }
  // The server may simply be further away than that.
  if (was_all_silent) {
    patience_ = std::min(2 * patience_, kMostPatience);
    patience_set_at_ = now;
  }
  return expired;
}

}  // namespace holdfast::front
