#pragma once

#include <deque>
#include <string_view>
#include <vector>

#include "judge/incident.hpp"
#include "judge/wire_judge.hpp"

namespace drill {

// What one fault of the schedule allows.
struct Excuse {
  enum class For : std::uint8_t {
    lost_state,    // Promise 4: a reset.
    handshake,     // Promise 4 too: the reset of a TLS handshake that was not finished.
    lost_packets,  // Promise 3's exceptions: a time-out while nothing could reach the host,
    zero_window,   // or a user time-out although the host answered.
  };

  For kind = For::lost_state;
  std::string_view name;
  const Incident* incident = nullptr;
  Nanos over = 0;  // When the fault itself was.
  std::int64_t budget = 0;
  std::int64_t used = 0;
};

// Decides which losses the schedule accounts for. It knows the faults, the terminals' settings and
// the wire, and nothing that the code under test says of itself.
class Excuses {
 public:
  // `wire` is null where the drill has no router.
  Excuses(const Scenario& scenario, const std::deque<Incident>& incidents,
          const WireFindings* wire);

  // Charges the loss to the first excuse that covers it and has budget left. False if none does.
  bool charge(const Loss& loss);
  [[nodiscard]] const std::vector<Excuse>& all() const { return excuses_; }

 private:
  void add(Excuse::For kind, std::string_view name, const Incident& incident, Nanos over);
  [[nodiscard]] Nanos reset_deadline(const Excuse& excuse) const;
  [[nodiscard]] bool is_unchanged(const Incident& restore, const Loss& loss) const;
  [[nodiscard]] bool covers_reset(const Excuse& excuse, const Loss& loss) const;
  [[nodiscard]] bool covers_silence(const Excuse& excuse, const Loss& loss) const;
  [[nodiscard]] bool covers_stall(const Excuse& excuse, const Loss& loss) const;

  const Scenario& scenario_;
  const std::deque<Incident>& incidents_;
  const WireFindings* wire_;
  std::vector<Excuse> excuses_;
};

}  // namespace drill
