// The rule that keeps a reversal from overtaking its payment. See journal/order-of-connections.md.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <span>
#include <unordered_set>
#include <vector>

#include "order/time.hpp"

namespace holdfast::order {

// A connection's place among those of its peer's address.
struct Opening {
  Time at;
  std::uint64_t number = 0;  // Breaks ties.

  friend auto operator<=>(const Opening&, const Opening&) = default;
};

// One connection's unhandled input, as the filter or its own worker saw it.
struct Standing {
  static constexpr std::uint64_t kUnknown = UINT64_MAX;

  std::uint64_t id = 0;
  Opening opening;
  Time seen_at;               // No earlier than the look that gave the rest.
  Time waits_since;           // It has had unhandled input without a break since then.
  std::uint64_t arrived = 0;  // The offset up to which input has come, or kUnknown.
  std::uint64_t taken = 0;    // What lies below this is either handled or owed.
  Time owed_since = kNever;   // No later than the reading of the oldest input that is owed.
  bool set_aside = false;
  Time backlog_since = kNever;  // These three are as in WaitingInput::Status.
  Time hidden_since = kNever;
  Time unheard_since = kNever;
};

// Holds new connections back until the input is handled that was waiting, on earlier connections of
// the same address, when they opened. A connection waits only for earlier ones, so there can be no
// cycle. It keeps nothing that has to be stored: a connection is new until input is read from it,
// and after a crash it is simply held back again.
class OpeningOrder {
 public:
  // A peer can show what it has kept back only once its first input is acknowledged, so a queue of
  // unread connections moves by one in a round trip. A longer one would never catch up.
  static constexpr std::ptrdiff_t kMostAskedInTurn = 32;

  struct Newcomer {
    std::uint64_t id = 0;
    Opening opening;
    Time::duration opened_by{};  // After `opening.at`, which is coarse.
  };
  // Gives those connections' present standings. One that is gone has all defaults.
  using Look = std::function<std::vector<Standing>(std::span<const std::uint64_t> ids)>;
  static constexpr std::size_t kMostInALook = 64;

  // REQUIRES: `waiting` has each of the address's connections that had unhandled input at some time
  // after all the newcomers had opened.
  OpeningOrder(const std::vector<Standing>& waiting, std::vector<Newcomer> newcomers);
  // It replaces that one, and does not wait again for the peers that it has passed over.
  void follow(const OpeningOrder& last);
  // Takes more, which have been slower to speak. REQUIRES: they opened in that order, before
  // first().
  void admit(std::span<const Newcomer> more);

  // Gives the newcomers whose input may now be handled, each once. Its time follows the number of
  // connections that have been handled meanwhile, so a link of a long chain costs two looks.
  std::vector<std::uint64_t> advance(const Look& look);
  [[nodiscard]] bool done() const { return newcomers_.empty(); }
  // Whether one that was given goes ahead of input that an earlier peer may still have.
  [[nodiscard]] bool may_overtake(Opening opening) const { return unheard_since_ <= opening.at; }
  // Of the earliest that still waits. REQUIRES: !done().
  [[nodiscard]] Opening first() const { return newcomers_.back().opening; }
  // How many earlier connections are not yet known to be handled.
  [[nodiscard]] std::size_t ahead() const { return earlier_.size(); }
  // How many of those were unread, and hold the first newcomer back. REQUIRES: !done().
  [[nodiscard]] std::size_t queued_ahead() const;

 private:
  struct Earlier {
    std::uint64_t id;
    Opening opening;
    Time waits_since;
    Opening holds_from;  // It holds back the newcomers that opened then or later.
    std::uint64_t end;
    bool was_unread;
    bool had_backlog;
    bool ends_backlog = false;  // `end` takes in what its peer had been keeping.
    Time taken_by = kNever;     // When it was first seen to have taken its input up to `end`.
    bool handled = false;
  };

  void rank();
  bool is_handled(Earlier& earlier, const Standing& standing);
  std::size_t review(std::span<Earlier* const> some, const Look& look);
  std::size_t review_first(std::size_t most, const Look& look);
  void review_ahead(std::size_t reviewed, const Look& look);
  void drop_handled(std::vector<Earlier>::iterator from);

  // Both are served from the back.
  std::vector<Earlier> earlier_;     // In falling order of `holds_from`.
  std::vector<Newcomer> newcomers_;  // The same, of their openings.
  Time unheard_since_ = kNever;
  std::unordered_set<std::uint64_t>
      passed_over_;           // Those that were unread when a peer fell silent.
  bool asks_in_turn_ = true;  // The peers of connections that were unread are waited for too.
};

}  // namespace holdfast::order
