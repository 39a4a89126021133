#pragma once

#include <cstdint>
#include <memory>
#include <unordered_set>
#include <vector>

#include "server/companion.hpp"
#include "server/context.hpp"
#include "server/steps/step_queue.hpp"

namespace holdfast::server {

// Steps as the event loop sees them: a handler that turns events into steps, and applies commits.
//
// A message is consumed when its step is made. If the step has not been committed when the next
// batch starts, that batch has the message as a row, which the commit will remove.
class StepHandler final : public Companion {
 public:
  explicit StepHandler(StepQueue& queue) : queue_(queue) {}
  [[nodiscard]] Handler handler();

  // step_handler.cpp: from events to steps.
  void attach(Context& context) override;
  void detach() noexcept override;
  [[nodiscard]] std::uint64_t lost_races() const override { return queue_.lost_races_; }
  std::unique_lock<std::mutex> lock_table() override { return Lock(queue_.mutex_); }
  void on_peer_closed(const Link& link) override;
  void on_due(const StoredRow& row) override;

  // step_handler_commits.cpp: from commits to the store.
  [[nodiscard]] Clock::time_point due() const override { return due_; }
  void step() override;
  void before_batch(bool last) override;

 private:
  using Lock = StepQueue::Lock;
  // The loop turns at least this often, so that it and a successor know when an outage began.
  static constexpr std::chrono::milliseconds kHeartbeat{250};

  // The application's on_log may call Steps, so lines wait until the lock is free.
  template <typename... Args>
  void log(fmt::format_string<Args...> format, Args&&... args) {
    lines_.push_back(fmt::format(format, std::forward<Args>(args)...));
  }
  void flush_log() {
    for (const std::string& line : std::exchange(lines_, {})) context_->log("{}", line);
  }

  // step_handler.cpp
  StepPeer& peer_of(Connection& connection);
  void describe(StepPeer& peer);
  void break_off(StepPeer& peer, Errc reason, std::string_view why);
  void keep_orphans();
  void restore_steps(StepPeer& peer);
  void on_start();
  void on_message(StepPeer& peer, const Frame& frame);
  void on_close(StepPeer& peer);
  Step::Impl& make_step(Step::Kind kind, StepPeer* peer, std::uint64_t sequence = 0);
  Step::Impl& make_message(StepPeer& peer, std::uint64_t sequence, const Frame& frame,
                           Clock::time_point arrived);
  void make_closed_steps();
  void save_message(Step::Impl& step);
  static void tell_link(const StepPeer& peer);
  void review_pause(StepPeer& peer) const;

  // step_handler_commits.cpp
  void stop_serving(bool failed);
  void exchange(bool batch_follows);
  void publish();
  static void set_aside(Step::Impl& step);
  void give_up_on(Step::Impl& step);
  void await_commits(Lock& lock);
  void apply(Step::Impl& step);
  void apply_actions(const Step::Impl& step);
  void apply_to_peer(const Step::Impl& step, StepPeer& peer);

  StepQueue& queue_;
  Context* context_ = nullptr;
  StepList made_;  // Since the queue was last locked.
  StepList spare_;
  std::vector<std::string> lines_;
  std::vector<Step::Impl*> unsaved_;
  std::vector<std::uint64_t> closing_;
  std::unordered_set<StepPeer*> with_rows_;  // Whose notes need rows.
  // The notes of steps whose commits are in the next batch, and in the one that is being synced.
  std::vector<DeliveryNote*> applied_;
  std::vector<DeliveryNote*> syncing_;
  std::uint64_t reserved_numbers_ = 1;
  std::uint64_t pending_bytes_ = 0;
  std::uint64_t most_pending_bytes_ = 0;
  Clock::time_point woke_at_;  // When a thread was last woken, or none had to be.
  Clock::time_point due_ = kAtOnce;
  Clock::time_point forget_notes_at_ = kNever;
};

}  // namespace holdfast::server
