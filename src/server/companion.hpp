#pragma once

#include <mutex>

#include "server/poller.hpp"

namespace holdfast::server {

class Link;
struct Context;
struct StoredRow;

// What a handler needs of the loop, beyond its callbacks, if its work is done on other threads.
// None of these is called inside a callback.
class Companion {
 public:
  // Before the first callback, and after the last.
  virtual void attach(Context& context) = 0;
  virtual void detach() noexcept = 0;

  [[nodiscard]] virtual Clock::time_point due() const = 0;
  [[nodiscard]] virtual std::uint64_t lost_races() const = 0;
  // Late in each turn.
  virtual void step() = 0;
  // A batch is about to start. After the `last`, it changes nothing more.
  virtual void before_batch(bool last) = 0;

  // The loop holds this while it changes the table, which other threads read.
  [[nodiscard]] virtual std::unique_lock<std::mutex> lock_table() = 0;
  // Link::peer_closed() is true. It may be repeated.
  virtual void on_peer_closed(const Link& link) = 0;
  // In place of Handler::on_due. The row stays in the table.
  virtual void on_due(const StoredRow& row) = 0;

 protected:
  ~Companion() = default;
};

}  // namespace holdfast::server
