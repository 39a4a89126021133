#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <unordered_map>

#include "control/call_socket.hpp"

namespace holdfast::client {

// An owner's word on input that is acknowledged and not yet handled (Op::owe). A new table presumes
// that every session has some, so this remembers the word and gives it again.
//
// Safe from any thread. Each call gives false if the filter was busy.
class OwedInput {
 public:
  explicit OwedInput(control::CallSocket& calls) : calls_(calls) {}

  bool declare(std::span<protocol::Call> debts);
  // For sessions that have just got their entries back.
  bool repeat_for(std::span<const control::DetailedCall> adoptions);
  // For the answers to sessions' updates. One that has ended while the owner still has its socket
  // may have unread input, and is owed until the owner says otherwise.
  bool keep_ended(std::span<const protocol::Call> updates);
  // For all that are owed. The daemon then forgives whatever else was presumed of this store.
  bool repeat_all();

 private:
  bool send(std::span<protocol::Call> debts);

  control::CallSocket& calls_;
  std::mutex mutex_;  // It is held while a word is sent, so that no repeat follows a newer one.
  std::unordered_map<std::uint64_t, protocol::Call> owed_;  // By session id.
  bool has_declared_ = false;
};

}  // namespace holdfast::client
