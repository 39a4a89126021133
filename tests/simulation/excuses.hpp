// Every way in which a session may end other than by finishing. An excuse comes from a fault of the
// schedule or from the peer's own rules, never from the state of the protocol, and it runs out.
#pragma once

#include <array>
#include <string_view>

#include "scenario.hpp"
#include "tcp.hpp"

namespace holdfast::simulation {

enum class Ending : std::uint8_t {
  finished,
  never_connected,
  peer_aborted,
  // The host resets the session.
  application_aborted,
  rebooted,
  store_replaced,
  record_lost,
  table_lost_without_version,
  hold_expired,
  late_fin,
  // The peer gives up.
  packets_lost,
  nobody_running,
  fin_limit,
  // These are no excuses. Each is an open bug, and fails the run unless that expects it.
  silent_peer_hangs,
  strict_peer_gives_up,
  unaccepted_peer_gives_up,
};

struct Budget {
  std::string_view name;
  int per_million;  // Of the drawn schedules. Without it, a filter that resets everything would
                    // pass.
  std::string_view open_bug = {};
};

constexpr auto kBudgets = std::to_array<Budget>({
    {"finished", 1'000'000},
    {"never_connected", 12'000},
    {"peer_aborted", 17'000},
    {"application_aborted", 13'000},
    {"rebooted", 15'000},
    {"store_replaced", 57'000},
    {"record_lost", 15'000},
    {"table_lost_without_version", 74'000},
    {"hold_expired", 4200},
    {"late_fin", 60},
    {"packets_lost", 2900},
    {"nobody_running", 1000},
    {"fin_limit", 250},
    {"silent_peer_hangs", 750, "K44"},
    {"strict_peer_gives_up", 20, "K45"},
    {"unaccepted_peer_gives_up", 2, "K41"},
});

class Excuses {
 public:
  Excuses(const Scheduler& scheduler, const Scenario& scenario, const Tcp& peer)
      : scheduler_(scheduler), scenario_(scenario), peer_(peer) {}

  // What the schedule does.
  void fault_lasts(Time duration);
  void application_away(Time duration);
  void nobody_runs_until(Time time) { nobody_until_ = std::max(nobody_until_, time); }
  void packet_lost();  // Or it will come so late that it might as well be.
  // A first RST may come until `grace` after the faults have passed.
  void allow_reset(Ending ending, Time grace);
  // The session has come through its faults, so they excuse no reset from now on.
  void survived() {
    resets_.clear();
    early_reset_.reset();
  }
  void is_served();

  // Call it after every step.
  void watch_peer(Bytes output_sent);
  // These throw a Violation if nothing excuses what has happened.
  void on_wire(const Packet& packet);
  [[nodiscard]] Ending judge_peer_failure() const;

  [[nodiscard]] bool allows_any_reset() const { return reset_ || excuse_for_reset(); }

 private:
  struct Reset {
    Ending ending;
    Time grace;
    Time until;
  };

  // The peer's present run of tries of one kind.
  struct Tries {
    int count = 0;
    std::optional<Ending> hindrance;  // Since the last one.
    std::optional<Ending> any_hindrance;
    int fair = 0;  // Those that got through, the first transmission included.
  };

  [[nodiscard]] std::optional<Ending> excuse_for_reset() const;
  [[nodiscard]] std::optional<Ending> hindrance() const;
  void note_tries(Tries& tries, int count);

  const Scheduler& scheduler_;
  const Scenario& scenario_;
  const Tcp& peer_;

  Bytes output_sent_ = 0;
  Time faults_end_at_ = 0;
  Time lost_at_ = 0;
  Time nobody_until_ = 0;
  Time served_at_ = Scheduler::kStart;
  Time away_until_ = 0;
  Time away_for_ = 0;  // Since it was served.

  std::vector<Reset> resets_;
  std::optional<Ending> reset_;  // What excused the first RST.
  // The same, if that left on time but before a delayed segment had ended the peer's handshake.
  std::optional<Ending> early_reset_;

  Tries strikes_;     // Retransmissions into an open window.
  Tries unanswered_;  // Those behind a shut one, probes and keep-alives.
  std::optional<Ending> giving_up_;
  bool lacks_one_answer_ = false;  // With one more of its tries hindered, it could give up.
};

}  // namespace holdfast::simulation
