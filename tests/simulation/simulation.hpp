// One schedule: a peer, a path, a host and an application, run from a seed until both ends are
// done.
#pragma once

#include "causes.hpp"

namespace holdfast::simulation {

struct Outcome {
  bool finished = false;  // Both streams arrived whole. Otherwise it was reset, with a cause.
  bool met_blind_spot = false;
  bool missed_reset = false;  // Its ticket was lost with the table, and the peer timed out first.
  int faults = 0;
  int splices = 0;
  int tables_lost = 0;
  std::int64_t steps = 0;
};

class Simulation {
 public:
  Simulation(std::uint64_t seed, bool tracing);

  // Throws a Violation.
  Outcome run();
  [[nodiscard]] std::int64_t steps() const { return outcome_.steps; }

 private:
  void step();
  void run_until(const std::function<bool()>& done, const char* what);
  void carry_to_start();
  void flush_peer();
  void transmit_to_peer(const Packet& packet);
  void lose_packet();
  void travel(const std::function<void()>& arrive);
  void trace(const Packet& packet, bool from_peer);
  void inject(const Fault& fault);
  void crash(const Fault& fault);
  void lose_table();
  void watch();
  void judge_end();
  [[nodiscard]] bool is_impatient() const;

  Scheduler scheduler_;
  Scenario scenario_;
  CommitChecker commits_;
  StallChecker stalls_;
  OffsetChecker offsets_;
  ClockChecker clocks_;
  PaceChecker pace_;
  Terminal terminal_;
  Host host_;
  Application application_;
  Causes causes_;

  Outcome outcome_;
  bool is_leaping_ = false;
  bool has_lost_packets_ = false;
  bool saw_peer_fail_ = false;
  std::size_t next_fault_ = 0;
  std::int64_t last_fault_step_ = 0;
  Time last_fault_at_ = Scheduler::kStart;
  Time blackout_until_ = 0;
};

}  // namespace holdfast::simulation
