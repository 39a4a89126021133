#include "terminals/terminals.hpp"

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "base/check.hpp"
#include "base/descriptors.hpp"
#include "terminals/crowd.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

constexpr double kCoresPerProcess = 0.12;  // Leaves room to catch up after an outage.
constexpr std::size_t kSessionsPerProcess = 15'000;
constexpr std::size_t kSpareFiles = 512;
constexpr Nanos kConnectPatience = 20 * kSecond;  // Without a single new session.

// A rough guess at the cores that a class needs to dial, at the worst time. A storm gets a second.
double cores_for_dials(const TrafficClass& traffic, TlsVersion tls) {
  const double core_seconds_each = tls == TlsVersion::none ? 50e-6 : 500e-6;
  double dials_per_s = traffic.opens_at_s != 0 ? 1 : 0;
  if (traffic.requests_per_session != 0) dials_per_s += traffic.rate / traffic.requests_per_session;
  if (traffic.patience_s != 0) dials_per_s += 1 / traffic.patience_s;
  return traffic.count * dials_per_s * core_seconds_each;
}

std::uint32_t processes_for(const TrafficClass& traffic, TlsVersion tls) {
  const double cores = estimated_cores(traffic) + cores_for_dials(traffic, tls);
  const std::size_t files = holdfast::descriptor_limit();
  const auto room = std::min(kSessionsPerProcess, std::max(files, 2 * kSpareFiles) - kSpareFiles);
  const double for_load =
      std::min({cores / kCoresPerProcess, static_cast<double>(usable_cores().size()) / 2,
                static_cast<double>(traffic.count)});
  const double for_files = traffic.count / static_cast<double>(room);
  return static_cast<std::uint32_t>(std::ceil(std::max(for_load, for_files)));
}

}  // namespace

Terminals::Terminals(const Scenario& scenario, const Placement& place) : scenario_(scenario) {
  for (std::uint32_t index = 0; index < scenario.classes.size(); ++index) {
    const std::uint32_t parts = processes_for(scenario.classes[index], scenario.gateway.tls);
    for (std::uint32_t part = 0; part < parts; ++part) {
      processes_.emplace_back([&] {
        Setting setting{scenario, scenario.classes[index], index, *board_};
        place(setting);
        // Copies of the rig's descriptors would keep a rebooted host's namespace alive.
        closefrom(STDERR_FILENO + 1);
        run_crowd(setting, {part, parts});
      });
    }
  }
}

void Terminals::throw_if_one_failed() {
  for (ProcessGroup& process : processes_) {
    if (process.leader_exited() && !process.succeeded()) {
      throw std::runtime_error("a terminal process failed");
    }
  }
}

void Terminals::connect() {
  std::int64_t wanted = 0;
  for (const TrafficClass& traffic : scenario_.classes) {
    if (traffic.opens_at_s == 0) wanted += traffic.count;
  }
  board_->may_connect = true;
  for (std::int64_t open = 0; open < wanted; open = board_->total(&ClassTally::open)) {
    const auto more = [&] {
      throw_if_one_failed();
      return board_->total(&ClassTally::open) > open;
    };
    if (board_->total(&ClassTally::finished) == 0 && wait_until(now() + kConnectPatience, more)) {
      continue;
    }
    std::vector<std::string> reasons;
    for (const ClassTally& tally : board_->classes) {
      for (const Examples& examples : tally.endings) examples.append_to(reasons);
    }
    throw std::runtime_error(fmt::format("only {} of {} sessions opened: {}", open, wanted,
                                         reasons.empty() ? "the rest got no answer" : reasons[0]));
  }
}

void Terminals::start(double steady_s) {
  const Nanos start = now();
  board_->steady_from = start + from_seconds(std::min(scenario_.warmup_s, steady_s / 2));
  board_->steady_until = start + from_seconds(steady_s);
  board_->start = start;
}

void Terminals::finish() {
  board_->stop = now();
  wait_until(board_->stop + from_seconds(scenario_.drain_s), [&] {
    throw_if_one_failed();
    return board_->total(&ClassTally::finished) == static_cast<std::int64_t>(scenario_.sessions());
  });
  board_->abandon = true;
  for (ProcessGroup& process : processes_) process.wait_until_gone();
  throw_if_one_failed();
}

}  // namespace drill
