#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "engine/event.hpp"
#include "engine/inbox.hpp"
#include "engine/rows.hpp"
#include "order/input_horizon.hpp"

namespace holdfast::engine {

struct Options {
  Framing framing;
  std::size_t per_connection = 1;  // So many of a session's messages may be out at a time.
  bool half_close = false;         // Whether a FIN is an event. Otherwise it is answered by ours.
  // A session's window closes while it has this much input, and a whole message among it.
  std::size_t most_input = std::size_t{256} << 10;
};

// One session. Its next event follows from what is stored of it, and is never queued, so a restart
// cannot lose or repeat one.
class Slot {
 public:
  Slot(std::unique_ptr<ports::StoredSession> stored, std::unique_ptr<ports::Line> line,
       const Options& options, order::InputHorizon& horizon);

  [[nodiscard]] std::uint64_t id() const { return stored_->streams.id; }
  [[nodiscard]] ports::StoredSession& stored() const { return *stored_; }
  [[nodiscard]] ports::Progress& progress() const { return stored_->progress; }
  [[nodiscard]] ports::Line& line() const { return *line_; }
  [[nodiscard]] bool is(ports::Line::Phase phase) const { return line_->phase() == phase; }
  // Another copy of the store may have handled its events, so it gives none.
  [[nodiscard]] bool is_refuted() const;
  // Whether it may give events, and be changed.
  [[nodiscard]] bool is_current() const { return !is(ports::Line::Phase::loaded) && !is_refuted(); }
  [[nodiscard]] bool can_send() const;

  // True if there was anything.
  bool read();
  [[nodiscard]] std::optional<Event> next() const;
  void give(const EventId& event);
  void take_back(const EventId& event);
  void finish(const EventId& event);
  [[nodiscard]] std::size_t out() const { return out_; }

  void set_state(std::string_view state);
  [[nodiscard]] std::uint64_t state_changes() const { return state_changes_; }
  void set_timer(Time deadline);
  void timer_has_expired() { timer_is_due_ = true; }
  [[nodiscard]] bool timer_is_due() const { return timer_is_due_; }
  void end_output();
  void close();
  // The reset follows once this is durable.
  void abort();
  // Moves all input that is not out to rows, for a person to settle, and aborts.
  void give_up(Rows& rows);

  // While it is set aside, its input holds no deadline back.
  void set_aside(bool aside) { aside_ = aside; }
  // Does what follows from any of the above. True if that changes what is stored.
  bool settle();
  void save();

 private:
  [[nodiscard]] Event event(Kind kind, std::uint64_t sequence = 0) const;
  [[nodiscard]] bool is_full() const {
    return !inbox_.empty() && line_->input().size() >= options_.most_input;
  }
  [[nodiscard]] bool owes_end() const { return line_->input_ended() && !progress().end_handled; }

  std::unique_ptr<ports::StoredSession> stored_;
  std::unique_ptr<ports::Line> line_;
  const Options& options_;
  Inbox inbox_;
  order::InputHorizon::Source source_;
  std::size_t out_ = 0;
  std::uint64_t state_changes_ = 0;
  Time unread_since_ = kNever;  // Input that a pause has kept from being read is no older.
  bool timer_is_due_ = false;
  bool aside_ = false;
};

}  // namespace holdfast::engine
