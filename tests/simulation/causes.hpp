// Every accepted cause for a reset or for a peer's giving up, other than a fault that names one.
// Each excuses only what it can have brought about, and only while it lasts.
#pragma once

#include "application.hpp"

namespace holdfast::simulation {

class Causes {
 public:
  Causes(const Scheduler& scheduler, const Scenario& scenario, const Tcp& peer, Host& host,
         const Application& application, StallChecker& stalls)
      : scheduler_(scheduler),
        scenario_(scenario),
        peer_(peer),
        host_(host),
        application_(application),
        stalls_(stalls) {}

  // Or it will come so late that it might as well be.
  void packet_lost();
  void reaches_host(const Packet& packet);
  // Call it after every step, and before any packet is judged.
  void note();

 private:
  // The peer's present run of tries of one kind.
  struct Tries {
    int count = 0;
    Time last_at = 0;
    bool hindered = false;      // Since the last one.
    bool was_hindered = false;  // At any of them.
    Time first_fair_at = kForever;
    bool was_owed_answer = false;
  };

  void note_outage();
  void note_proof();
  void note_tries(Tries& tries, int count);
  [[nodiscard]] bool cannot_answer() const;

  const Scheduler& scheduler_;
  const Scenario& scenario_;
  const Tcp& peer_;
  Host& host_;
  const Application& application_;
  StallChecker& stalls_;

  Time lost_at_ = 0;
  Time served_at_ = Scheduler::kStart;

  // Of the present provisional session.
  bool was_provisional_ = false;
  Time rebuilt_at_ = 0;
  bool was_shown_ = false;  // A retransmission came when it could count as proof.

  Tries strikes_;     // Retransmissions into an open window.
  Tries unanswered_;  // Those behind a shut one, probes and keep-alives.
};

}  // namespace holdfast::simulation
