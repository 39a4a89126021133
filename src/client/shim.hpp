// One owner's view of the filter and the daemon. Its Owner and its Sessions share it.
//
// The filter may miss a call, or lose its whole table. The cure for either is the same: send each
// session's state again, and give an entry back to each socket that turns out to have none. The
// same goes for their version records, if the daemon has had to make a new file.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_set>
#include <vector>

#include "client/bind_meter.hpp"
#include "client/daemon_link.hpp"
#include "client/listeners.hpp"
#include "client/marked_sockets.hpp"
#include "client/owed_input.hpp"
#include "client/session_state.hpp"
#include "client/spare_descriptor.hpp"
#include "client/stream_alarms.hpp"
#include "client/stream_turns.hpp"
#include "client/tender.hpp"
#include "client/transaction_order.hpp"
#include "control/call_socket.hpp"

namespace holdfast::client {

// What a call's status means to the application. No error for Status::ok.
std::error_code error_of(const protocol::Call& call);
// The filter did not look at the call, so it says nothing about the session.
bool was_missed(const protocol::Call& call);

// Safe from any thread.
class Shim : public std::enable_shared_from_this<Shim> {
 public:
  explicit Shim(const OwnerOptions& options);

  control::CallSocket& calls() { return calls_; }
  DaemonLink& link() { return link_; }
  MarkedSockets& marked_sockets() { return marked_sockets_; }
  Listeners& listeners() { return listeners_; }
  BindMeter& binds() { return binds_; }
  Tender& tender() { return tender_; }
  OwedInput& owed_input() { return owed_input_; }
  StreamAlarms& stream_alarms() { return stream_alarms_; }
  StreamTurns& stream_turns() { return stream_turns_; }
  SpareDescriptor& spare_descriptor() { return spare_descriptor_; }
  // Settled once every ticket in the store has been presented.
  Place& recovery() { return recovery_; }
  // Whether this owner has a socket for every session of its store that has not ended.
  [[nodiscard]] bool serves_whole_store();
  // As in WaitingInput.
  [[nodiscard]] std::span<const Address> balancers() const { return balancers_; }
  // OwnerOptions::without_versions.
  [[nodiscard]] bool without_versions() const { return without_versions_; }

  // Why this owner may not act on sessions, as far as it has heard.
  [[nodiscard]] std::error_code refusal() const;
  // Asks the table instead. Errc::no_record if that does not answer.
  [[nodiscard]] std::error_code check_fence();
  // As error_of(), but it knows that a fenced owner's calls are missed too.
  std::error_code explain(const protocol::Call& call);
  // Whether a call that waited would stall any session.
  [[nodiscard]] bool is_serving();
  // How long a call may wait for the daemon. It is short while that would stall sessions.
  [[nodiscard]] Clock::duration patience();

  // Tells the filter whom a balancer's session is for. One that it misses stays unnamed, and then
  // holds back the new connections of all the balancer's terminals while it has input.
  void name(SessionState& session, const protocol::Terminal& terminal);
  // For a table that may be new to them.
  void repeat_names(std::span<const SessionState* const> sessions);

  // Hears what the daemon has to say, and sends the sessions' states again if they are in doubt.
  void catch_up();

  // Asks for the sockets that let listen() and connect() do without the daemon.
  void order_spares();

  // The store's marks, or zero. Those that this owner has set are written to a new file too.
  [[nodiscard]] std::uint64_t mark(Mark kind);
  void set_mark(Mark kind, std::uint64_t value);
  // Whether that mark is still as this owner has set it.
  [[nodiscard]] bool has_own_mark(Mark kind);
  [[nodiscard]] bool swap_mark(Mark kind, std::uint64_t from, std::uint64_t to);

  bool is_held(protocol::Call call);
  // Whether Holdfast has been taken off the host, so that new connections are plain TCP.
  bool is_detached();

  // Counts the times that every listed session's state was sent.
  [[nodiscard]] std::uint64_t rounds() const { return rounds_; }
  // Lists a session until forget(). `rounds_before` is from before it was claimed or armed.
  void remember(SessionState& session, std::uint64_t rounds_before);
  void forget(SessionState& session);

  // Sends a listed session's state. A call that is missed counts as made, since it will be again.
  std::error_code update(SessionState& session);
  // The first half of update(), for many.
  void send_updates(std::span<protocol::Call> calls);
  // The rest of update(), for a call about that session that has already been made.
  std::error_code conclude(SessionState& session, protocol::Call call);
  // CommitPage::offer(), unless another thread has the page. Then `send` is not run.
  bool offer_commit(std::uint64_t cookie, std::uint64_t input, const std::function<void()>& send);
  // Sends a state that has kShutDown, and shuts the socket down once the filter has that state. The
  // filter would take an earlier FIN for a crash.
  std::error_code shut_down(SessionState& session);
  // Closes, aborts or lets go. A call that is missed is kept, and made when the filter answers
  // again.
  std::error_code end(protocol::Op op, SessionState& session, ResetCause cause = {});

 private:
  struct Ending {
    protocol::Op op;
    protocol::Call call;
    protocol::Call state;
    std::optional<control::DetailedCall> adoption;
  };

  void doubt();
  // A close must not overtake the last commit, or the input that it covers would draw a RST.
  bool may_close(SessionState& session);
  // REQUIRES: mutex_. These return false if the filter missed a call.
  bool send_states(std::span<SessionState* const> sessions, std::span<protocol::Call> results);
  bool adopt(std::span<SessionState* const> sessions, std::span<protocol::Call> results);
  bool send_all_states();
  void name_hang_ups();
  bool send_endings();
  bool retry(SessionState& session, protocol::Call& call);

  control::CallSocket calls_;
  DaemonLink link_;
  MarkedSockets marked_sockets_{link_};
  Listeners listeners_;
  BindMeter binds_;
  Tender tender_{calls_, link_};
  OwedInput owed_input_{calls_, [this] { doubt(); }};
  StreamAlarms stream_alarms_{link_};
  StreamTurns stream_turns_{*this};
  SpareDescriptor spare_descriptor_;
  const bool without_versions_;
  std::vector<Address> balancers_;
  Place recovery_{Sequence::make(), this};
  std::atomic<bool> in_doubt_ = false;
  std::atomic<std::uint64_t> rounds_ = 0;

  std::atomic<bool> page_in_use_ = false;  // Guards the next two. Nobody waits for it.
  std::shared_ptr<const ServiceInfo> page_holder_;
  std::uint64_t page_joined_ = 0;

  std::mutex mutex_;
  std::unordered_set<SessionState*> sessions_;
  std::vector<Ending> endings_;
  std::map<Mark, std::uint64_t> marks_;
  std::uint64_t joined_ = 1;  // As last seen. The daemon hangs up when it replaces the table.
};

}  // namespace holdfast::client
