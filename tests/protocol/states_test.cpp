// Walks the transition tables of docs/architecture.md, cell by cell.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>

#include "trace.hpp"

namespace holdfast::protocol {
namespace {

using Row = std::vector<std::string>;

// The table whose first cell is `title`, without its rule, spaces and backquotes.
std::vector<Row> table_named(const std::string& title) {
  std::ifstream page(ARCHITECTURE_PAGE);
  std::vector<Row> rows;
  for (std::string line; std::getline(page, line) && (rows.empty() || line.starts_with('|'));) {
    std::erase_if(line, [](char c) { return c == ' ' || c == '`'; });
    if (rows.empty() ? !line.starts_with("|" + title + "|") : line.starts_with("|-")) continue;
    std::istringstream cells(line.substr(1));
    rows.emplace_back();
    for (std::string cell; std::getline(cells, cell, '|');) rows.back().push_back(cell);
  }
  return rows;
}

// The names are in the order of the enumerations. An empty cell means no change.
template <typename State, typename Event>
void walk(const std::string& title, const Row& states, const Row& events,
          const std::map<std::string, State>& out_of_order = {}) {
  const auto value_of = [&](const std::string& name) {
    if (out_of_order.contains(name)) return out_of_order.at(name);
    return static_cast<State>(std::ranges::find(states, name) - states.begin());
  };
  const std::vector<Row> table = table_named(title);
  ASSERT_EQ(table.size(), 1 + states.size());
  ASSERT_EQ(Row(table[0].begin() + 1, table[0].end()), events);
  for (std::size_t state = 0; state < states.size(); ++state) {
    const Row& row = table[1 + state];
    ASSERT_EQ(row.size(), 1 + events.size());
    ASSERT_EQ(row[0], states[state]);
    for (std::size_t event = 0; event < events.size(); ++event) {
      EXPECT_EQ(next(value_of(row[0]), static_cast<Event>(event)),
                value_of(row[1 + event].empty() ? row[0] : row[1 + event]))
          << row[0] << " on " << events[event];
    }
  }
}

TEST(States, ThePhasesAreAsDocumented) {
  walk<Phase, PhaseEvent>(
      "Phase",
      {"live", "held", "armed", "ended", "unprotected", "connecting", "refilled",
       "refilled_unsaved", "early"},
      {"socket_lost", "arm", "syn", "established", "adopt", "adopt_plain", "end", "take"},
      {{"early", Phase::early}});
}

TEST(States, TheWindowsAreAsDocumented) {
  walk<Window, WindowEvent>(
      "Window", {"open", "reopened", "reopened_unheard", "zero", "zero_unheard", "zero_retrying"},
      {"shut", "reopen", "peer_retrying", "peer_idle", "no_answer", "confirmed", "doubt"});
}

TEST(States, TheTimersAreAsDocumented) {
  walk<Timer, TimerEvent>("Timer", {"none", "probe", "window_update", "keep_alive", "reset"},
                          {"wake", "answered", "done", "guard", "reset", "stop"});
}

TEST(States, TheQueueIsAsDocumented) {
  walk<Queue, QueueEvent>("Queue",
                          {"none", "limited", "reopening", "request", "output", "released"},
                          {"postponed", "no_reply", "deferred", "turn", "sent", "opened", "leave"});
}

}  // namespace
}  // namespace holdfast::protocol
