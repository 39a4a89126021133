// Many real pacers against a model of their filters, of wan.toml's terminals and of one link. Time
// is the model's own, in steps of 1 ms. It has no CPU and no kernel, and of TCP only timers and a
// congestion window. journal/drill-fleet.md compares it with real hosts.
#pragma once

#include <cstdint>

namespace holdfast::fleet {

struct Plan {
  std::uint64_t seed = 1;
  int hosts = 8;
  int struck = hosts;  // So many crash, from the first.
  int sessions_each = 3750;
  double outage_s = 20;
  double spread_s = 0;  // From the first return to the last.
  double after_s = 20;  // The run goes on for this long after that.
  double width = 1;     // Of the link, against wan.toml's for as many sessions.
  int round_trip_ms = 30;
  double queue_ms = 36;             // That the link can hold.
  double history_s = 6;             // For which the sessions have been open at the crash.
  double first_hosts_slowness = 1;  // A factor for the time that its gateway needs.
};

// In seconds, and defined as in the drill. Infinity stands for never.
struct Figures {
  double floor_s = 0;
  double resume_p999_s = 0;
  double second_reply_p99_s = 0;  // Of those that got one.
  double backlog_p99_s = 0;
  double longest_shut_s = 0;  // From a host's return until its last window is open.
  double dropped_each = 0;    // Packets that the queues dropped, for each waiting session.
  // The share of the waiting peers without timestamps whose next request a queue dropped.
  double backed_off_dropped = 0;
  double hosts_last_s = 0;
  double others_latency_p99_s = 0;  // At the hosts that were spared, for 2 s after the return.

  bool operator==(const Figures&) const = default;
};

Figures simulate(const Plan& plan);

}  // namespace holdfast::fleet
