// Holds the gateway's sockets across its crash, as systemd's descriptor store does. There is one
// process for each store, so that sockets go back in parallel and fit the descriptor limit.

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <csignal>

#include "base/check.hpp"
#include "drill/mapping.hpp"
#include "keeper/sockets.hpp"

namespace rival::keeper {
namespace {

using holdfast::check;

struct Totals {
  std::atomic<std::int64_t> live;
  std::atomic<std::int64_t> held;
};

class Shelf {
 public:
  explicit Shelf(Totals& totals) : totals_(totals) {}

  // Returns when that gateway has gone. A standby waits its turn in the queue meanwhile.
  void serve(int gateway) {
    Parcel parcel(gateway);
    for (const auto& [id, socket] : sockets_) parcel.add(id, socket.get());
    parcel.flush();
    say(gateway, kYourTurn);
    bool resumed = false;
    for (control::Message message; hear(gateway, message);) {
      if (message.kind == kSockets) take_sockets(message, sockets_);
      if (message.kind == kResumed) resumed = true;
      if (message.kind == kForget) {
        for (const control::Ref& ref : refs_of(message)) sockets_.erase(ref.id);
      }
      report(resumed);
    }
    report(false);
  }

 private:
  void report(bool live) {
    const auto count = static_cast<std::int64_t>(sockets_.size() - sockets_.count(kListenerId));
    totals_.live += (live ? count : 0) - std::exchange(live_, live ? count : 0);
    totals_.held += (live ? 0 : count) - std::exchange(held_, live ? 0 : count);
  }

  Totals& totals_;
  Sockets sockets_;
  std::int64_t live_ = 0;
  std::int64_t held_ = 0;
};

// Returns the queue on which the new process takes gateways' connections.
UniqueFd start_shelf(Totals& totals, UniqueFd& unwanted) {
  std::array<int, 2> ends{};
  check(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), "make a queue");
  UniqueFd ours(ends[0]);
  const UniqueFd theirs(ends[1]);
  if (check(fork(), "start a keeper") != 0) return ours;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  unwanted.reset();
  Shelf shelf(totals);
  for (control::Message message; hear(theirs.get(), message);) {
    const UniqueFd gateway = std::move(message.descriptors.at(0));
    shelf.serve(gateway.get());
  }
  _exit(0);
}

void keep(const Setup& setup) {
  const auto totals = drill::map_shared<Totals>();
  std::unordered_map<std::uint64_t, UniqueFd> queues;
  for (control::Message first;;) {
    UniqueFd client(
        check(accept4(setup.listener.get(), nullptr, nullptr, SOCK_NONBLOCK), "accept"));
    if (!hear(client.get(), first)) continue;
    const auto hello = control::read_first<control::Hello>(first.body);
    if (first.kind != control::Kind::hello || !hello) {
      send_status(client.get(), totals->live, totals->held);
      continue;
    }
    UniqueFd& queue = queues[hello->store_id];
    if (!queue) queue = start_shelf(*totals, client);
    const int descriptor = client.get();
    say(queue.get(), kYourTurn, {}, std::span(&descriptor, 1));
  }
}

}  // namespace
}  // namespace rival::keeper

int main(int argc, char** argv) { return rival::run(argc, argv, rival::keeper::keep); }
