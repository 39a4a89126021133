#pragma once

#include <map>
#include <string_view>

#include "host/exchange.hpp"
#include "host/listener.hpp"

namespace holdfast::host {

// Listens on the options' addresses, and queues the connections for the engine. It does not
// listen while the process has no room, so that the kernel and the daemon give new connections to
// other workers. Nor does it while the host is drained, or while it stands aside.
class Acceptor {
 public:
  explicit Acceptor(Exchange& exchange) : exchange_(exchange) {}

  // Throws if it cannot listen, unless the store has sessions, which are never given up for that.
  void start();
  // Takes the connections that are queued, and then closes the listeners.
  void stop();
  void close_listeners();

  // From the next step on, it leaves new connections to the other workers.
  void stand_aside(bool aside) { is_aside_ = aside; }
  [[nodiscard]] bool is_listening() const { return !listeners_.empty(); }

  [[nodiscard]] Time due() const { return accept_at_; }
  void step();
  // How many more sessions the process can take.
  [[nodiscard]] std::size_t room() const;

 private:
  enum class State : std::uint8_t { stopped, starting, listening, full, drained, aside };

  void accept();
  void review();
  [[nodiscard]] bool is_drained() const { return exchange_.owner.drain_rate() > 0; }
  void accept_on(const Address& address);
  int listen(const Address& address);
  void complain(std::string_view cause);

  Exchange& exchange_;
  State state_ = State::stopped;
  bool is_aside_ = false;
  std::map<Address, Listener> listeners_;
  ReadyFlag ready_;
  Time accept_at_ = kNever;
  Time next_complaint_ = kAtOnce;
};

}  // namespace holdfast::host
