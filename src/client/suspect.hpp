// The crash guard of a Stream. Its strikes (crash_watch.hpp) are kept in its version record. The
// strike for a death is added beforehand, and taken back if the process lives.
//
// A thread is taken to handle a Stream from the moment that it is shown that Stream's input until
// it turns to another, takes a snapshot, or finds that there is nothing to save. A snapshot that
// consumed input is being saved until it is confirmed or rolled back.
//
// A handler or a save also fails if the database does, or the whole release. So those strikes only
// set the Stream aside, and it has one last try once another Stream has saved something. Until
// then, its tries do not count. A death in a handler does count if this process has saved the
// Stream, which shows that the database works.
// It also counts after the time aside, since all others may wait for it. A Stream that has all its
// strikes is not reset at once: see conviction.hpp and trials.hpp.
//
// A save of several Streams does not show which is at fault, and the same batch would form after
// each restart. So those Streams are first staggered: each is shown its input at a random time, and
// only one that fails again and again in other company is set aside.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>

#include "client/conviction.hpp"
#include "client/trials.hpp"
#include "holdfast/version_record.hpp"

namespace holdfast::client {

class Suspect {
 public:
  using Clock = std::chrono::steady_clock;

  Suspect();
  Suspect(const Suspect&) = delete;
  Suspect& operator=(const Suspect&) = delete;
  // An exception may be taking the process down, so the strike stays if it is being saved, or if
  // this thread is handling it.
  ~Suspect();

  // For a record that this process has just taken. False if the session is to be reset.
  [[nodiscard]] bool admit(const VersionRecord& record);
  // Its input must not be shown yet. Only reconsider() ends that, which is due at look_again().
  [[nodiscard]] bool is_hidden() const { return is_set_aside() || stagger_.has_value(); }
  [[nodiscard]] bool is_set_aside() const { return aside_until_ || conviction_; }
  [[nodiscard]] Clock::time_point look_again() const;
  // A stagger runs only while it has a socket, since the rows may have been loaded long before.
  void reconsider(bool has_socket);

  // A death of the process now counts against it, in place of this thread's last suspect.
  void begin_handling();
  // These end that: for this Stream, whichever thread had it, and for this thread's last suspect.
  void end_handling();
  static void end_for_this_thread();
  // A save is `alone` while no other Stream's is under way, and its thread does nothing else.
  void begin_saving(bool alone);
  void end_saving();
  // A save has succeeded. One that has consumed some input clears it.
  void note_confirmed(bool consumed);

 private:
  struct Charge;

  bool admit(Conviction conviction);
  void try_if_due(Conviction conviction);

  std::shared_ptr<Charge> charge_;
  std::optional<Clock::time_point> aside_until_;
  std::optional<Clock::duration> stagger_;  // It follows any time aside.
  std::optional<Clock::time_point> shown_at_;
  std::optional<Conviction> conviction_;  // Until its try in this process.
  std::optional<Trials::Rank> rank_;      // Until it has passed that try.
  Clock::time_point loaded_at_;
  bool counted_ = false;  // Among the process's suspects.
};

}  // namespace holdfast::client
