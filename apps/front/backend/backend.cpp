#include "backend/backend.hpp"

#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "backend/push_port.hpp"
#include "base/check.hpp"
#include "log.hpp"
#include "predecessor.hpp"
#include "supervisor.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;

// How soon a loop that has no room for steps notices that the library has stopped.
constexpr auto kLongestSleep = 100ms;

// What the operator has asked for by signals.
class Wishes {
 public:
  Wishes() : bell_(check(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")) {
    ringing_ = bell_.get();
    for (std::size_t index = 0; index < kSignals.size(); ++index) {
      earlier_.at(index) = std::signal(kSignals.at(index), note);
    }
  }
  Wishes(const Wishes&) = delete;
  Wishes& operator=(const Wishes&) = delete;
  ~Wishes() {
    for (std::size_t index = 0; index < kSignals.size(); ++index) {
      std::signal(kSignals.at(index), earlier_.at(index));
    }
  }

  [[nodiscard]] int bell() const { return bell_.get(); }

  static inline std::atomic<bool> to_stop;

 private:
  static constexpr std::array kSignals{SIGTERM, SIGINT, SIGUSR1, SIGUSR2};

  static void note(int signal) {
    const int interrupted = errno;
    (signal == SIGTERM || signal == SIGINT ? to_stop : requests_are_held) = signal != SIGUSR2;
    eventfd_write(ringing_, 1);
    errno = interrupted;
  }

  static inline std::atomic<int> ringing_;
  UniqueFd bell_;
  std::array<void (*)(int), kSignals.size()> earlier_{};
};

class Loop {
 public:
  Loop(Steps& steps, Links& links, const Config& config)
      : steps_(steps),
        counter_(steps, config.backend->http.has_value()),
        settings_(config.backend.value()),
        links_(links),
        backend_((settings_.http ? make_http_backend : make_tcp_backend)(counter_, links_, config)),
        predecessor_(config.lock_file) {
    links_.watch_steps(steps.descriptor());
    links_.wake_on(counter_.bell());
    links_.wake_on(wishes_.bell());
    log("passing messages to {}", settings_.server.to_string());
  }
  // The steps that it still has must not be rolled back while the library serves, which would look
  // like an exception in each.
  ~Loop() { steps_.stop(); }

  void run() {
    for (Time look_at;;) {
      Time now = Clock::now();
      if (Wishes::to_stop && stop_by_ == kNever) {
        stop_by_ = now + settings_.stop_wait;
        log("stopping once the requests in flight are answered");
      }
      const bool is_held = stop_by_ != kNever || requests_are_held;
      exchange_steps(is_held);
      now = Clock::now();
      backend_->advance(now, is_held);
      links_.flush();
      report(is_held);
      if (stop_by_ != kNever && (backend_->in_flight() == 0 || now >= stop_by_)) break;
      if (now >= look_at) {
        if (!counter_.is_away() && steps_.stopped()) break;
        predecessor_.review(now);
        look_at = now + kLongestSleep;
      }
      links_.wait(wants_visit(is_held) ? now : std::min({backend_->due(), look_at, stop_by_}));
    }
    counter_.commit_finished();
    backend_->leave();
  }

 private:
  [[nodiscard]] std::size_t room(bool is_held) const { return is_held ? 0 : backend_->room(); }

  [[nodiscard]] bool wants_visit(bool is_held) const {
    return !counter_.is_away() &&
           (counter_.has_finished() || (counter_.may_have_steps() && room(is_held) > 0));
  }

  void exchange_steps(bool is_held) {
    if (links_.take_ring()) counter_.note_ring();
    take_fetched();
    if (!wants_visit(is_held)) return;
    counter_.visit(room(is_held));
    take_fetched();
  }

  void take_fetched() {
    for (Counter::Fetched& each : counter_.collect()) take(std::move(each));
  }

  void take(Counter::Fetched fetched) {
    Step& step = fetched.step;
    switch (step.kind()) {
      case Step::Kind::undelivered:
        keep(step, "output", step.bytes());
        return counter_.commit_soon(std::move(step));
      case Step::Kind::due:  // A worker put it, before the file had a back end.
        keep(step, "due", fmt::format("{} {}", step.key(), step.bytes()));
        return counter_.commit_soon(std::move(step));
      case Step::Kind::closed:
        if (!step.bytes().empty()) keep(step, "partial", step.bytes());
        [[fallthrough]];
      default:
        backend_->take(std::move(fetched));
    }
  }

  void report(bool is_held) {
    const bool is_absent = backend_->is_server_absent();
    if (std::exchange(was_absent_, is_absent) != is_absent) {
      log("the server at {} {}", settings_.server.to_string(),
          is_absent ? "cannot be reached, so messages wait" : "is back");
    }
    if (std::exchange(was_held_, is_held) != is_held && stop_by_ == kNever) {
      log("{}", is_held ? "holding new requests back until SIGUSR2" : "passing requests on again");
    }
    const bool is_quiet = is_held && backend_->in_flight() == 0;
    if (!std::exchange(was_quiet_, is_quiet) && is_quiet) log("no request is in flight");
  }

  Steps& steps_;
  Counter counter_;
  const BackendSettings& settings_;
  Wishes wishes_;
  Links& links_;
  std::unique_ptr<Backend> backend_;
  Predecessor predecessor_;  // It goes first, or a successor might kill us while the links close.
  Time stop_by_ = kNever;
  bool was_absent_ = false;
  bool was_held_ = false;
  bool was_quiet_ = false;
};

}  // namespace

std::size_t descriptors_for(const BackendSettings& settings, std::size_t limit) {
  if (!settings.http) return limit / 2;
  return settings.limits.in_flight + (settings.http->push_listen ? PushPort::kMostClients : 0);
}

void serve_backend(Steps& steps, const Config& config) try {
  const BackendSettings& settings = config.backend.value();
  Links links(settings.server, config.steps.gateway.value());
  Loop(steps, links, config).run();
  links.see_off(Clock::now() + settings.stop_wait);  // The successor serves meanwhile.
} catch (const std::system_error& error) {
  // Steps::next() has the reason why they have stopped.
  if (error.code() != std::error_code(ESHUTDOWN, std::generic_category())) throw;
}

}  // namespace holdfast::front
