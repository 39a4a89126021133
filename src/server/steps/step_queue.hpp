#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <exception>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/random.hpp"
#include "client/fork_guard.hpp"
#include "server/mailbox.hpp"
#include "server/row_table.hpp"
#include "server/steps/connection_notes.hpp"
#include "server/steps/delivery_notes.hpp"
#include "server/steps/step.hpp"

namespace holdfast::server {

// A connection as the steps see it, until its closed step is committed.
struct StepPeer {
  enum class Phase : std::uint8_t {
    open,
    silent,  // It can no longer send.
    sealed,  // Its closed step has been made, so it is too late to list another message.
  };

  StepPeer(Link& link, const RowTable& table)
      : address(link.peer()),
        local(link.core().ticket().local()),
        certificate(link.client_certificate()),
        notes(link, table) {}

  const Address address;
  const Address local;
  const std::optional<ClientCertificate> certificate;
  int upstream = -1;
  const Framing* framing = nullptr;
  std::atomic<bool> closed = false;  // As Connection::peer_closed().

  // Under the queue's lock.
  Phase phase = Phase::open;
  bool known = false;       // Its opened step is committed, and its closed step is not.
  bool discards = false;    // The application has closed it.
  bool broken = false;      // As ConnectionNotes::kBroken.
  std::size_t senders = 0;  // Sends to it by other connections' steps that are still out.
  std::string state;
  std::uint64_t state_version = 0;
  StepList waiting;
  std::size_t admitted = 0;  // Steps that have left `waiting`, and are not finished.
  bool exclusive = false;    // The one that is admitted is no message, and has no company.

  // For the loop's thread alone.
  ConnectionNotes notes;
  std::map<std::uint64_t, Clock::time_point> arrivals;  // Of its pending messages, by sequence.
  std::size_t set_aside = 0;                            // How many of its pending steps are.
  std::size_t pending = 0;  // Steps that have been made and not applied.
  std::size_t pending_bytes = 0;
  bool paused = false;
  bool over = false;
};

// Where the event loop and the application's threads meet. A commit is checked and decided here,
// under one lock, and the loop applies the commits in the same order.
class StepQueue : public std::enable_shared_from_this<StepQueue> {
 public:
  StepQueue(ServerOptions options, StepOptions step_options)
      : options_(std::move(options)), step_options_(std::move(step_options)) {}

  // step_queue.cpp: for the application's threads.

  // Returns how many it has put in `steps`, or nothing after a stop. Throws a failure's exception.
  std::optional<std::size_t> next(Clock::time_point deadline, std::span<holdfast_step*> steps);
  Step::Impl& begin(std::uint64_t connection);
  void wake();
  void note_paused(std::uint64_t connection, bool paused);
  Outcome commit(Step::Impl& step);
  void roll_back(Step::Impl& step) noexcept;

  // step_queue_lookups.cpp: for the application's threads.

  [[nodiscard]] bool stopped() const;
  // Null if the connection cannot send. Otherwise its closed step waits for this one.
  [[nodiscard]] const Framing* prepare_to_send(Step::Impl& step, std::uint64_t connection);
  [[nodiscard]] std::uint64_t upstream(std::size_t index) const;
  [[nodiscard]] std::optional<Address> peer(std::uint64_t connection) const;
  [[nodiscard]] std::optional<Address> local(std::uint64_t connection) const;
  [[nodiscard]] std::optional<ClientCertificate> client_certificate(std::uint64_t connection) const;
  [[nodiscard]] std::size_t uncommitted(std::uint64_t connection) const;
  [[nodiscard]] std::vector<std::uint64_t> connections() const;
  [[nodiscard]] std::optional<std::string> read_row(std::string_view key) const;
  [[nodiscard]] std::vector<Row> list_rows(std::string_view prefix, const Effects& own) const;

  // For the server's thread: its run() has returned, or has thrown `failure`.
  void stop(std::exception_ptr failure);
  void note_listening();
  // Waits until there is something to serve, and throws the failure if there was one instead.
  void await_start();

  // In a forked child its lock may be held for good, and its notes are the parent's.
  [[nodiscard]] bool is_inherited() const { return fork_guard_.forked(); }

 private:
  friend class StepHandler;
  using Lock = std::unique_lock<std::mutex>;

  [[nodiscard]] bool serving() const { return table_ != nullptr; }
  void require_serving() const;
  [[nodiscard]] const StepPeer* find_peer(std::uint64_t connection) const;
  // A begun step is not among its connection's steps, and may outlast that connection.
  [[nodiscard]] StepPeer* own_peer(const Step::Impl& step);
  [[nodiscard]] std::optional<std::string_view> row_now(std::string_view key) const;
  [[nodiscard]] bool row_is_still_due(const Step::Impl& step) const;
  [[nodiscard]] bool conflicts(const Step::Impl& step) const;

  // A new step, or an old one's memory, at the end of `list`.
  static Step::Impl& make_step(StepList& list, StepList& spare, Step::Kind kind);
  void add(StepList& from, Step::Impl& step);
  void admit(StepPeer& peer);
  [[nodiscard]] std::size_t ready_count() const {
    return isolated_.size() + ready_.size() + ready_from_upstreams_.size() +
           (can_note() ? unnoted_.size() : 0);
  }
  [[nodiscard]] bool can_note() const { return notes_ && !notes_->full(); }
  [[nodiscard]] bool steps_are_quick() const;
  StepList& next_ready_list();
  Step::Impl* take_ready(Clock::time_point now);
  void give_out(Step::Impl& step, Clock::time_point now);
  void take_back(Step::Impl& step);
  void finish(StepList& from, Step::Impl& step);
  void unlock_and_notify(Lock& lock, bool wake_a_thread);

  // step_queue_suspects.cpp
  [[nodiscard]] static bool awaits_evidence(const Step::Impl& step);
  void offer(StepList& from, Step::Impl& step);
  void offer_now(StepList& from, Step::Impl& step);
  void end_suspicion(const DeliveryNote* note);
  [[nodiscard]] bool keeps_others_back(Clock::time_point now) const;
  void note_success(const Step::Impl& step);
  void retry_parked(Clock::time_point now);
  void note_left(DeliveryNote& note);
  void note_return();

  const ServerOptions options_;
  const StepOptions step_options_;

  const client::ForkGuard fork_guard_;
  mutable std::mutex mutex_;
  std::condition_variable has_steps_;
  std::condition_variable has_commits_;
  std::condition_variable has_started_;
  bool started_ = false;
  bool listening_ = false;
  bool stopped_ = false;
  std::exception_ptr failure_;

  // Set while the loop serves. It changes the table and the peers only under the lock.
  RowTable* table_ = nullptr;
  Mailbox* mailbox_ = nullptr;
  std::optional<DeliveryNotes> notes_;
  std::unordered_map<std::uint64_t, StepPeer> peers_;
  std::vector<std::uint64_t> upstreams_;
  std::map<std::uint64_t, bool> pauses_;  // By connection, since the loop last looked.
  std::uint64_t next_number_ = 1;
  // A step that was never durable leaves nothing to count on from, so each process starts at
  // random.
  std::uint64_t next_begun_ = (random_id() >> 2) + 1;

  // Each step is in one of these lists, or waits with its peer.
  StepList ready_;
  StepList ready_from_upstreams_;
  StepList unnoted_;  // Their turn came while there was no room for another note.
  StepList suspects_;
  StepList isolated_;  // The suspect whose turn it is, if no other step may be out with it.
  StepList parked_;    // Until a step of another connection succeeds.
  StepList delayed_;
  StepList out_;
  StepList finished_;
  const DeliveryNote* suspect_ = nullptr;  // Of the one that is out, until its commit is durable.
  Clock::time_point isolated_until_ = kAtOnce;
  // What each thread has rolled back since it last asked for a step.
  std::map<std::thread::id, DeliveryNote*> left_;
  // The changes to rows in finished_, which the table does not have yet.
  std::map<std::string_view, const RowChange*> changes_;

  unsigned upstream_turns_ = 0;  // Since another step was given out.
  std::size_t idle_threads_ = 0;
  bool thread_is_waking_ = false;
  std::size_t wakes_ = 0;
  Clock::duration usual_step_{};
  std::atomic<std::uint64_t> lost_races_ = 0;
  std::size_t awaited_ = 0;
  bool loop_awaits_ = false;
  bool loop_sleeps_ = false;  // It would not look at finished_ or delayed_ unless it is woken.
};

}  // namespace holdfast::server
