#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <unordered_map>
#include <vector>

#include "holdfast/waiting_input.hpp"
#include "host/clock.hpp"

namespace holdfast::host {

struct Exchange;

// Starts a socket's keep-alive probes early, so that the sessions of peers that have rebooted or
// vanished end. The kernel sends the probes and counts them, by the socket's own settings.
// journal/full-workers.md has the design.
class Prober {
 public:
  // The new socket's idle time starts at zero, although the peer may have been silent for long.
  void note_resumed(std::uint64_t session, Time now);
  // While a worker has no room, it probes its silent terminals in rounds.
  void set_full(bool full) { is_full_ = full; }

  [[nodiscard]] Time due() const;
  void step(Exchange& exchange);

 private:
  enum class Step : std::uint8_t { probe_if_overdue, probe, restore };
  struct Look {
    friend bool operator>(const Look& one, const Look& other) { return one.at > other.at; }

    Time at;
    std::uint64_t session = 0;
    Step step = Step::probe;
  };

  void take(const Look& look, Exchange& exchange);
  void probe_the_overdue(Exchange& exchange);
  void probe(std::uint64_t session, int socket, Time now);

  std::priority_queue<Look, std::vector<Look>, std::greater<>> looks_;
  std::unordered_map<std::uint64_t, int> lowered_;  // Each session's own TCP_KEEPIDLE.
  std::vector<WaitingInput::Name> resumed_;         // A step asks the filter about these at once.
  Time rest_until_ = kAtOnce;
  Time next_round_ = kAtOnce;
  bool is_full_ = false;
};

}  // namespace holdfast::host
