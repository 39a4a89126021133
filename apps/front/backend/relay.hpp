// The rules of the TCP back end: when a terminal has a link to the server, what is said on a new
// one, which request is in doubt, and when the end of a link is the end of its terminal. It does
// no I/O. See journal/back-ends.md.
#pragma once

#include <deque>
#include <set>
#include <span>
#include <unordered_map>

#include "backend/dialler.hpp"
#include "backend/settings.hpp"

namespace holdfast::front {

class Relay {
 public:
  using Id = std::uint64_t;  // A terminal's.
  // Names one run of the server's process. Zero if that is not known, or is ending.
  using Life = std::uint64_t;

  // Why a request is kept for the operator.
  enum class Kept : std::uint8_t {
    no,
    doubtful,  // The server may have handled it, and no reply came.
    repeated,  // It was answered, but may have been handled more than once.
    unsent,    // Its terminal was being closed.
  };
  struct Outcome {
    std::string_view output;
    std::optional<std::string_view> state;  // For resume(), if it has changed.
    Kept kept = Kept::no;
    bool hangs_up = false;
  };

  class World : public Wires {
   public:
    virtual void write(Link link, std::string_view bytes) = 0;
    // Writes the terminal's request. If `reports_flush`, flushed() is to follow.
    virtual void send_request(Id id, Link link, bool reports_flush) = 0;
    // Commits the terminal's request or greeting.
    virtual void finish(Id id, const Outcome& outcome) = 0;
    // For what happens apart from those. `outcome` has only output, or a hang-up.
    virtual void push(Id id, const Outcome& outcome) = 0;
    // In place of close(), if the server may not have read all that was written.
    virtual void let_go(Link link) = 0;
    virtual Life server_life() = 0;

   protected:
    ~World() = default;
  };

  Relay(World& world, const BackendSettings& settings, std::uint64_t seed)
      : world_(world), settings_(settings), dialler_(world), pauses_(seed) {}

  [[nodiscard]] std::size_t room() const {
    return settings_.limits.in_flight - std::min(requests_, settings_.limits.in_flight);
  }
  [[nodiscard]] std::size_t in_flight() const { return in_flight_; }
  [[nodiscard]] bool is_server_absent() const { return dialler_.is_absent(); }
  [[nodiscard]] bool has_many_dials() const {
    return !dialler_.is_absent() && to_dial_now_.size() >= Dialler::kMostAtOnce;
  }
  [[nodiscard]] Id owner_of(Link link) const { return owners_.at(link); }
  [[nodiscard]] bool knows(Id id) const { return terminals_.contains(id); }
  [[nodiscard]] const Framing& framing_of(Link link) const {
    return *terminals_.at(owners_.at(link)).framing;
  }
  [[nodiscard]] Time due() const;

  // relay.cpp: the terminals' side. A framing must outlive its terminal.

  // A new terminal. finish() follows, at once or with the server's greeting.
  void open(Id id, const Framing& framing);
  // One that an earlier front had. It gets a link when those with requests have theirs.
  void resume(Id id, const Framing& framing, std::string_view state);
  // A terminal has one at a time, and the message's bytes last until finish(). It is `in_doubt` if
  // an earlier front may have sent it.
  void request(Id id, const Frame& message, bool in_doubt);
  // For the message that follows a terminal's open request. True if it has been written, since it
  // may answer a push, and the server may be waiting for that before it replies.
  bool pass_answer(Id id, const Frame& message);
  void leave(Id id);
  // The last call, at a stop. It lets go of each link whose last message has no reply.
  void let_go_of_unconfirmed();
  // While it is held, no request is sent.
  void hold(bool held) { is_held_ = held; }
  void heard(Link link, std::span<const Frame> messages, Time now);
  void flushed(Link link);

  // relay_links.cpp: the server's side.

  void connected(Link link, Time now);
  // The link is closed already.
  void ended(Link link, Time now);
  void advance(Time now);

 private:
  enum class Stage : std::uint8_t {
    unlinked,    // Its timer, if it runs, puts the next dial off.
    dialling,    // The Dialler has the time.
    signing_on,  // It waits for the greeting, or for the answer to a sign-on, until its timer.
    linked,      // Its timer is its request's time-out, or its pause before a repeat.
    cut_off,     // A server that seemed alive has ended its link. Its timer asks for a verdict.
    dismissed,   // The server has hung up on it, or no new link can be as its last one was.
  };
  struct Request {
    Frame message;  // Empty while a new terminal waits for its greeting.
    bool wants_reply = false;
    bool binds = false;
    bool is_sign_on = false;  // Or it binds. A new link can have either again.
    bool is_sent = false;     // On the present link.
    unsigned doubts = 0;      // How often a server may have had it.
  };
  struct Terminal {
    Id id = 0;
    const Framing* framing = nullptr;
    Standing standing;
    std::optional<Request> request;
    Stage stage = Stage::unlinked;
    Time timer = kNever;
    unsigned short_links = 0;  // In a row, that ended young and had answered no request.

    Link link = 0;
    Life life = 0;  // Of the server that its link leads to.
    Time dialled_at;
    std::size_t greetings_left = 0;
    std::string greeting;         // So far, if it is for the terminal.
    std::size_t replayed = 0;     // Bytes of sign_ons.
    unsigned pushes = 0;          // Less the messages without a reply that have followed them.
    bool is_unconfirmed = false;  // Such a message was the last on its link.
    bool is_refused = false;      // One of those has been.
    bool owes_reply = false;      // To a request that has timed out.
  };

  Terminal& add(Id id, const Framing& framing);
  void set_timer(Terminal& terminal, Time time);
  void set_stage(Terminal& terminal, Stage stage);
  void finish(Terminal& terminal, Outcome outcome);
  void settle(Terminal& terminal, std::string_view output, std::string_view reply);
  void doubt(Terminal& terminal);
  void sign_on_next(Terminal& terminal, Time now);
  void hear_while_signing_on(Terminal& terminal, const Frame& message, Time now);
  void send(Terminal& terminal, Time now);

  Life life(Time now);
  Terminal* find(Id id);
  [[nodiscard]] Time next_idle_dial() const;
  Terminal* next_to_dial(Time now);
  void dial(Terminal& terminal, Time now);
  void unlink(Terminal& terminal, Stage stage);
  void redial(Terminal& terminal);
  void want_link(const Terminal& terminal);
  void on_timer(Terminal& terminal);
  void dismiss(Terminal& terminal);
  void review_cut_offs(Time now);
  void pass_verdicts(Time now);

  World& world_;
  const BackendSettings& settings_;
  Dialler dialler_;
  Pauses pauses_;
  bool is_held_ = false;
  std::size_t requests_ = 0;
  std::size_t in_flight_ = 0;
  std::size_t signing_on_ = 0;
  std::unordered_map<Id, Terminal> terminals_;
  std::unordered_map<Link, Id> owners_;
  std::set<std::pair<Time, Id>> timers_;

  // These three may name terminals that have since been served, or have left.
  std::deque<Id> to_send_;
  std::deque<Id> to_dial_now_;
  std::deque<Id> to_dial_later_;
  Time dial_later_at_;

  Life life_ = 0;
  Time life_seen_at_ = kNever;
  std::set<Id> cut_off_;
  Time review_at_;
  std::vector<Id> to_probe_;  // Their wait is over.
  std::vector<Id> probed_;    // Their wait was over when probe_ was dialled.
  Link probe_ = 0;
};

}  // namespace holdfast::front
