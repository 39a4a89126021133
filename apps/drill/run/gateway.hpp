#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "run/log_file.hpp"
#include "run/mishaps.hpp"
#include "run/stage.hpp"
#include "watch/watcher.hpp"

namespace drill {

inline constexpr std::string_view kServing = "serving with";
inline constexpr std::string_view kStandingBy = "standing by";

// False if the process exits or takes too long before it logs these words, after that offset.
bool await_words(ProcessGroup& process, const LogFile& log, off_t offset, std::string_view words);

// The gateway, as a service manager drives it. Whoever changes it holds `turn`.
class Gateway {
 public:
  Gateway(const Stage& stage, const Watcher& watcher);

  [[nodiscard]] Command command(const std::vector<std::string>& extra_args) const;
  // Starts a new incarnation, and returns the one that it follows, which may still run.
  std::unique_ptr<ProcessGroup> start(const std::vector<std::string>& extra_args = {});
  // False if the newest incarnation exits or takes too long before it logs these words.
  bool await(std::string_view words);
  // Starts the newest incarnation's command again.
  void start_again();
  // Like await(), but an incarnation that exits, as it may while the daemon is down, is retried.
  bool await_persistently(std::string_view words);
  void send_kill(KillSignal signal = KillSignal::kill);
  // Returns once every process has gone.
  void kill();
  // An outage. It lasts until `time`, and until what if_away() has begun is done.
  void stay_away_until(Nanos time);
  // Calls `work` and returns true if there is such an outage. It needs no turn.
  bool if_away(const std::function<void()>& work);
  // For an incarnation that should have ended by now, and without an error.
  void note_end_of_predecessor(ProcessGroup& predecessor);
  // Null while the gateway is meant to be down.
  [[nodiscard]] ProcessGroup* process() const { return process_.get(); }
  [[nodiscard]] std::vector<pid_t> worker_pids() const;
  void set_workers(int workers) { workers_ = workers; }

  void copy_store() const;
  void exchange_store_and_copy() const;
  void swap_store(StoreOnReturn store) const;
  [[nodiscard]] const std::filesystem::path& store() const { return store_; }
  [[nodiscard]] const LogFile& log() const { return log_; }
  Mishaps& mishaps() { return mishaps_; }
  std::mutex& turn() { return turn_; }

 private:
  const Stage& stage_;
  const Watcher& watcher_;
  std::filesystem::path store_;
  std::filesystem::path copy_;
  LogFile log_;
  Mishaps mishaps_{log_};
  off_t log_start_ = 0;
  int workers_;
  std::vector<std::string> args_;  // From the scenario.
  std::vector<std::string> extra_args_;
  std::unique_ptr<ProcessGroup> process_;
  bool killed_ = false;
  std::mutex turn_;
  std::mutex away_mutex_;
  bool away_ = false;
};

}  // namespace drill
