// An owner's connection to the daemon, which it makes again whenever it is lost.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "client/terms.hpp"
#include "control/channel.hpp"
#include "holdfast/owner.hpp"

namespace holdfast::client {

enum class Standing : std::uint8_t { standby, active, fenced, released };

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
  std::vector<control::Ref> orphans;
};

// Safe from any thread. No lock is held while waiting, so a frozen daemon delays only those who
// call wait() or ask(), and them for a bounded time.
class DaemonLink {
 public:
  // Throws if the daemon is absent or refuses.
  DaemonLink(const OwnerOptions& options, int call_socket);

  [[nodiscard]] Standing standing() const { return standing_; }
  [[nodiscard]] std::shared_ptr<const Terms> terms() const;
  // The number of the terms, or zero while the connection is down.
  [[nodiscard]] std::uint64_t joined() const { return joined_; }

  // Readable when pump() or take_notices() has something to do.
  [[nodiscard]] int event_fd() const { return poller_.get(); }
  void wake_after(std::chrono::nanoseconds delay);

  // Reads what has arrived, and connects again if need be.
  void pump();
  // Pumps, and clears event_fd().
  Notices take_notices();

  std::shared_ptr<Reply> post(const Request& request, bool wakes = false);
  // Waits for `posted`, and repeats the request to the next daemon if this one goes. Never null,
  // and always done: with Errc::no_daemon if it took too long.
  std::shared_ptr<Reply> wait(std::shared_ptr<Reply> posted, const Request& request);
  // Posts and waits. Throws the reply's error.
  void ask(const Request& request, const char* doing);

  // What a new daemon has to be told again.
  void declare_listener() { listening_ = true; }
  void declare_recovered();

  void take_over();
  void release();

 private:
  using Clock = std::chrono::steady_clock;

  // REQUIRES: mutex_.
  void dial();
  void hang_up();
  void pump_locked();
  void handle(control::Message& message);
  void handle_welcome(control::Message& message);
  void repeat_declarations();
  void become(Standing standing);
  void finish(Reply& reply);
  std::shared_ptr<Reply> post_locked(const Request& request, bool wakes);
  void wake_after_locked(std::chrono::nanoseconds delay);

  // Pumps until `done()`, and returns false if the deadline comes first.
  template <typename Predicate>
  bool pump_until(Clock::time_point deadline, Predicate done);

  const std::string path_;
  const int call_socket_;
  const bool observer_;  // To the daemon, it owns an empty store of its own.
  const UniqueFd poller_;
  const UniqueFd timer_;
  std::atomic<Standing> standing_ = Standing::standby;
  std::atomic<std::uint64_t> joined_ = 0;
  std::atomic<bool> listening_ = false;
  std::atomic<bool> overdue_ = false;  // A wait timed out, and the daemon has been silent since.

  mutable std::mutex mutex_;
  control::Hello hello_{};
  UniqueFd connection_;
  std::shared_ptr<const Terms> terms_;
  std::deque<std::shared_ptr<Reply>> awaited_;  // Replies come in the order of the requests.
  Notices notices_;
  Reply refusal_;  // Of the last hello.
  bool recovered_ = false;
  Clock::time_point next_dial_;
  Clock::time_point wake_at_ = Clock::time_point::max();
};

}  // namespace holdfast::client
