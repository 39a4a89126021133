#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "engine/event.hpp"
#include "holdfast/framing.hpp"
#include "ports/journal.hpp"
#include "ports/wire.hpp"

namespace holdfast::engine {

// A session's input, seen as messages. They are given out in order and may be done in any order.
// Each stays in the input, where it was acknowledged, until it and all before it are done. So no
// message is stored twice, and the end of the connection takes none away.
class Inbox {
 public:
  struct Message {
    std::uint64_t sequence;
    std::string_view bytes;
    Time arrived;
  };

  Inbox(ports::Line& line, ports::Progress& progress, const Framing& framing);

  // The line has read more, none of which came before that time.
  void has_read(Time since);

  // The first message that is neither out nor done.
  [[nodiscard]] std::optional<Message> next() const;
  void give(std::uint64_t sequence);
  void take_back(std::uint64_t sequence);
  void finish(std::uint64_t sequence);
  // Drops the messages that have never been given out, and all later input.
  void close();

  // Whether every whole message is done.
  [[nodiscard]] bool empty() const { return framed_.empty(); }
  // The wanted input that follows the messages which have been found so far.
  [[nodiscard]] std::string_view unframed() const;
  // That can never become a message.
  [[nodiscard]] bool is_malformed() const { return malformed_; }
  // When the oldest whole message that is not done arrived.
  [[nodiscard]] Time waiting_since() const { return empty() ? kNever : framed_.front().arrived; }

  // Brings the Progress up to date.
  void save();

 private:
  enum class State : std::uint8_t { fresh, out, returned, done };
  struct Framed {
    std::uint64_t end;  // Offsets count from the start of the input as it was loaded.
    std::uint32_t size;
    State state;
    Time arrived;
  };
  struct Read {
    std::uint64_t end;
    Time since;
  };

  Framed& at(std::uint64_t sequence);
  [[nodiscard]] std::uint64_t framed_end() const {
    return empty() ? consumed_ : framed_.back().end;
  }
  [[nodiscard]] bool wants_more() const {
    return progress_.settled + framed_.size() < progress_.last_wanted;
  }
  void add(std::uint32_t size, State state);
  void consume(std::size_t size);
  void look_ahead();

  ports::Line& line_;
  ports::Progress& progress_;
  const Framing& framing_;
  std::vector<Framed> framed_;  // Only the last can be fresh.
  std::vector<Read> reads_;     // Those that reach past the last of them.
  std::uint64_t consumed_ = 0;
  std::size_t searched_ = 0;
  bool malformed_ = false;
};

}  // namespace holdfast::engine
