// All that the engine needs from the filter, the sockets and the version records.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <system_error>
#include <vector>

#include "ports/time.hpp"
#include "store/saved_session.hpp"

namespace holdfast::ports {

// One session's two streams, in the application's bytes, kept in a SavedSession. The application
// runs ahead of the disk, and the peer follows behind it. Nothing that befalls a session throws.
class Line {
 public:
  enum class Phase : std::uint8_t {
    loaded,  // It has not been judged, so it may not be changed.
    held,    // Its version record has admitted it, and it has no socket.
    open,
    ended,
  };

  virtual ~Line() = default;

  [[nodiscard]] virtual Phase phase() const = 0;
  // Why it has ended. Errc::stale_store means that another copy of the store got further with it.
  [[nodiscard]] virtual std::error_code error() const = 0;
  [[nodiscard]] virtual bool is_upstream() const = 0;

  // Adds what has arrived to input(). Returns a time before which none of that came, or kNever if
  // there was nothing.
  virtual Time read() = 0;
  [[nodiscard]] virtual std::string_view input() const = 0;
  [[nodiscard]] virtual bool input_ended() const = 0;
  virtual void consume(std::size_t size) = 0;
  // While it is paused, the peer's window grows no further.
  virtual void pause_input(bool paused) = 0;

  [[nodiscard]] virtual bool output_ended() const = 0;
  virtual void send(std::string_view bytes) = 0;
  virtual void end_output() = 0;
  // Resets the connection at once.
  virtual void abort() = 0;

  // Brings its SavedSession up to date, under a new version, for the batch that is about to start.
  virtual void save() = 0;
};

// Calls take many lines at once, since many share one system call.
class Wire {
 public:
  virtual ~Wire() = default;

  // Both keep the line's streams in `session`, which must outlive it.
  virtual std::unique_ptr<Line> load(store::SavedSession& session) = 0;
  // A connection that was accepted or dialled, or null. It gives `session` its id.
  virtual std::unique_ptr<Line> take_new(store::SavedSession& session) = 0;

  // Judges those that are loaded, and splices those that are held. Some may stay as they were.
  virtual void resume(std::span<Line* const> lines) = 0;
  // Their last save() is durable. Confirms its version, acknowledges its input and sends its
  // output.
  virtual void release(std::span<Line* const> lines) = 0;
  // The sessions that have something to read, have changed phase or were unpaused since the last
  // call.
  virtual std::vector<std::uint64_t> take_news() = 0;
};

}  // namespace holdfast::ports
