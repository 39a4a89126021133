#pragma once

#include <utility>

#include "engine/backlog.hpp"
#include "engine/batches.hpp"
#include "engine/deadlines.hpp"
#include "engine/inbox.hpp"
#include "engine/options.hpp"
#include "engine/rows.hpp"
#include "engine/timers.hpp"
#include "engine/turns.hpp"
#include "engine/waits.hpp"
#include "order/input_horizon.hpp"

namespace holdfast::engine {

// What all the sessions of one store have in common.
struct Shared {
  Shared(Options chosen, ports::Journal& store, ports::Loaded& loaded, Time start)
      : options(std::move(chosen)),
        journal(store),
        now(start),
        overtaken_before(loaded.overtaken_before),
        horizon(options.order_limit),
        timers(horizon),
        due_rows(horizon),
        rows(store, due_rows, loaded),
        backlog(options),
        batches(options.max_memory) {}

  const Options options;
  ports::Journal& journal;
  Time now;               // Of the turn. All news from before then has been taken in.
  Time overtaken_before;  // A deadline has gone ahead of any input up to then that still waits.
  order::InputHorizon horizon;
  Waits waits{horizon};
  order::InputHorizon unhandled;  // For the operator. Only input that has been saved.
  Timers timers;
  Deadlines due_rows;
  Rows rows;
  Turns turns;
  Backlog backlog;
  Batches batches;
  Inbox::Load load;
  // The sessions whose windows have reopened since the last turn, and when each was shut.
  std::vector<std::pair<std::uint64_t, Time>> reopened;
};

}  // namespace holdfast::engine
