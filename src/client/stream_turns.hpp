#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "order/turnstile.hpp"

namespace holdfast::client {

class Shim;

// One owner's Streams whose first input waits for its turn. There is no loop of ours to look after
// them, so whichever is pumped or confirmed does that for all. Safe from any thread.
class StreamTurns final : order::Turnstile::Host {
 public:
  struct Answer {
    // Nothing once the session may be read. Otherwise ask again at that time, or at an earlier
    // event of the socket.
    std::optional<order::Time> ask_again_at;
    bool is_in_doubt = false;  // Earlier input may be left, for which nobody can wait.
  };

  explicit StreamTurns(Shim& shim) : shim_(shim) {}

  // A session that has gone ahead of its turn gives no socket, and asks when it likes.
  Answer ask(const WaitingInput::Name& session, int socket);
  void forget(const WaitingInput::Name& session);
  // Input that others may wait for has been handled.
  void note_progress();

 private:
  struct Asker {
    int socket = -1;
    bool has_turn = false;
    bool is_in_doubt = false;
  };

  order::Time now() override { return order::Time::clock::now(); }
  std::optional<WaitingInput::Status> look(const WaitingInput::Name& session) override;
  std::vector<std::optional<WaitingInput::Status>> look_at_all(
      std::span<const WaitingInput::Name> all) override;
  std::optional<std::vector<WaitingInput::Status>> survey(const Address& peer) override;
  std::span<const Address> balancers() override;
  void grant(std::uint64_t id) override;
  void grant_in_doubt(std::uint64_t id) override;

  Shim& shim_;
  std::atomic<bool> has_askers_ = false;
  std::mutex mutex_;
  order::Turnstile turnstile_;
  std::unordered_map<std::uint64_t, Asker> askers_;
  order::Time last_appointment_;
};

}  // namespace holdfast::client
