// The crash guard of a Stream. Its strikes (crash_watch.hpp) are kept in its version record. The
// strike for a death is added beforehand, and taken back if the process lives.
//
// A thread is taken to work on a Stream from the moment that it is shown that Stream's input until
// it turns to another, takes a snapshot, or finds that there is nothing to save. If no other
// snapshot is outstanding, the work goes on until that one is confirmed.
//
// A save also fails if the database does. So those strikes only set the Stream aside, and it has
// one last try once another Stream has saved something, or a time has passed.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>

#include "holdfast/version_record.hpp"

namespace holdfast::client {

class Suspect {
 public:
  enum class Work : std::uint8_t { handling, saving };

  Suspect();
  Suspect(const Suspect&) = delete;
  Suspect& operator=(const Suspect&) = delete;
  // An exception may be taking the process down, so if this thread suspects it, its strike stays.
  ~Suspect();

  // For a record that this process has just taken. False if the session is to be reset.
  [[nodiscard]] bool admit(const VersionRecord& record, std::uint64_t loaded_version);
  // Its input must not be shown yet.
  [[nodiscard]] bool is_set_aside();

  // A death of the process now counts against it, in place of this thread's last suspect.
  void begin(Work work);
  // These end that: for this Stream, whichever thread had it, and for this thread's last suspect.
  void end();
  static void end_for_this_thread();
  // The same as end(), if that is the work.
  void end_of(Work work);
  // It has durably consumed some input.
  void note_progress();

 private:
  struct Charge;

  std::shared_ptr<Charge> charge_;
  std::optional<std::chrono::steady_clock::time_point> aside_until_;
  Work work_ = Work::handling;
  bool on_last_try_ = false;
};

}  // namespace holdfast::client
