#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <system_error>
#include <vector>

#include "engine/event.hpp"
#include "holdfast/framing.hpp"
#include "order/arrivals.hpp"
#include "ports/journal.hpp"
#include "ports/wire.hpp"

namespace holdfast::engine {

// A session's input, seen as messages and then the rest. Messages are given out in order, and may
// be done in any order. Each stays in the input until it is done or carried, so the end of the
// connection takes none away.
class Inbox {
 public:
  struct Message {
    std::uint64_t sequence;
    std::string_view bytes;
    std::string_view body;
    Time arrived;
  };
  // Of all of a store's inboxes.
  struct Load {
    std::uint64_t bytes = 0;  // In messages that are not done.
    std::size_t awaited = 0;  // See Engine::awaited().
  };

  // Takes the carried messages out of `stored`.
  Inbox(ports::Line& line, ports::StoredSession& stored, ports::Journal& journal, Load& load);

  // The line has read more, none of which came before that time.
  void has_read(Time since);
  // The input that follows the messages.
  [[nodiscard]] std::string_view rest() const { return line_.input().substr(framed_bytes()); }
  [[nodiscard]] std::uint64_t rest_offset() const { return line_.consumed() + framed_bytes(); }
  // False once the rest has been found to be only a part of a message.
  [[nodiscard]] bool rest_is_new() const { return rest_is_new_; }
  void renew_rest() { rest_is_new_ = !rest().empty(); }
  // The application has taken so much of the rest by itself. If that is nothing, it needs more.
  void take_rest(std::size_t size);
  // Looks for one more message. Throws what the framing's function does, with nothing changed.
  std::error_code frame(const Framing& framing);
  // Frames nothing, but the rest is no longer new if it is only a part of a message.
  void peek(const Framing& framing);
  // That has found something else, which frame() will find again.
  [[nodiscard]] bool has_peeked() const { return peeked_at_ == rest_offset(); }

  // The first message that is neither out nor done.
  [[nodiscard]] std::optional<Message> next() const;
  // The same, but this process has not given it out before.
  [[nodiscard]] std::optional<Message> next_fresh() const;
  // REQUIRES: it is not done.
  [[nodiscard]] Message message(std::uint64_t sequence) const;
  void give(std::uint64_t sequence);
  void take_back(std::uint64_t sequence);
  void finish(std::uint64_t sequence);
  // The messages in the input that were never given out become part of the rest again.
  void unframe();
  // So do those that are out.
  void recall();

  // Of the messages that are not done.
  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] bool lacks_a_message() const { return lacks_a_message_; }
  // Input that a batch has saved as waiting is still there.
  [[nodiscard]] bool was_waiting() const { return line_.consumed() < saved_waiting_end_; }
  // The arrival of the oldest message that is not done, or else of the rest if that is new.
  [[nodiscard]] Time waiting_since() const {
    return count_ > 0 || rest_is_new_ ? first_arrival() : kNever;
  }
  [[nodiscard]] Time first_arrival() const;

  // The next batch need not wait for any of its messages.
  void stop_awaiting();
  // Has each message stored by itself, so that damage to one spares the others and the session.
  void carry_all();
  // Brings the Progress up to date.
  void save();

 private:
  struct Framed {
    std::uint64_t end;  // As Line::consumed() counts.
    std::uint32_t size;
    std::uint32_t body_offset;
    std::uint32_t body_size;
    bool done;
    Time arrived;
  };
  // Few sessions ever need these.
  struct Stragglers {
    std::map<std::uint64_t, ports::Carried> carried;
    std::set<std::uint64_t> returned;
  };

  [[nodiscard]] std::size_t framed_count() const { return framed_.size() - first_; }
  [[nodiscard]] std::size_t framed_bytes() const {
    return framed_count() == 0 ? 0 : framed_.back().end - line_.consumed();
  }
  [[nodiscard]] std::size_t index_of(std::uint64_t sequence) const;
  [[nodiscard]] Time first_arrival_in_input() const;
  Stragglers& stragglers();
  void count_in(std::size_t size);
  void count_out(std::uint64_t sequence, std::size_t size);
  // The first message leaves the input, and is carried unless it is done.
  void settle_first();

  ports::Line& line_;
  ports::StoredSession& stored_;
  ports::Journal& journal_;
  Load& load_;
  std::vector<Framed> framed_;
  std::size_t first_ = 0;  // Those before this index have left the input.
  std::unique_ptr<Stragglers> stragglers_;
  order::Arrivals arrivals_;
  std::uint64_t peeked_at_ = UINT64_MAX;
  std::uint64_t last_given_ = 0;
  std::uint64_t last_unawaited_ = 0;
  std::uint64_t saved_waiting_end_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint32_t count_ = 0;
  std::uint32_t awaited_ = 0;
  std::uint32_t searched_ = 0;  // So much of the rest has no message.
  bool rest_is_new_ = false;
  bool lacks_a_message_ = false;
};

}  // namespace holdfast::engine
