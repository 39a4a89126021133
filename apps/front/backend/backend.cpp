#include "backend/backend.hpp"

#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "backend/push_port.hpp"
#include "base/check.hpp"
#include "log.hpp"
#include "ports/undelivered.hpp"
#include "predecessor.hpp"
#include "supervisor.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;

// How soon a loop that has no room for steps notices that the library has stopped.
constexpr auto kLongestSleep = 100ms;
constexpr std::size_t kStepsInATurn = 1024;
// The longest that replies wait for dials. See Loop::run().
constexpr auto kLongestDialling = 20ms;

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
        settings_(config.backend.value()),
        links_(links),
        backend_((settings_.http ? make_http_backend : make_tcp_backend)(steps, links_, config)),
        predecessor_(config.lock_file) {
    links_.wake_on(steps.descriptor());
    links_.wake_on(wishes_.bell());
    log("passing messages to {}", settings_.server.to_string());
  }
  // The steps that it still has must not be rolled back while the library serves, which would look
  // like an exception in each.
  ~Loop() { steps_.stop(); }

  // Whenever this thread is in the library, one of the two waits for the other's lock. So it goes
  // there only with a reason, and a recovery's dials run beside the library's splices.
  void run() {
    for (Time look_at, visited_at;;) {
      Time now = Clock::now();
      if (Wishes::to_stop && stop_by_ == kNever) {
        stop_by_ = now + settings_.stop_wait;
        log("stopping once the requests in flight are answered");
      }
      const bool is_held = stop_by_ != kNever || requests_are_held;
      may_have_steps_ |= links_.take_ring();
      const auto wants_steps = [&] { return may_have_steps_ && !is_held && backend_->room() > 0; };
      if (!is_busy_dialling_ || now >= visited_at + kLongestDialling) {
        backend_->commit_finished();
        if (wants_steps()) take_steps();
        if (now >= look_at) {
          if (steps_.stopped()) break;
          predecessor_.review(now);
          look_at = now + kLongestSleep;
        }
        visited_at = now = Clock::now();
      }
      backend_->advance(now, is_held);
      links_.flush();
      report(is_held);
      if (stop_by_ != kNever && (backend_->in_flight() == 0 || now >= stop_by_)) break;
      const bool goes_on = backend_->has_finished() || wants_steps();
      const bool was_dialling = backend_->is_dialling();
      const Time until = goes_on ? now : std::min({backend_->due(), look_at, stop_by_});
      is_busy_dialling_ = links_.wait(until) && was_dialling;
    }
    backend_->commit_finished();
    backend_->leave();
  }

 private:
  // The descriptor has an edge only once the steps have run out.
  void take_steps() {
    const auto room = std::span(taken_).first(std::min(backend_->room(), taken_.size()));
    const std::size_t count = steps_.next(room, 0ms);
    const Time now = Clock::now();
    for (Step& step : room.first(count)) take(std::move(step), now);
    may_have_steps_ = count == room.size();
  }

  void take(Step step, Time now) {
    switch (step.kind()) {
      case Step::Kind::undelivered:
        keep(step, "output", step.bytes());
        step.commit();
        return;
      case Step::Kind::due:  // A worker put it, before the file had a back end.
        keep(step, "due", fmt::format("{} {}", step.key(), step.bytes()));
        step.commit();
        return;
      case Step::Kind::closed:
        if (!step.bytes().empty()) keep(step, "partial", step.bytes());
        [[fallthrough]];
      default:
        backend_->take(std::move(step), now);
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
  const BackendSettings& settings_;
  Wishes wishes_;
  Links& links_;
  std::unique_ptr<Backend> backend_;
  Predecessor predecessor_;  // It goes first, or a successor might kill us while the links close.
  std::array<Step, kStepsInATurn> taken_;
  Time stop_by_ = kNever;
  bool may_have_steps_ = true;
  bool is_busy_dialling_ = false;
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

// A message's rows have its number in the session, and the others the step's.
void keep(Step& step, std::string_view what, std::string_view bytes) {
  const bool is_message = step.kind() == Step::Kind::message;
  std::string key =
      fmt::format("{}{}-{}{}", ports::undelivered_prefix(step.connection()), what,
                  is_message ? "" : "step-", is_message ? step.sequence() : step.number());
  for (; bytes.size() > Table::kMaxValue; bytes.remove_prefix(Table::kMaxValue), key += '+') {
    step.put(key, bytes.substr(0, Table::kMaxValue));
  }
  step.put(key, bytes);
}

void Backend::commit_finished() {
  for (std::size_t index = 0; Step & step : finished_) {
    const auto& [output, hangs_up] = endings_[index++];
    if (!output.empty() && !step.send(step.connection(), output)) keep(step, "output", output);
    if (hangs_up) step.close(step.connection());
  }
  steps_.commit(finished_);
  finished_.clear();
  endings_.clear();
}

}  // namespace holdfast::front
