// All that the engine needs from the filter, the sockets and the version records.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <system_error>
#include <vector>

#include "holdfast/health.hpp"
#include "ports/time.hpp"
#include "store/saved_session.hpp"

namespace holdfast::ports {

// One session's two streams, in the application's bytes, kept in a SavedSession. The application
// runs ahead of the disk, and the peer follows behind it. Nothing that befalls a session throws.
//
// read(), trim(), abort(), save() and the destructor are called on the loop's thread. The rest may
// also be called on a step's thread, under the shard's lock.
class Line {
 public:
  static constexpr std::uint64_t kNowhere = UINT64_MAX;

  enum class Phase : std::uint8_t {
    loaded,  // It has not been judged, so it may not be changed.
    held,    // Its version record has admitted it, and it has no socket.
    open,
    ended,
  };
  // Input from an outage may have to wait until it is known whether its sender has hung up.
  enum class Offer : std::uint8_t { now, later, never };
  // For its first input, among the connections of its peer's address.
  enum class Turn : std::uint8_t {
    unasked,
    waiting,
    ahead,  // It is read, although an earlier connection may have input that waits.
    granted,
  };
  // How the application stands with the input.
  struct Standing {
    Time owed_since = kNever;    // The arrival of the oldest that is read and waits to be handled.
    bool input_waits = false;    // Some of that is still in input(), and not stored by itself.
    bool set_aside = false;      // Nothing is to wait for this session's input.
    bool shuts_window = false;   // The peer's window is to grow no further.
    bool reads = true;           // Otherwise read() will not be called, although it is readable.
    bool input_is_over = false;  // Once a save() with this is durable, a finished socket may close.
    bool awaits_reply = false;   // A server outside gets what is stored, and may answer it at once.
  };
  class Keeper {
   public:
    // The peer has the output below that offset. Returns how much of it may be dropped.
    virtual std::uint64_t acknowledged(std::uint64_t offset) = 0;

   protected:
    ~Keeper() = default;
  };

  virtual ~Line() = default;

  [[nodiscard]] virtual Phase phase() const = 0;
  // Why it has ended, or could not be judged.
  [[nodiscard]] virtual std::error_code error() const = 0;
  // It is new, or its version record has shown the stored state to be current.
  [[nodiscard]] virtual bool was_admitted() const = 0;
  // False until a PROXY header and a TLS handshake are over, and for good if the session ends
  // first.
  [[nodiscard]] virtual bool is_established() const = 0;
  [[nodiscard]] virtual bool is_upstream() const = 0;
  [[nodiscard]] virtual bool is_protected() const = 0;
  [[nodiscard]] virtual bool peer_closed() const = 0;

  [[nodiscard]] virtual Turn turn() const { return Turn::granted; }
  // A later connection may have gone ahead of its input that came by then.
  [[nodiscard]] virtual Time overtaken_before() const { return Time::min(); }
  // False also while the input waits for its turn.
  [[nodiscard]] virtual bool readable() const = 0;
  // Reads once. Returns kNever if that leaves nothing to save, and otherwise a time before which
  // none of the new input came. The view of input() lasts until the next call that is not const, of
  // any line.
  virtual Time read(std::size_t most) = 0;
  // The earliest arrival of input that the socket or the filter still has, or kNever.
  [[nodiscard]] virtual Time unread_since() const = 0;
  struct Unread {
    Time since = kNever;          // No input that has yet to be read was written before then.
    Time backlog_since = kNever;  // Nor was any of its last backlog, which may have been read.
    Time seen_at{};               // When that was so, if later than the turn began.
    Time unheard_since = kNever;  // The date of a backlog that is no longer waited for.
    Time arrived_since = kNever;  // As `since`, for the input that has reached this host.
  };
  // Asks the filter. If the caller `waits` for a better answer, the peer may be asked too.
  virtual Unread ask_unread(bool /*waits*/) { return {unread_since()}; }
  // Its peer was waiting when it was spliced, so what arrives until then may date from the outage.
  [[nodiscard]] virtual Time backlog_until() const = 0;
  [[nodiscard]] virtual std::string_view input() const = 0;
  [[nodiscard]] virtual Offer offer() const = 0;
  [[nodiscard]] virtual bool input_ended() const = 0;
  // Its TLS records take far more room than the input that they carry.
  [[nodiscard]] virtual bool is_bloated() const = 0;
  // The offset of input().
  [[nodiscard]] virtual std::uint64_t consumed() const = 0;
  virtual void consume(std::size_t size) = 0;
  // Empties input() so that the peer is never acknowledged for it, unless it may be already. The
  // session is then reset once its peer has the FIN. Only on the loop's thread.
  virtual void refuse_input() {}
  // Follows each use of the line, so it is usually the same as before.
  virtual void set_standing(const Standing& standing) = 0;
  // Input that arrived at that time has led to a record.
  virtual void owe_records(Time arrived) = 0;

  [[nodiscard]] virtual bool output_ended() const = 0;
  // As in Connection.
  [[nodiscard]] virtual std::size_t room() const = 0;
  // After room() was zero: enough has left to be worth a callback. That is news.
  [[nodiscard]] virtual bool has_room_again() const = 0;
  // The output that is kept in memory, less what an earlier process may have delivered.
  [[nodiscard]] virtual std::uint64_t output_in_budget() const = 0;
  [[nodiscard]] virtual std::uint64_t unacknowledged() const = 0;
  virtual void send(std::string_view bytes) = 0;
  virtual void end_output() = 0;
  // Resets the connection at once, unless it has ended. The reason usually implies the cause.
  virtual void abort(std::error_code reason, std::optional<ResetCause> cause) = 0;

  // The keeper hears of each trim, and of the last acknowledgment before a socket closes.
  virtual void set_keeper(Keeper& keeper) = 0;
  [[nodiscard]] virtual bool encrypts() const = 0;
  // TCP's offset after all that was sent, or kNowhere if some of it will never leave.
  virtual std::uint64_t output_end() = 0;
  // Asks now how much the peer has acknowledged.
  virtual void trim() = 0;

  // Brings its SavedSession up to date for the batch that is about to start, under a new version if
  // it was admitted. REQUIRES: the phase is not `loaded`.
  virtual void save() = 0;
  // The session leaves the store with the next batch. Without this, a destroyed line stays held.
  virtual void forget() = 0;
};

// It judges and splices the lines that were loaded, in an order and at a pace of its own.
// The engine's side of the sessions that sleep. Such a session is in a sealed store, has nothing to
// do, and has no line until it is needed. Both calls skip any that does not sleep.
class Waker {
 public:
  // Has their lines loaded. The verdicts must follow before any event is given out.
  virtual void load(std::span<const std::uint64_t> sessions) = 0;
  // Has them loaded and judged, and takes the verdicts in.
  virtual void wake(std::span<const std::uint64_t> sessions) = 0;

 protected:
  ~Waker() = default;
};

class Wire {
 public:
  virtual ~Wire() = default;

  // Both keep the line's streams in `session`, which must outlive it. Null for a damaged ticket.
  virtual std::unique_ptr<Line> load(store::SavedSession& session) = 0;
  // In place of load(). If it agrees, it has the session woken when its peer speaks, and for its
  // splice.
  virtual bool let_sleep(const store::SavedSession& session, Waker& waker) = 0;
  // For lines that have just been loaded from sleep. It may also be called on a step's thread.
  virtual void judge_woken(std::span<const std::uint64_t> sessions) = 0;
  // A connection that was accepted or dialled, or null. It gives `session` its id and origin.
  virtual std::unique_ptr<Line> take_new(store::SavedSession& session) = 0;

  // Replaces `sessions` with those for which any call of Line may now give another answer, without
  // the engine's doing.
  virtual void take_news(std::vector<std::uint64_t>& sessions) = 0;
  // A verdict has shown that another copy of the store got further.
  [[nodiscard]] virtual bool found_stale_store() const = 0;
  // Every line that was loaded has had its first try at a splice.
  [[nodiscard]] virtual bool has_presented_all() const = 0;
  // Since the last call, a table that was moved or lost may have dropped any session's input.
  virtual bool may_have_dropped_input() { return false; }
  // As in WaitingInput. The second may also be called on a step's thread.
  virtual void note_hold_up(Time ended) = 0;
  [[nodiscard]] virtual Time doubt_until() const = 0;

  // These three come in this order for each batch. The next may start before the release, so that
  // the disk works while the replies go out.
  virtual void batch_starts() = 0;
  virtual void batch_is_durable() = 0;
  // Confirms the versions that it saved, acknowledges their input and sends their output. No
  // line's room() is to grow beyond `most_room`.
  virtual void release(std::size_t most_room) = 0;

  // Nothing waits for a batch or a sync.
  virtual void all_is_durable() = 0;
  // The reader of records has been offered all that are durable, or takes no more for now.
  virtual void reader_rests() = 0;
};

}  // namespace holdfast::ports
