// An owner's connection to the daemon, which it makes again whenever it is lost.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "client/health_writer.hpp"
#include "client/service_info.hpp"
#include "control/channel.hpp"
#include "control/record_map.hpp"
#include "holdfast/owner.hpp"

namespace holdfast::client {

using Clock = std::chrono::steady_clock;

// It only moves forward.
enum class Role : std::uint8_t { standby, active, fenced, released };

// The outcome of a request. The other fields may be read once `done` is set.
struct Reply {
  std::atomic<bool> done = false;
  bool lost = false;  // It was not sent, or the connection broke. It may be sent again.
  std::error_code error;
  std::string text;
  bool wakes = false;      // Makes event_fd() readable when done.
  bool activates = false;  // If it succeeds, even after its caller has stopped waiting.
};

struct Request {
  control::Kind kind;
  std::uint32_t value = 0;
  control::Bytes body;
  std::span<const int> descriptors;
};

struct Notices {
  bool activated = false;
  bool fenced = false;
};

// Safe from any thread. No lock is held while waiting.
class DaemonLink {
 public:
  // How long an owner that serves no session waits for the daemon.
  static constexpr std::chrono::seconds kPatience{5};

  // Throws if the daemon is absent or refuses.
  DaemonLink(const OwnerOptions& options, int call_socket);

  [[nodiscard]] Role role() const { return role_; }
  [[nodiscard]] std::uint64_t store_id() const { return hello_.store_id; }
  [[nodiscard]] std::shared_ptr<const ServiceInfo> service() const;
  // Mapped at the file's present size.
  [[nodiscard]] std::shared_ptr<const control::RecordMap> records();
  [[nodiscard]] const std::shared_ptr<HealthWriter>& health() const { return health_; }
  // Counts the welcomes, from one. It is zero while the connection is down.
  [[nodiscard]] std::uint64_t joined() const { return joined_; }
  // Counts the messages from the daemon.
  [[nodiscard]] std::uint64_t messages() const { return messages_; }

  // Readable when pump() or take_notices() has something to do, or a call has come back unanswered.
  [[nodiscard]] int event_fd() const { return poller_.get(); }
  void wake_after(std::chrono::nanoseconds delay);

  // Reads what has arrived, and connects again if need be.
  void pump();
  // Pumps, and clears event_fd().
  Notices take_notices();
  // The held sessions that the daemon has offered since the last call.
  std::vector<control::Ref> take_offers();
  // The daemon's latest list of this owner's sessions that have lost their sockets.
  std::vector<control::Ref> take_held();
  // How long the daemon has been away, or has said nothing while a request waits.
  [[nodiscard]] Clock::duration silence();

  std::shared_ptr<Reply> post(const Request& request, bool wakes = false);
  // Pumps until `done()`, which may use only this object's atomic readings. False if `patience`
  // runs out first. Later waits then end at once, until the daemon is heard from again.
  bool wait(Clock::duration patience, const std::function<bool()>& done);

  // A new daemon is told these again. The socket is -1 for an address that another program has.
  std::shared_ptr<Reply> declare_listener(int socket, const Address& address);
  void declare_recovered();
  // The daemon sends its offers of outbound sessions before it answers that.
  [[nodiscard]] std::shared_ptr<const Reply> recovered_reply() const;

  // The daemon keeps the store's sessions held while the application asks for that, and from the
  // first session that passes its judgement until declare_recovered().
  void keep_held(bool asked);
  void note_admitted_session();

  void take_over(control::Force force);
  void release();

 private:
  // REQUIRES: mutex_.
  void dial();
  void hang_up();
  [[nodiscard]] bool is_waiting() const { return joined_ == 0 || !awaited_.empty(); }
  void send_heartbeat_if_due();
  void pump_locked();
  void handle(control::Message& message);
  void handle_welcome(control::Message& message);
  std::error_code take_welcome(control::Message& message);
  std::shared_ptr<Reply> post_listener(std::span<const int> sockets);
  void tell_of_hold();
  void become(Role role);
  void finish(Reply& reply);
  std::shared_ptr<Reply> post_locked(const Request& request, bool wakes);
  void wake_after_locked(std::chrono::nanoseconds delay);

  bool pump_until(Clock::time_point deadline, const std::function<bool()>& done);

  const std::string path_;
  const int call_socket_;
  const bool observer_;  // To the daemon, it owns an empty store of its own.
  const UniqueFd poller_;
  const UniqueFd timer_;
  const std::shared_ptr<HealthWriter> health_ = std::make_shared<HealthWriter>();
  std::atomic<Role> role_ = Role::standby;
  std::atomic<std::uint64_t> joined_ = 0;
  std::atomic<std::uint64_t> messages_ = 0;
  std::atomic<bool> overdue_ = false;  // A wait timed out, and the daemon has been silent since.

  mutable std::mutex mutex_;
  control::Hello hello_{};
  UniqueFd connection_;
  std::uint64_t welcomes_ = 0;
  std::shared_ptr<const ServiceInfo> service_;
  std::shared_ptr<const control::RecordMap> records_;
  std::weak_ptr<const control::RecordMap> prepared_;  // By a standby, which has the time.
  std::deque<std::shared_ptr<Reply>> awaited_;        // Replies come in the order of the requests.
  Notices notices_;
  std::vector<control::Ref> offers_;
  std::vector<control::Ref> held_;
  Reply refusal_;                              // Of the last hello.
  std::vector<control::Ref> listeners_;        // The latest, which may have been closed since.
  std::map<std::uint64_t, int> listener_fds_;  // By cookie.
  std::shared_ptr<Reply> recovered_;           // Null until that is declared.
  bool asked_to_hold_ = false;
  bool is_admitted_ = false;
  std::optional<bool> told_to_hold_;  // What this connection has last said.
  Clock::time_point next_dial_;
  Clock::time_point next_heartbeat_;
  Clock::time_point waiting_since_;
  Clock::time_point wake_at_ = Clock::time_point::max();
};

}  // namespace holdfast::client
