// The real protocol code, with the table, the chunks and the openings that the eBPF filter keeps
// around it. This is the only part of the simulation that runs any of it, or sees a Session.
#pragma once

#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "packet.hpp"
#include "protocol/calls.hpp"
#include "protocol/meter.hpp"
#include "store.hpp"

namespace holdfast::protocol {
struct ChunkRange;
struct CopyJob;
struct Segment;
struct World;
}  // namespace holdfast::protocol

namespace holdfast::simulation {

using protocol::Op;
using protocol::Reason;
using protocol::Status;

// What the filter is attached to.
class Hooks {
 public:
  virtual void to_peer(const Packet& packet) = 0;
  virtual void to_kernel(const Packet& packet) = 0;
  virtual void ring() = 0;
  virtual void notify_daemon(Time delay) = 0;  // It is to tick the session then.
  virtual void enqueue(Op op) = 0;             // It is to make that call when the turn comes.
  [[nodiscard]] virtual protocol::Credit credit() const = 0;
  // The number that the flow's socket expects next, if there is a socket.
  [[nodiscard]] virtual std::optional<std::uint32_t> socket_expects() const = 0;

 protected:
  ~Hooks() = default;
};

struct Request {
  protocol::Call call{};
  protocol::Detail detail{};
  protocol::Errand errand{};
  int author = 0;  // Of an early reply.
  std::vector<Run> fetched;
};

// A call that names the ticket's session, and has that position.
Request request_for(const Ticket& ticket, const Position& position, int flags, Time now);

// What the daemon reads from the table.
struct Entry {
  protocol::Facts facts{};
  Reason ended = Reason::none;
  bool is_on_offer = false;  // It is held, and may be given to an owner as new.
  bool is_due = false;       // A tick would change its phase.
  bool has_timer = false;
};

class Filter {
 public:
  static constexpr std::uint64_t kDaemon = 1;

  Filter(Scheduler& scheduler, Hooks& hooks, const Scenario& scenario);
  Filter(const Filter&) = delete;
  Filter& operator=(const Filter&) = delete;
  ~Filter();

  void ingress(const Packet& packet);
  // False if the socket is told that the packet could not be sent.
  bool egress(const Packet& packet, std::uint64_t cookie);
  Status call(std::uint64_t caller, Op op, Request& request);
  // The same for a caller that has already been found in the list of owners.
  Status serve_call(std::uint64_t caller, Op op, Request& request);
  void knock();

  // For early replies. The first returns whether the bell has rung since it was last called.
  bool take_bell() { return std::exchange(has_rung_, false); }
  // The input that had come when the host's rules last let witnesses through, or -1.
  [[nodiscard]] Bytes vouched_input() const { return vouched_input_; }
  [[nodiscard]] Time witness_stopped_at() const { return witness_stopped_at_; }

  // The commit page. withdraw() returns whether a segment has taken the commit.
  void offer(std::uint64_t owner, std::uint64_t cookie, Bytes input);
  bool withdraw();

  // The daemon's powers.
  void set_owner(std::uint64_t owner);
  void lose_table(bool keeps_copy);
  void deposit_lost_copy();
  void end_refill();
  void repeat_syn_ack();
  [[nodiscard]] std::optional<Entry> entry() const;
  [[nodiscard]] bool is_refilled() const;
  [[nodiscard]] std::uint64_t table_id() const;
  [[nodiscard]] std::size_t chunks_in_use() const;

 private:
  struct Table;
  struct Page {
    std::uint64_t owner = 0;
    std::uint64_t cookie = 0;
    Bytes input = 0;
    bool taken = false;
  };

  [[nodiscard]] protocol::World world(std::uint64_t cookie) const;
  bool open_from_peer(protocol::Segment& segment);
  bool open_from_socket(protocol::Segment& segment);
  void take_commit(const protocol::Segment& segment, std::uint64_t cookie);
  void copy_then_deliver(const protocol::CopyJob& job, const Packet& packet, bool delivers,
                         bool rings);
  std::uint32_t write_chunks(const protocol::CopyJob& job, const Run& data);
  void end_copy(std::uint32_t written);
  Status serve_early_call(std::uint64_t caller, Op op, Request& request);
  void ring();
  bool passes_rules(const protocol::Segment& witness);
  void fetch(Request& request, Bytes end) const;
  void free_chunks(const protocol::ChunkRange& range);
  void conclude(const char* event, int result);

  Scheduler& scheduler_;
  Hooks& hooks_;
  const Scenario& scenario_;
  Page page_;
  std::uint64_t last_id_ = 0;
  std::uint32_t last_witness_ = 0;
  std::set<std::uint32_t> noted_witnesses_;
  Bytes vouched_input_ = -1;
  Time witness_stopped_at_ = 0;
  bool has_rung_ = false;
  std::unique_ptr<Table> table_;
  std::unique_ptr<Table> lost_;  // Only its copy may be read.
};

}  // namespace holdfast::simulation
