// One schedule: a peer, a path, a host and an application, run until both ends are done.
#pragma once

#include "application.hpp"
#include "excuses.hpp"
#include "router.hpp"

namespace holdfast::simulation {

struct Outcome {
  Ending ending = Ending::finished;
  int faults = 0;
  int tables_lost = 0;
  std::int64_t steps = 0;
};

class Simulation {
 public:
  Simulation(Scenario scenario, std::uint64_t seed, bool tracing);

  // Throws a Violation.
  Outcome run();
  [[nodiscard]] std::int64_t steps() const { return outcome_.steps; }

 private:
  // simulation.cpp
  void step();
  void run_until(const std::function<bool()>& done, const char* what);
  void carry_to_start();
  void flush_peer();
  void transmit_to_peer(const Packet& packet);
  void arrive_at_peer(const Packet& packet);
  void lose_packet();
  [[nodiscard]] bool is_lossy() const;
  void travel(const std::function<void()>& arrive);
  void trace(const Packet& packet, bool from_peer);
  void watch();
  bool is_over();
  Ending judge_end();

  // faults.cpp
  void plan_next_fault();
  void inject_due_faults();
  void inject(const Fault& fault);
  void crash(const Fault& fault);
  void lose_table(bool with_crash);
  void reboot(Time duration);
  void note_unknown_session();

  Scheduler scheduler_;
  Scenario scenario_;
  Checkers checkers_;
  ClockChecker clocks_;
  PaceChecker pace_;
  StormChecker storms_;
  Router router_{scenario_.path.nat_memory};
  Terminal terminal_;
  Host host_;
  Application application_;
  Excuses excuses_;

  Outcome outcome_;
  std::optional<Ending> peer_ending_;
  bool is_leaping_ = false;
  bool has_lost_others_ = false;  // Than the segments of early replies.
  bool was_store_replaced_ = false;
  bool waits_for_peers_timers_ = false;  // A lost table has left no other way to go on.
  int takings_ = 0;
  bool has_closed_ = false;  // Both streams are whole, and the host is done with them.
  std::size_t next_fault_ = 0;
  std::int64_t next_fault_step_ = 0;
  Time last_fault_at_ = Scheduler::kStart;
  Time blackout_until_ = 0;
  Time speaks_at_ = kForever;  // A peer of which the host knows nothing sends a keep-alive then.
};

}  // namespace holdfast::simulation
