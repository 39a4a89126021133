// One owner's view of the filter and the daemon. Its Owner and its Sessions share it.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <unordered_set>
#include <vector>

#include "client/bind_meter.hpp"
#include "client/daemon_link.hpp"
#include "client/session_state.hpp"
#include "client/witness.hpp"
#include "control/call_socket.hpp"

namespace holdfast::client {

// What a call's status means to the application. No error for Status::ok.
std::error_code error_of(const protocol::Call& call);

// Safe from any thread. Only link() has anything that waits for the daemon.
class Shim {
 public:
  explicit Shim(const OwnerOptions& options);

  control::CallSocket& calls() { return calls_; }
  DaemonLink& link() { return link_; }
  BindMeter& binds() { return binds_; }
  Witness& witness() { return witness_; }

  // Why this owner may not act on sessions, as far as it has heard.
  [[nodiscard]] std::error_code refusal() const;

  // Hears what the daemon has to say, and restores the sessions if the table was lost.
  void catch_up();

  bool is_held(protocol::Call call);
  // Whether Holdfast has been taken off the host, so that new connections are plain TCP.
  bool is_detached();

  // Lists a session for restoring, until forget(). `terms` are from before it was claimed or armed.
  void remember(SessionState& session, const Terms& terms);
  void forget(SessionState& session);

  // Makes a call that records something about a listed session. While the table is lost it counts
  // as made, because the entry will be restored from the SessionState.
  std::error_code tell(protocol::Op op, protocol::Call call);
  // The rest of tell(), for a call that has already been made.
  std::error_code conclude(protocol::Op op, protocol::Call call);
  // Closes or aborts. While the table is lost, that is kept for when the entry has been restored.
  std::error_code end(protocol::Op op, const SessionState& session);

 private:
  struct Ending {
    protocol::Op op;
    control::DetailedCall adoption;
  };

  bool repeat(protocol::Op op, protocol::Call& call);
  // REQUIRES: mutex_.
  void restore();
  bool adopt_sessions(std::uint64_t table_id);
  bool repeat_calls();
  bool finish_endings();

  control::CallSocket calls_;
  DaemonLink link_;
  BindMeter binds_;
  Witness witness_;

  std::mutex mutex_;
  std::unordered_set<SessionState*> sessions_;
  std::vector<Ending> endings_;
  // The number of the terms under which every entry is in place.
  std::optional<std::uint64_t> restored_ = 1;
  bool calls_missed_ = false;
};

}  // namespace holdfast::client
