// The back ends' sockets, and the one epoll set on which their loop waits.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "backend/wires.hpp"
#include "holdfast/address.hpp"
#include "holdfast/gateway.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::front {

class Links {
 public:
  // Only wait() calls these, and they may call anything but wait().
  class Owner {
   public:
    // A dial has succeeded, or a listener has accepted this link.
    virtual void on_connected(Link link, Time now) = 0;
    // Returns how much it has consumed. The rest comes again with the next input.
    virtual std::size_t on_input(Link link, std::string_view input, Time now) = 0;
    // The kernel has taken all that was written, and write() asked to hear of that.
    virtual void on_flushed(Link /*link*/, Time /*now*/) {}
    // The link is closed. `is_orderly` after a FIN, which shows nothing about the peer's process.
    virtual void on_end(Link link, bool is_orderly, Time now) = 0;

   protected:
    ~Owner() = default;
  };

  Links(const Address& server, const Gateway& parts);

  // That descriptor's edges end a wait.
  void wake_on(int descriptor);
  // The same for the descriptor of the steps, and whether it has had one since the last call.
  void watch_steps(int descriptor);
  bool take_ring() { return std::exchange(has_rung_, false); }
  // Any number of fronts may listen at one address. Connections past `most` are closed at once.
  void listen(const Address& address, std::size_t most, Owner& owner);
  Link dial(Owner& owner);
  // Nothing leaves before flush().
  void write(Link link, std::string_view bytes, bool reports_flush = false);
  void close(Link link);
  // Sends a FIN, and closes at the peer's end or at that time. Input is dropped meanwhile, where a
  // closed socket would answer it with a RST and give up its output.
  void finish(Link link, Time by);
  // While it is not read, the peer's window closes.
  void set_reading(Link link, bool reads);

  // For when the owners have gone. Closes their links, and waits for those that are finishing.
  void see_off(Time by);

  void flush();
  // Reports what happens, and returns as soon as something has.
  void wait(Time until);

 private:
  struct Socket {
    UniqueFd descriptor;
    Owner* owner = nullptr;  // Null after finish().
    bool is_dialling = false;
    bool is_accepted = false;
    bool awaits_room = false;
    bool reports_flush = false;
    bool reads = true;
    std::string input;
    std::string output;
  };

  void watch(int operation, int descriptor, Link link, std::uint32_t events);
  void rewatch(Link link, const Socket& socket);
  bool connect(int socket);
  void accept(Time now);
  void handle(Link link, std::uint32_t events, Time now);
  void finish_dial(Link link, Socket& socket, Time now);
  void send(Link link, Socket& socket);
  void receive(Link link, Socket& socket, Time now);
  void end(Link link, bool is_orderly, Time now);

  const Address server_;
  const Gateway parts_;
  UniqueFd poller_;
  UniqueFd listener_;
  Owner* listener_owner_ = nullptr;
  std::size_t room_to_accept_ = 0;
  bool has_rung_ = false;
  Link last_link_;
  std::unordered_map<Link, Socket> sockets_;
  std::vector<Link> written_;
  std::vector<Link> flushed_;  // These two wait to be reported.
  std::vector<Link> failed_;
  std::deque<std::pair<Time, Link>> finishing_;
  std::vector<char> buffer_;
};

}  // namespace holdfast::front
