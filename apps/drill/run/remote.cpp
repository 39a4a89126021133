#include "run/remote.hpp"

#include <algorithm>
#include <stdexcept>

#include "report/live_view.hpp"
#include "report/timeline.hpp"
#include "terminals/terminals.hpp"
#include "waiting.hpp"

namespace drill {

Json run_terminals(const Scenario& scenario, const Remote& remote) {
  const Nanos epoch = now() - now(CLOCK_REALTIME);
  const auto from_unix = [&](double seconds) { return epoch + from_seconds(seconds); };
  Terminals terminals(scenario, [&](Setting& setting) {
    setting.gateways = {remote.gateway};
    setting.reconnect = remote.reconnect;
    setting.source = [&](Flow flow) -> std::optional<holdfast::Address> {
      if (remote.sources.empty()) return {};
      return remote.sources[flow.number % remote.sources.size()];
    };
  });
  Board& board = terminals.board();
  terminals.connect();
  const double quiet_s = remote.outages.empty()
                             ? scenario.duration_s
                             : to_seconds(from_unix(remote.outages[0].first) - now());
  if (quiet_s <= 0)
    throw std::runtime_error("the first outage began before all sessions were open");
  terminals.start(quiet_s);
  Timeline timeline(board);
  sleep_until(board.steady_from);
  const Sample from = Sample::of(board);
  sleep_until(board.steady_until);
  const Sample to = Sample::of(board);

  std::deque<Incident> incidents;
  for (const auto& [began, back] : remote.outages) {
    sleep_until(from_unix(began));
    Mark& mark = board.begin_mark(now());
    if (board.first_fault == 0) board.first_fault = mark.began.load();
    announce(board, "the outage is due");
    if (remote.reconnect) board.may_connect = false;
    sleep_until(from_unix(back));
    mark.note_return(0, now());
    board.may_connect = true;
    incidents.push_back({.began = mark.began, .ended = mark.back, .mark = &mark});
  }
  sleep_until(std::max(board.start + from_seconds(scenario.duration_s), now() + kSecond));
  terminals.finish();
  Json result = describe_run({scenario, board, timeline.finish(), {from, to}, incidents, nullptr});
  result["system"] = remote.gateway.to_string();
  return result;
}

}  // namespace drill
