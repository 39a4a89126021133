#pragma once

#include "run/strike.hpp"

namespace drill {

// Carries out one fault that interrupts a host's gateway. Each call returns once the gateway has
// its sessions again, or it is clear that it will not.
class Outage {
 public:
  // Waits for the gateway's turn, unless it is handed over.
  explicit Outage(const Blow& blow);
  Outage(const Blow& blow, std::unique_lock<std::mutex> turn);

  void kill();
  void reboot();
  void kill_worker();
  void freeze();
  void crash_loop();
  void upgrade();
  void take_over();
  void drop_state();

 private:
  void begin();
  void note_return(Nanos time);
  void let_new_connections_settle() const;
  void cut_power() const;
  void fork_store() const;
  // Starts a standby, and ends the gateway with this signal.
  void hand_over(int signal);
  void come_back();
  void restart(const std::vector<std::string>& args = {});
  void await_sessions();
  [[nodiscard]] bool has_all_sessions() const;

  Rig& rig_;
  Host& host_;
  Strike& strike_;
  Gateway& gateway_;
  Incident& incident_;
  const Fault& fault_;
  std::unique_lock<std::mutex> turn_;
  Mark* mark_ = nullptr;
  Nanos back_ = 0;
  std::unique_ptr<ProcessGroup> predecessor_;
};

}  // namespace drill
