#pragma once

#include <cstdint>
#include <forward_list>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "holdfast/steps.h"
#include "holdfast/steps.hpp"
#include "server/poller.hpp"

namespace holdfast {
namespace server {

class StepQueue;
struct DeliveryNote;
struct StepPeer;

using StepList = std::list<Step::Impl>;

struct Action {
  enum What : std::uint8_t { kSend, kEndOutput, kClose, kAbort, kBreakOff };
  What what;
  std::uint64_t connection;
  std::size_t size = 0;  // What is sent is the next stretch of Effects::output.
};

struct RowChange {
  std::optional<std::string> value;  // None if the row is removed.
  Table::Delay due;
};

// What one delivery of a step has read, and would do. Keys are stored keys.
struct Effects {
  void clear();

  std::vector<Action> actions;
  std::string output;
  std::vector<StepPeer*> receivers;  // Whose closed steps wait for it. Under the queue's lock.
  bool sets_state = false;
  std::string state;
  std::map<std::string, RowChange, std::less<>> changes;
  std::map<std::string, std::optional<std::string>, std::less<>> reads;
  // For the pointers that the C interface gives out.
  std::forward_list<std::string> lent_bytes;
  std::forward_list<std::vector<holdfast_row>> lent_rows;
};

enum class Outcome : std::uint8_t { committed, conflict, stopped };

}  // namespace server

// The C interface's struct is the part that the application reads.
class Step::Impl : public holdfast_step {
 public:
  Impl() : holdfast_step{} {}
  [[nodiscard]] bool is(Kind which) const { return kind == static_cast<int>(which); }

  // For the thread that has the step. The last three give it back to its queue.
  bool send(std::uint64_t to, std::string_view message, bool add_framing);
  void act(server::Action::What what, std::uint64_t on);
  void set_state(std::string_view new_state);
  void put(std::string_view row_key, std::string_view value, Table::Delay due);
  // Null if there is no such row. It lasts as long as the delivery.
  const std::string* get(std::string_view row_key);
  const std::string* take(std::string_view row_key);
  std::vector<Row> rows(std::string_view prefix);
  // Whether or not the connection can still send, so that its closed step lists the reply.
  void add_reply(std::string_view message, std::optional<std::string_view> new_state);
  server::Outcome commit();
  void roll_back() noexcept;

  // The event, which stays the same.
  std::string content;
  std::string row;  // The stored key of the due row, or of the row that holds the message.
  server::Clock::time_point arrived;
  std::error_code reason;
  std::vector<std::string> lost;
  server::StepPeer* peer = nullptr;
  bool set_aside = false;  // It keeps failing.

  // The present delivery.
  std::shared_ptr<server::StepQueue> queue;
  server::Clock::time_point since;  // When it was given out, or when it will be again.
  std::string seen_state;
  std::uint64_t seen_state_version = 0;
  server::Effects effects;

  // Under the queue's lock.
  server::StepList::iterator place;
  server::DeliveryNote* note = nullptr;
  unsigned roll_backs = 0;
  bool awaited = false;  // The next batch would like to have its commit.
  bool finished = false;
  bool undelivered = false;  // Its bytes were never handled as a message, and are to be kept.
};

namespace server {

inline void move(StepList& from, Step::Impl& step, StepList& to) {
  to.splice(to.end(), from, step.place);
}

}  // namespace server
}  // namespace holdfast
