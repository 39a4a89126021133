#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "holdfast/owner.hpp"

namespace holdfast {

// What the filter knows of input that is yet to be handled, by any worker of the service. The
// server layer and Streams use it to tell the input's age, and to order the connections of one
// address. No call needs the daemon. One that gives nothing found the filter busy or its table
// lost, and is to be repeated.
class WaitingInput {
 public:
  using Time = std::chrono::steady_clock::time_point;

  struct Name {
    static Name of(const Ticket& ticket);

    std::uint64_t id = 0;
    Address local;
    Address peer;
    // If that is a balancer, a hash of the address in its PROXY header. Otherwise zero.
    std::uint32_t terminal_tag = 0;
  };

  // An owner's word on its own session. It outlasts that owner, the session and the table.
  struct Debt {
    // When the oldest input came that is committed, or about to be, and is not durably handled.
    Time since = Time::max();
    bool set_aside = false;  // Nothing is owed, and the rest will not be read for now.
    bool ended = false;      // The owner has seen the session's end. Say so after every reset.
    // The input waits for output that its peer has long left unread. Others go ahead, and are
    // marked.
    bool peer_is_deaf = false;

    friend bool operator==(const Debt&, const Debt&) = default;
  };

  struct Status {
    // As `arrived`: a lost table may have had input that has yet to come to light.
    static constexpr std::uint64_t kUnknown = UINT64_MAX;

    Name session;  // Its id is zero if the filter does not have the session.
    Time opened_at;
    std::uint64_t number = 0;   // Orders those of one address that opened at the same time.
    Time waits_since;           // There was uncommitted or owed input without a break from then on.
    Time uncommitted_since;     // Of the oldest uncommitted byte, or else of the last commit.
    std::uint64_t arrived = 0;  // Offsets in the input.
    std::uint64_t committed = 0;
    Debt debt;
    bool peer_closed = false;  // A FIN or a RST has come.
    // The service wants to know of a FIN from an outage, and only a commit can still draw one.
    bool may_hide_close = false;
    bool drops_abandoned = false;
    bool had_outage = false;  // It is held, or has been resumed.
    bool is_ours = false;     // This owner's store has claimed the session.
    Time all_handled_before;  // No input of the service from before then waits. Only from look().
    // So far into their milliseconds, it had opened and its input had not begun to wait.
    std::chrono::microseconds opened_by{999};
    std::chrono::microseconds waits_from{0};
    // Input that was kept in the peer's own buffer may have been written as early as this.
    Time backlog_since = Time::max();
    Time hidden_since = Time::max();   // The same, of what may still be there.
    Time unheard_since = Time::max();  // The same, of what is no longer waited for.
    // A store of the service may have input that no survey finds. Only from look().
    bool has_unlisted_debts = false;
    // Changes when the table is moved or lost. Only from look(), and zero before release 0.6.0.
    std::uint32_t table = 0;
    // In a backlog: the input below that offset had been sent by that time, if it came only later.
    std::uint64_t resent_end = 0;
    Time resent_since = Time::max();
    std::uint32_t terminal_tag = 0;  // As in Name. Zero until its owner has told the filter.
  };

  explicit WaitingInput(Owner& owner) : owner_(owner) {}

  [[nodiscard]] std::optional<Status> look(const Name& session) const;
  // The same for many, with one system call for each 64. It replaces the contents of `answers`.
  void look(std::span<const Name> sessions, std::vector<std::optional<Status>>& answers) const;
  // As look(), for a caller that waits for `hidden_since` to move. It may send the peer a probe.
  [[nodiscard]] std::optional<Status> ask(const Name& session) const;
  void ask(std::span<const Name> sessions, std::vector<std::optional<Status>>& answers) const;
  // The inbound sessions from that IP address which have uncommitted, owed or hidden input, each
  // as from ask(). Its time follows the number that have been active since the last survey.
  [[nodiscard]] std::optional<std::vector<Status>> survey(const Address& peer) const;
  // Those of OwnerOptions::balancers that are single addresses.
  [[nodiscard]] std::span<const Address> balancers() const;
  // What the filter cannot take now is kept, and goes ahead of this owner's next commit.
  void declare(std::span<const std::pair<Name, Debt>> debts) const;

  // A connection that opened then is being read, although earlier input of its address may wait.
  void note_overtaking(Time opened_at) const;
  // The latest such time of any worker since the host's boot, or Time::min().
  [[nodiscard]] Time overtaken_before() const;

  // A restart or a stall of this owner has kept its peers waiting until then.
  void note_hold_up(Time ended) const;
  // Input and deadlines from before this time may be out of order. It is the service's
  // `doubt_seconds` after the last hold-up by any of its owners or by the daemon, or Time::min().
  // A plain owner knows no such history, so it gets Time::max().
  [[nodiscard]] Time doubt_until() const;

 private:
  Owner& owner_;  // NOLINT(clang-diagnostic-unused-private-field): the keeper rival has no filter.
};

}  // namespace holdfast
