#pragma once

#include <cxxabi.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/process_failure.hpp"
#include "client/stream_core.hpp"
#include "store/record_queue.hpp"

namespace holdfast::server {

class Link;
class RowTable;

// All that a callback can change about a session, as it was beforehand.
struct Before {
  Link* link;
  client::Cut cut;
  std::uint32_t flags;
  std::uint64_t timer_ms;
  bool paused;
  std::optional<std::pair<std::size_t, std::size_t>> state;  // Its offset and size in the undo log.
};

// What the running callback has done, so that it takes effect whole or not at all. Callbacks do
// not nest, and no batch starts and no link is destroyed while one runs.
class UndoLog {
 public:
  UndoLog(store::RecordQueue& records, RowTable& table) : records_(records), table_(table) {}

  // Runs `body` as the callback of `own`, which is null for one of no session's. If it throws,
  // everything is put back before the exception goes on.
  template <typename Body>
  void run(const Link* own, Body body) {
    begin(own);
    try {
      body();
    } catch (...) {
      undo();
      throw;
    }
    keep();
  }

  // The same, but gives the exception's text, unless it is the process that has failed.
  template <typename Body>
  std::optional<std::string> attempt(const Link* own, Body body) {
    try {
      run(own, std::move(body));
      return std::nullopt;
    } catch (const ProcessFailure&) {
      throw;
    } catch (const abi::__forced_unwind&) {  // The thread is being ended, as by pthread_exit().
      throw;
    } catch (const std::exception& error) {
      return error.what();
    } catch (...) {
      return "not a std::exception";
    }
  }

  [[nodiscard]] bool running() const { return records_before_.has_value(); }
  // Whether the last callback that returned changed a session or a row, or appended a record.
  [[nodiscard]] bool had_effects() const { return had_effects_; }
  [[nodiscard]] const Link* own() const { return own_; }

  // The link's entry, or null if it has none. `hint` is where add() last put one for that link.
  [[nodiscard]] Before* find(const Link& link, std::uint32_t hint) {
    return hint < links_.size() && links_[hint].link == &link ? &links_[hint] : nullptr;
  }
  Before& add(const Before& before, std::uint32_t& hint) {
    hint = static_cast<std::uint32_t>(links_.size());
    return links_.emplace_back(before);
  }
  void add_state(Before& before, std::string_view state) {
    before.state = {states_.size(), state.size()};
    states_.append(state);
  }

 private:
  void begin(const Link* own) {
    own_ = own;
    records_before_ = records_.mark();
  }
  void keep();
  void undo();
  void clear();

  store::RecordQueue& records_;
  RowTable& table_;
  const Link* own_ = nullptr;
  bool had_effects_ = false;
  std::optional<decltype(records_.mark())> records_before_;
  std::vector<Before> links_;
  std::string states_;
};

}  // namespace holdfast::server
