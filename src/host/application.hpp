// What a shard asks of the adapter that runs the user's code: a Handler's, or that of Steps.
#pragma once

#include <functional>

#include "engine/engine.hpp"
#include "store/lease.hpp"

namespace holdfast::host {

class Shard;

// Every call is made on the shard's thread. An exception ends the shard, with its sessions held.
class Application {
 public:
  // The store has been admitted and loaded, and the engine is about to be made from these. It fills
  // in the options, the notes of blame and the last death.
  virtual void prepare(store::Lease& lease, engine::Options& options,
                       engine::Engine::Start& start) = 0;
  // The stored sessions have been judged, the engine has heard of that, and none has a socket yet.
  virtual void attach(Shard& shard) = 0;
  // The last call, if prepare() was made. The engine is destroyed next.
  virtual void detach() noexcept = 0;

  // Once in each turn, between Engine::receive() and Engine::save(). It reads, takes and commits.
  virtual void run(ports::Time now) = 0;
  // Engine::save() is about to start a batch.
  virtual void before_batch(ports::Time now) = 0;
  // Between these two the shard's thread touches neither the engine nor its ports.
  virtual void will_sleep() = 0;
  virtual void has_woken() = 0;
  // One that Server::post() was given.
  virtual void run_task(const std::function<void()>& task) = 0;
  // When run() must next be called, if no news comes first. Another thread wakes the mailbox.
  [[nodiscard]] virtual ports::Time due() const = 0;

  // The shard is stopping. It commits what is ready, and later calls of run() handle only records.
  virtual void wind_down(ports::Time now) = 0;

 protected:
  ~Application() = default;
};

}  // namespace holdfast::host
