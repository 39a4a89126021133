#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "ports/journal.hpp"
#include "ports/wire.hpp"

namespace holdfast::engine {

// The messages that steps have sent to one session, each until the peer has all of it.
class Outbox final : public ports::Line::Keeper {
 public:
  explicit Outbox(ports::StoredSession& stored) : stored_(stored) {
    acknowledged(stored.streams.output.begin());
  }

  // The line has just been given the message, or could not take it.
  void add(std::string_view message, ports::Line& line, bool was_sent);
  std::uint64_t acknowledged(std::uint64_t offset) override;
  [[nodiscard]] std::uint64_t peer_has() const { return peer_has_; }
  [[nodiscard]] std::size_t weight() const { return weight_; }
  [[nodiscard]] std::size_t unsent() const { return unsent_; }
  // The list is saved with the session, so a long one is worth asking what has been acknowledged.
  [[nodiscard]] bool wants_trim() const { return weight_ >= trim_at_; }
  [[nodiscard]] std::vector<std::string> list() const;

 private:
  ports::StoredSession& stored_;
  std::uint64_t peer_has_ = 0;
  std::size_t weight_ = 0;  // The bytes that this process has added to the list, and not dropped.
  std::size_t unsent_ = 0;  // The part of that for messages that the line could not take.
  std::size_t trim_at_ = 0;
};

}  // namespace holdfast::engine
