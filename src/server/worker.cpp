#include "server/worker.hpp"

#include <atomic>
#include <csignal>
#include <deque>
#include <stdexcept>
#include <thread>

#include "api/server_impl.hpp"
#include "client/crash_watch.hpp"
#include "host/capacity.hpp"
#include "server/log.hpp"

namespace holdfast::server {
namespace {

std::atomic<std::deque<Server>*> running = nullptr;
std::atomic<bool> stopping = false;
std::optional<Interpreter> interpreter;

// Makes SIGTERM and SIGINT stop the servers for as long as it lives.
class StopOnSignal {
 public:
  explicit StopOnSignal(std::deque<Server>& servers) {
    running = &servers;
    for (const int signal : {SIGTERM, SIGINT}) {
      std::signal(signal, [](int) {
        stopping = true;
        if (std::deque<Server>* const current = running) {
          for (Server& server : *current) server.stop();
        }
      });
    }
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, nullptr);
  }
  ~StopOnSignal() { running = nullptr; }
};

struct Crowded : std::runtime_error {
  Crowded() : runtime_error("its sessions need more descriptors than its worker has left") {}
};

// False if it has failed.
bool run_shard(Server& server, const Assignment& assignment, const Handler& handler) {
  const Log log(handler, assignment.options.directory);
  try {
    server.run();
    return true;
  } catch (const std::exception& error) {
    log("{}", error.what());
    const auto* const failure = dynamic_cast<const std::system_error*>(&error);
    if (failure != nullptr && failure->code() == Errc::fenced) assignment.tell(News::fenced);
    if (failure != nullptr && failure->code() == Errc::store_taken) assignment.tell(News::refused);
    if (dynamic_cast<const Crowded*>(&error) != nullptr) assignment.tell(News::crowded);
  } catch (...) {
    log("a callback threw something that is not a std::exception");
  }
  return false;
}

class Worker {
 public:
  Worker(const std::vector<Assignment>& assignments, const Handler& handler)
      : assignments_(assignments), handler_(handler) {
    host::Capacity::stores = assignments.size();
    if (interpreter && assignments.size() > 1) first_thread_.emplace();
    if (handler.on_log) {
      handler_.on_log = [this, &handler](std::string_view line) {
        // That thread is in a callback, for which a shard has the lock.
        if (first_thread_ && first_thread_->is_current()) return handler.on_log(line);
        const std::scoped_lock lock(callbacks_);
        first_thread_ ? first_thread_->call([&] { handler.on_log(line); }) : handler.on_log(line);
      };
    }
    for (const Assignment& assignment : assignments) {
      Role& role = Server::Impl::of(servers_.emplace_back(assignment.options, handler_)).role;
      role = assignment.role;
      role.on_standing_by = [&assignment] { assignment.tell(News::standing_by); };
      role.on_serving = [&assignment] { assignment.tell(News::serving); };
      role.on_loaded = [this](std::size_t sessions) { make_room(sessions); };
      if (assignments.size() > 1) role.callbacks = &callbacks_;
      if (first_thread_) role.callback_thread = &*first_thread_;
    }
  }

  int run() {
    const StopOnSignal stop_on_signal(servers_);
    if (first_thread_) {
      client::CrashFlag::give_thread_a_stack();
      const std::jthread shards([this] {
        run_all();
        first_thread_->end();
      });
      first_thread_->serve();
    } else {
      run_all();
    }
    return failed_ ? 1 : 0;
  }

 private:
  void run_all() {
    std::vector<std::jthread> threads;
    for (std::size_t i = 1; i < servers_.size(); ++i) threads.emplace_back([this, i] { run(i); });
    run(0);
  }

  void run(std::size_t index) {
    const bool clean = run_shard(servers_[index], assignments_[index], handler_);
    if (--host::Capacity::stores > 0 && !stopping) {
      assignments_[index].tell(News::gone);
    } else if (!clean) {
      failed_ = true;
    }
  }

  void make_room(std::size_t sessions) {
    const std::size_t others = stored_.fetch_add(sessions);
    const std::size_t stores = host::Capacity::stores;
    if (stores == 1 || sessions == 0 || others + sessions <= host::most_sockets(stores)) return;
    stored_ -= sessions;
    throw Crowded();
  }

  const std::vector<Assignment>& assignments_;
  std::recursive_mutex callbacks_;
  std::optional<CallbackThread> first_thread_;
  Handler handler_;
  std::deque<Server> servers_;
  std::atomic<std::size_t> stored_ = 0;
  std::atomic<bool> failed_ = false;
};

int run_shards(const std::vector<Assignment>& assignments, const Handler& handler) try {
  return Worker(assignments, handler).run();
} catch (const std::exception& error) {
  Log(handler, assignments.front().options.directory)("{}", error.what());
  return 1;
}

}  // namespace

void set_interpreter(std::optional<Interpreter> hooks) { interpreter = std::move(hooks); }

int run_worker(const std::vector<Assignment>& assignments, const Handler& handler) {
  if (interpreter) interpreter->on_worker_start();
  const int status = run_shards(assignments, handler);
  if (interpreter) interpreter->on_worker_end();
  return status;
}

}  // namespace holdfast::server
