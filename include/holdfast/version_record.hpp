#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <system_error>

namespace holdfast {

// What the application has made durable about a session. Offsets count a stream's bytes from the
// start of the session, across crashes.
struct Position {
  std::uint64_t input = 0;         // Input below this is durable.
  std::uint64_t output_begin = 0;  // Output in [output_begin, output_end) can be written again.
  std::uint64_t output_end = 0;    // No less than anything ever written.
  bool input_ended = false;
  bool output_ended = false;  // Write the rest, then call end_output() again.
  std::uint64_t version = 0;  // From VersionRecord::next_version(), or zero for none.
};

// The owner's hold on a session's version record, which lies outside the store and the filter's
// table. The session resumes only from a store that has the last confirmed version, or a later one
// from the same owner. So for each change to the session, however small:
//
//   position.version = record.next_version();
//   ...                                        // save the change with that version, and sync
//   if (!record.confirm(position)) ...         // only now commit, write, or tell anyone else
//
// No call here makes a system call or takes a lock, and none needs a socket. Copies are the same
// hold. Use it from one thread at a time, the one that uses its Session.
class VersionRecord {
 public:
  class Impl;
  // Holds nothing, and can only be tested and assigned to.
  VersionRecord() = default;
  explicit VersionRecord(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}
  explicit operator bool() const { return impl_ != nullptr; }

  // Higher than every version of this session that any owner has been given.
  std::uint64_t next_version();

  // The state with that version is durable, and reaches that far. Repeating the call, or passing
  // over versions, is harmless. After an error release nothing. Errc::fenced means that the session
  // has been loaded again, and Errc::bad_position that the version is not from next_version(). If
  // session_ended(error), abort or abandon the session.
  [[nodiscard]] std::error_code confirm(const Position& position) noexcept;

  // For a session that was just accepted or connected: nothing will be committed or written until
  // a version is confirmed. It then survives the loss of the table even before its first save.
  void promise_versions() noexcept;

  // Whether input was confirmed in the last 30 s, and no output since. A drain waits for that.
  [[nodiscard]] bool may_await_answer(std::chrono::steady_clock::time_point now) const;

  // For the library. With TLS, TCP's offsets do not tell a request from a handshake, so it also
  // gives those of the clear text, at the last call and now.
  [[nodiscard]] std::error_code confirm(const Position& position, const Position& clear_before,
                                        const Position& clear_after) noexcept;
  // For the library, before it sends output with no socket. False unless a later table could tell
  // from the record what may have been sent.
  [[nodiscard]] bool cover_output(const Position& stored) const;
  // For the library. After a table loss, the peer takes no window from the SEQs of these bands.
  void keep_seq_bands(std::uint16_t bands) const;
  [[nodiscard]] Impl& impl() const { return *impl_; }

 private:
  std::shared_ptr<Impl> impl_;
};

}  // namespace holdfast
