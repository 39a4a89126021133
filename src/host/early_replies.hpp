#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "client/early_calls.hpp"
#include "host/exchange.hpp"

namespace holdfast::host {

// Serves held lines through the filter while they wait for their sockets, and says which of them
// can wait no longer. It does nothing for a line whose peer is silent. journal/early-replies.md has
// the design.
class EarlyReplies {
 public:
  explicit EarlyReplies(Exchange& exchange) : exchange_(exchange), calls_(exchange.owner) {}

  // Call it before the lines are judged, so that a peer which speaks in between is not missed.
  void begin();
  // REQUIRES: every line has been through need_socket() and take_needy().
  void end();
  [[nodiscard]] bool is_on() const { return is_on_; }
  [[nodiscard]] Time due() const;
  // Whether any line waits for its first look, or for a socket that it cannot do without.
  [[nodiscard]] bool is_behind() const { return !to_take_.empty() || !needy_.empty(); }

  // Its peer may be waiting for something.
  void attend(std::uint64_t id);
  // Feeds the lines whose peers have spoken.
  void step();
  // Commits and sends what has become durable.
  void release(std::span<Line* const> lines);

  // From now on only a socket serves it. It is listed once, unless `again`.
  void need_socket(std::uint64_t id, bool again = false);
  [[nodiscard]] std::size_t needy() const { return needy_.size(); }
  std::vector<std::uint64_t> take_needy(std::size_t most);

 private:
  struct Review {
    Time at;
    std::uint64_t id;
    std::uint64_t output_end;  // The peer should have acknowledged this much by then.
  };

  [[nodiscard]] Line* served(std::uint64_t id) const;
  std::vector<Line*> next_of(std::deque<std::uint64_t>& queue, std::size_t most);
  void take(std::span<Line* const> lines);
  void peek(std::span<Line* const> lines);
  void reply(std::span<Line* const> lines);
  void review();
  void plan_review(Line& line);
  void note_peeks(std::span<Line* const> lines);

  Exchange& exchange_;
  client::EarlyCalls calls_;
  bool is_on_ = false;
  std::size_t backlog_step_ = 0;
  std::deque<std::uint64_t> to_take_;
  std::deque<std::uint64_t> unanswered_;  // Their peers may be sending the rest of a request.
  std::deque<std::uint64_t> to_peek_;
  std::deque<std::uint64_t> put_off_;  // See Agenda::first_replies_only.
  std::deque<std::uint64_t> needy_;
  std::deque<Review> reviews_;
};

}  // namespace holdfast::host
