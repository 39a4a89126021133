// Everything that the daemon keeps in the kernel: tables, attached programs and firewall rules.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "control/call_socket.hpp"
#include "daemon/datapath/breaches.hpp"
#include "daemon/datapath/exit_guard.hpp"
#include "daemon/datapath/firewall.hpp"
#include "daemon/datapath/hooks.hpp"
#include "daemon/datapath/records.hpp"
#include "daemon/datapath/setup.hpp"
#include "daemon/datapath/tcp_options.hpp"

namespace holdfast::daemon {

struct InterfaceState {
  std::string name;
  std::string problem;  // Why it is not covered. Empty if it is.
};

// Safe from any thread, but prepare() and commit() take one change at a time.
class Datapath {
 public:
  enum class State : u8 { keep, drop };

  // A change that is loaded and checked, but has touched nothing that is running.
  struct Change {
    std::shared_ptr<const Setup> setup;
    std::shared_ptr<Programs> programs;      // Null to keep the present ones.
    std::shared_ptr<const Tables> replaced;  // Null unless the setup's tables take others' place.
    bool starts_empty = false;
    bool refills = false;  // The tables have yet to be filled from the version records.
  };

  // Claims the network namespace. There is no setup until the first commit().
  // A change of a hook can take a tenth of a second, so `on_progress` is called after each.
  explicit Datapath(std::function<void()> on_progress = [] {});

  [[nodiscard]] Change prepare(const Config& config, State state);
  // If it throws, as when the sessions cannot be carried over, the old setup goes on.
  void commit(const Change& change);
  // Brings the hooks wholly in line with the last commit. That can be slow, and after a drop
  // nothing is answered until the owners have restored the table, so tell them first. If it throws,
  // verify_hooks() tries again.
  void finish();

  [[nodiscard]] std::shared_ptr<const Setup> setup() const;
  [[nodiscard]] std::vector<InterfaceState> interfaces() const;

  // Call the first when interfaces or addresses change, the second when nftables does, the third
  // often.
  void cover_interfaces();
  void repair_firewall();
  void verify_hooks();

  // Exempts the calls from conntrack, which is safe only if the firewall passes such packets.
  void untrack_calls(bool untracked);

  // Makes one of Holdfast's sockets refuse any input that has gone round the filter.
  void guard_input(int socket);

  // Takes everything out of the kernel, for good.
  void remove();

  // Makes calls as the daemon. Each entry gets its own status.
  // A reset ends the version record first, unless the filter may spare the session.
  protocol::Status call(protocol::Op op, std::span<protocol::Call> calls);
  // The same on several threads, and without keeping call() waiting. For an operator's commands.
  void call_in_bulk(protocol::Op op, std::span<protocol::Call> calls);
  // Whichever of the two is quicker.
  void call_widely(protocol::Op op, std::span<protocol::Call> calls);
  ExitGuard& exit_guard() { return exit_guard_; }
  Records& records() { return records_; }
  TcpOptions& tcp_options() { return tcp_options_; }
  // Hold it from a look at the sessions until hf_prospects says what that found.
  std::unique_lock<std::mutex> lock_prospects() { return std::unique_lock(prospects_mutex_); }

 private:
  struct Survey {
    std::vector<Link> wanted;
    std::vector<Link> ignored;
    std::set<Subnet> addresses;
    std::set<u32> breached;  // Found without the filter, by a daemon that found no rules either.
    std::set<u32> open;      // Those where it found nothing to stop output, wanted or not.
  };

  protocol::Status call_on(control::CallSocket& socket, protocol::Op op,
                           std::span<protocol::Call> calls);
  [[nodiscard]] bool hooks_intact();
  void hand_over(const Change& change, const Survey& found);
  void refill(const Tables* lost);
  void restore_old_setup();
  void reconcile();
  Survey survey(const Config& config, bool first);
  void settle_breaches(const Survey& found);
  void let_calls_through(const Survey& found);
  // Whether to take the programs of replaced tables off the hooks, which no session waits for.
  enum class Tidying : u8 { now, later };
  void cover(Survey& found, Tidying tidying);
  void attach(Survey& found, Tidying tidying);

  std::function<void()> on_progress_;
  Firewall firewall_;
  control::CallSocket calls_;
  std::array<control::CallSocket, 8> bulk_calls_;
  std::once_flag input_guard_loaded_;
  std::optional<Program> input_guard_;
  ExitGuard exit_guard_;
  TcpOptions tcp_options_;
  Records records_;
  std::mutex prospects_mutex_;

  mutable std::mutex setup_mutex_;  // Never held across a system call.
  std::shared_ptr<const Setup> setup_;
  std::vector<InterfaceState> published_;

  mutable std::mutex mutex_;
  std::shared_ptr<Programs> programs_;  // Null before the first commit() and after remove().
  bool unsettled_ = false;              // The last survey has not been followed by a whole cover().
  std::map<u32, Link> covered_;
  std::map<u32, InterfaceState> interfaces_;
  Millis verify_at_ = 0;
};

}  // namespace holdfast::daemon
