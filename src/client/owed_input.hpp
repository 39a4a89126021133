#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "control/call_socket.hpp"

namespace holdfast::client {

// An owner's word on input that is acknowledged and not yet handled (Op::owe). A new table presumes
// that every session has some, so this remembers the word and gives it again. A word that the
// filter does not take is kept until it does, whether it declares a debt or withdraws one.
//
// Safe from any thread.
class OwedInput {
 public:
  // `on_missed` is to have repeat_all() called soon.
  OwedInput(control::CallSocket& calls, std::function<void()> on_missed)
      : calls_(calls), on_missed_(std::move(on_missed)) {}

  void declare(std::span<protocol::Call> debts);
  // This process has let go of the session, so only a successor can pay what it owes.
  void leave_to_store(std::uint64_t id);
  // For sessions that have just got their entries back.
  void repeat_for(std::span<const control::DetailedCall> adoptions);
  // For the answers to sessions' updates. One that has ended while the owner still has its socket
  // may have unread input, and is owed until the owner says otherwise.
  void keep_ended(std::span<const protocol::Call> updates);
  // What is owed now, the owner has found in its store.
  void note_recovery();
  // For all that are owed. The daemon then forgives whatever else it has of this store. False if
  // the filter did not take that.
  bool repeat_all();
  // Whether the filter has every word so far. No input may be committed until it has.
  [[nodiscard]] bool is_told();

 private:
  // Both require mutex_.
  [[nodiscard]] protocol::Call end_of_list() const { return {.input = inherited_.empty() ? 0 : 1}; }
  bool send(std::span<const protocol::Call> debts);

  control::CallSocket& calls_;
  const std::function<void()> on_missed_;
  std::mutex mutex_;  // It is held while a word is sent, so that no repeat follows a newer one.
  std::unordered_map<std::uint64_t, protocol::Call> owed_;  // By session id.
  std::unordered_set<std::uint64_t> inherited_;             // Of those.
  std::vector<protocol::Call> untaken_;                     // Oldest first.
  std::atomic<bool> has_untaken_ = false;
  protocol::Millis recovered_at_ = 0;
  bool has_declared_ = false;
};

}  // namespace holdfast::client
