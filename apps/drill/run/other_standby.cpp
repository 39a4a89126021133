#include "run/other_standby.hpp"

#include <csignal>

#include "periodic.hpp"
#include "rig/census.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

// A slow standby runs for a part of each period, and is stopped for the rest.
constexpr Nanos kSlowPeriod = 10 * kMillisecond;
constexpr Nanos kSlowShare = 2 * kMillisecond;
constexpr Nanos kLastMoment = 100 * kMillisecond;

}  // namespace

OtherStandby::OtherStandby(const Stage& stage, const Gateway& gateway, StandbyMishap mishap)
    : mishap_(mishap), log_(stage.directory / "other-standby.log") {
  const off_t start = log_.size();
  process_ = stage.launch(gateway.command({"--standby"}), log_.fd());
  if (!await_words(*process_, log_, start, kStandingBy)) {
    throw std::runtime_error("the other standby did not start:\n" + log_.tail());
  }
  process_->signal_all(mishap == StandbyMishap::killed ? SIGKILL : SIGSTOP);
  if (mishap != StandbyMishap::slow) return;
  brake_ = periodically(now(), kSlowPeriod, [this] {
    process_->signal_all(SIGCONT);
    nap(kSlowShare);
    process_->signal_all(SIGSTOP);
  });
}

bool OtherStandby::may_have_a_store() const {
  return mishap_ == StandbyMishap::slow ||
         (mishap_ == StandbyMishap::frozen && group_holds_a_file_lock(process_->leader()));
}

void OtherStandby::end() {
  if (!process_) return;
  brake_ = {};
  process_->signal_all(SIGCONT);
  sleep_for(kLastMoment);
  process_.reset();
}

}  // namespace drill
