// What no fault can excuse. The checkers see the wire, the readers and what the application did,
// and nothing of the protocol's state. Each throws a Violation.
#pragma once

#include <vector>

#include "store.hpp"
#include "tcp.hpp"

namespace holdfast::simulation {

// The peer is never acknowledged for what the application has not committed, and a session never
// goes on without input that was acknowledged.
class CommitChecker {
 public:
  void committed(Bytes offset) { committed_ = std::max(committed_, offset); }
  [[nodiscard]] Bytes acknowledged() const { return acknowledged_; }
  // For a segment that could reach the peer, and for one that does.
  void check(const Packet& packet, const Tcp& peer) const;
  void on_wire(const Packet& packet, const Tcp& peer);
  void on_resume(const Position& position, std::optional<Bytes> true_end) const;

 private:
  Bytes committed_ = 0;
  Bytes acknowledged_ = 0;
};

// One reader gets one gap-free, duplicate-free, in-order stream.
class StreamChecker {
 public:
  explicit StreamChecker(const char* reader) : reader_(reader) {}

  // Returns the reader's position after the run.
  [[nodiscard]] Bytes read(Bytes position, const Run& run) const;
  void read_end(Bytes position, std::optional<Bytes> true_end) const;

 private:
  const char* reader_;
};

// Each start of the application is a new author of one stream. It keeps the bytes that it loaded,
// and from there on writes bytes that differ from every other author's. Whatever is released must
// agree with all that was released before, whether or not that has arrived.
class Authors {
 public:
  explicit Authors(const char* stream) : stream_(stream) {}

  int add(int parent, Bytes loaded);
  void release(int author, Bytes end);

 private:
  struct Author {
    int parent = 0;
    Bytes first_own = 0;
  };

  [[nodiscard]] Bytes first_difference(int one, int other) const;

  const char* stream_;
  std::vector<Author> authors_{Author{}};
  int furthest_ = 0;
  Bytes released_ = 0;
};

// Where nothing is lost, waiting work moves soon after the last fault has passed, however far the
// peer's timers have backed off.
class PaceChecker {
 public:
  explicit PaceChecker(Time limit) : limit_(limit) {}

  void wait_until(Time time) { since_ = std::max(since_, time); }
  void watch(Time now, const Tcp& peer, const Position& stored);

 private:
  Time limit_;
  Time since_ = 0;
  Bytes progress_ = 0;
  bool had_work_ = false;
};

// While neither stream moves, the host sends few segments besides one for each that brings it data.
class StormChecker {
 public:
  void data_arrives() { paid_until_ -= kGap; }
  void on_wire(Time now, const Tcp& peer);

 private:
  static constexpr Time kGap = 50;

  Bytes progress_ = 0;
  Time paid_until_ = 0;
};

// The peer drops a segment whose TSval has fallen, and is misled by an echo from its future.
class ClockChecker {
 public:
  void on_wire(const Packet& packet, const Tcp& peer);
  void table_lost() { last_.reset(); }

 private:
  std::optional<std::uint32_t> last_;
};

// For a peer that resets the connection if its FIN is acknowledged from beyond its RCV.NXT. It does
// that to plain TCP too when output is lost, so only a SEQ past the stored output counts.
void check_ack_of_fin(const Packet& packet, const Tcp& peer, const Position& stored);

// An early reply has no congestion window and is never sent again, so it keeps within the peer's
// MSS and window, and within a first flight (RFC 3390).
void check_early_reply(const Packet& packet, const Tcp& peer, const Stack& stack);

// Those that the application reports to.
struct Checkers {
  CommitChecker commits;
  Authors output{"output"};
  Authors upstream{"stream to the upstream"};
};

}  // namespace holdfast::simulation
