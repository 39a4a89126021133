#include "backend/counter.hpp"

#include <fmt/format.h>
#include <sys/eventfd.h>

#include <utility>

#include "base/check.hpp"
#include "holdfast/steps_layer.hpp"
#include "ports/undelivered.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;

// A thread costs about 0.1 ms, and the turn of a loop that is merely busy takes up to 2.
constexpr auto kSlowVisit = 4ms;
constexpr auto kRemembered = 100ms;

}  // namespace

Counter::Counter(Steps& steps, bool fetches_peers)
    : steps_(steps),
      fetches_peers_(fetches_peers),
      bell_(check(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")) {}

void Counter::commit_soon(Step step, Ending ending) {
  finished_.steps.push_back(std::move(step));
  finished_.endings.push_back(std::move(ending));
}

void Counter::commit_finished() {
  if (is_away()) errand_.wait();
  commit(finished_);
}

void Counter::commit(Finished& finished) {
  for (std::size_t index = 0; Step & step : finished.steps) {
    const auto& [output, hangs_up] = finished.endings[index++];
    if (!output.empty() && !step.send(step.connection(), output)) keep(step, "output", output);
    if (hangs_up) step.close(step.connection());
  }
  steps_.commit(finished.steps);
  finished.steps.clear();
  finished.endings.clear();
}

void Counter::exchange() {
  const Time began = Clock::now();
  StepsLayer(steps_).together([this] {
    commit(handed_in_);
    fetch();
  });
  if (const Time now = Clock::now(); now - began > kSlowVisit) slow_until_ = now + kRemembered;
}

void Counter::fetch() {
  const Time asked_at = Clock::now();
  if (room_ > 0) count_ = steps_.next(std::span(taken_).first(room_), 0ms);
  for (std::size_t index = 0; index < count_; ++index) {
    auto& [step, peer, arrived] = fetched_.at(index);
    step = std::move(taken_.at(index));
    arrived = asked_at - step.age();
    if (fetches_peers_) peer = steps_.peer(step.connection());
  }
}

void Counter::visit(std::size_t room) {
  std::swap(finished_, handed_in_);
  room_ = may_have_steps_ ? std::min(room, kMostInAVisit) : 0;
  if (room_ > 0) may_have_steps_ = false;
  if (Clock::now() >= slow_until_) return exchange();
  std::packaged_task<void()> task([this] { exchange(); });
  errand_ = task.get_future();
  thread_ = std::jthread([this, task = std::move(task)]() mutable {
    task();
    eventfd_write(bell_.get(), 1);
  });
}

std::span<Counter::Fetched> Counter::collect() {
  if (is_away()) {
    if (errand_.wait_for(0ms) != std::future_status::ready) return {};
    errand_.get();
  }
  may_have_steps_ |= count_ > 0 && count_ == room_;
  return std::span(fetched_).first(std::exchange(count_, 0));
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

}  // namespace holdfast::front
