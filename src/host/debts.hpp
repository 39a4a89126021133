#pragma once

#include <cstdint>
#include <unordered_map>
#include <utility>
#include <vector>

#include "holdfast/waiting_input.hpp"
#include "host/clock.hpp"

namespace holdfast::host {

struct Exchange;

// Tells the filter, and so the other workers, of input that is acknowledged and not yet handled.
//
// A debt is declared before its batch is written, since a successor may find what was never synced,
// and is withdrawn only once the batch that pays it is durable. So input is always either
// uncommitted or declared, until no crash can make it be handled again.
class Debts {
 public:
  // The line's debt may differ from what was last declared.
  void note_change(std::uint64_t id) { changed_.push_back(id); }
  // Puts it in the next batch. If the session has appended records from late input, which came at
  // `records_since`, that input stays owed until the reader has had its chance.
  // `was_since` is that of the session's last declaration.
  void add(const WaitingInput::Name& session, const WaitingInput::Debt& debt, Time records_since,
           Time was_since);
  // Before a session's first read or splice. Its input then counts as waiting even if its peer
  // resets it.
  void watch(const WaitingInput::Name& session, Time owed_since = kNever) {
    unsent_.push_back({session, {owed_since}});
  }
  void send(Owner& owner);

  void batch_starts(Exchange& exchange);
  void batch_is_durable(Owner& owner);
  // Both, when all that has happened is durable already.
  void declare_now(Exchange& exchange);
  // on_records has been offered every durable record, or takes no more for now.
  void reader_rests(Owner& owner);

 private:
  using Declaration = std::pair<WaitingInput::Name, WaitingInput::Debt>;
  struct Change {
    Declaration declaration;
    Time records_since;
  };

  std::vector<std::uint64_t> changed_;
  std::vector<Change> next_;
  std::vector<Change> syncing_;
  std::unordered_map<std::uint64_t, Change> after_reader_;
  std::vector<Declaration> unsent_;
};

}  // namespace holdfast::host
