#pragma once

#include <cstdint>
#include <mutex>
#include <unordered_map>

#include "api/adapter.hpp"
#include "api/callback_connection.hpp"
#include "api/leftovers.hpp"

namespace holdfast::api {

// Runs a Handler on the engine. A callback is a step that the loop's own thread takes and commits.
class Callbacks final : public Adapter, public Table {
 public:
  explicit Callbacks(Server& server);

  // Those that are running a callback of that server on this thread, or null. The servers of one
  // worker share a Handler, which may remember only one of them, so each stands for the others.
  static Callbacks* running_for(const Server::Impl& server);

  // As in Server.
  [[nodiscard]] Connection* find(std::uint64_t id);
  [[nodiscard]] Connection* upstream(std::size_t index);
  [[nodiscard]] const Server::Impl& server() const { return server_; }

  void put(std::string_view key, std::string_view value, Delay due) override;
  void put_time_out(std::string_view key, std::string_view value,
                    std::chrono::milliseconds delay) override;
  [[nodiscard]] std::optional<std::string> get(std::string_view key) override;
  std::optional<std::string> take(std::string_view key) override;
  [[nodiscard]] std::vector<Row> rows(std::string_view prefix, std::string_view start,
                                      std::size_t limit) override;

  void prepare(store::Lease& lease, engine::Options& options,
               engine::Engine::Start& start) override;
  void attach(host::Shard& shard) override;
  void run(Time now) override;
  void run_task(const std::function<void()>& task) override;
  void before_batch(Time /*now*/) override {}

 private:
  class Running;

  [[nodiscard]] std::unique_lock<std::recursive_mutex> exclude_other_shards() const;
  // Handles each event that `source` gives, and returns the time.
  Time handle_all(std::optional<engine::Event> (engine::Engine::*source)(Time), Time now);
  void commit(const engine::Event& event, Time now);
  void dispatch(const engine::Event& event);

  const Handler& handler_;
  engine::Engine* engine_ = nullptr;
  Call call_;
  Leftovers leftovers_;
  CallbackConnection own_{call_};
  std::unordered_map<std::uint64_t, CallbackConnection> others_;
};

}  // namespace holdfast::api
