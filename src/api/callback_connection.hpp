#pragma once

#include <string>

#include "api/write_set.hpp"
#include "engine/slot.hpp"
#include "holdfast/connection.hpp"

namespace holdfast::host {
class Shard;
}

namespace holdfast::api {

// The callback that is running.
struct Call {
  Server& server;
  host::Shard* shard = nullptr;
  const engine::Event* event = nullptr;  // Null between callbacks.
  WriteSet writes;
};

// A session as one callback sees it: as the engine has it, and with that callback's changes.
class CallbackConnection final : public Connection {
 public:
  explicit CallbackConnection(Call& call) : call_(call) {}

  void bind(const engine::Slot* slot);
  [[nodiscard]] bool is_for(const engine::Slot* slot) const { return slot == slot_; }
  [[nodiscard]] bool is_usable() const { return !aborted_ && slot_->is_usable(); }

  [[nodiscard]] std::uint64_t id() const override { return slot_->id(); }
  [[nodiscard]] Address peer() const override { return slot_->peer(); }
  [[nodiscard]] std::optional<ClientCertificate> client_certificate() const override;
  [[nodiscard]] bool outbound() const override { return slot_->is_upstream(); }
  [[nodiscard]] Server& server() const override { return call_.server; }

  [[nodiscard]] std::string_view input() const override { return slot_->input(); }
  void pause_input(bool paused) override { call_.writes.pause_input(id(), paused); }
  [[nodiscard]] std::chrono::milliseconds input_age() const override;
  [[nodiscard]] bool peer_closed() const override { return slot_->line().peer_closed(); }
  [[nodiscard]] bool may_repeat() const override { return slot_->may_repeat(); }
  [[nodiscard]] bool may_overtake() const override { return is_own() && call_.event->may_overtake; }
  [[nodiscard]] bool overtaken() const override { return is_own() && call_.event->overtaken; }

  void send(std::string_view bytes) override;
  [[nodiscard]] bool can_send() const override { return !silenced_ && slot_->can_send(); }
  [[nodiscard]] std::string_view unacknowledged() const override;
  [[nodiscard]] std::size_t room() const override;

  [[nodiscard]] std::string_view state() const override;
  void set_state(std::string_view state) override;
  void append_record(std::string_view bytes) override;
  void set_timer(std::chrono::milliseconds delay) override;
  void set_own_timer(std::chrono::milliseconds delay) override;
  void cancel_timer() override { call_.writes.set_timer(id(), {}); }

  void end_output() override;
  void close() override;
  void abort() override;

 private:
  // Whether the callback is this session's own, and whether it is also for its input.
  [[nodiscard]] bool is_own() const;
  [[nodiscard]] bool handles_input() const;

  Call& call_;
  const engine::Slot* slot_ = nullptr;
  std::string state_;
  mutable std::optional<std::string> unacknowledged_;
  std::size_t sent_ = 0;
  bool has_new_state_ = false;
  bool silenced_ = false;
  bool aborted_ = false;
};

}  // namespace holdfast::api
