#pragma once

#include <list>
#include <unordered_map>
#include <vector>

#include "terminals/session.hpp"

namespace drill {

// Times one process's sessions at one host through each Mark on the board.
class Stopwatch {
 public:
  Stopwatch(const Setting& setting, std::uint32_t host);

  // Returns the index by which update() knows it. Call it before anything else.
  std::size_t add(const Session& session);

  // Call after anything that may have changed the session.
  void update(std::size_t index);
  // Call every few milliseconds, once pending events have been handled.
  void tick(Nanos time);
  // The sessions are about to drop the requests that they have not made yet.
  void end_traffic(Nanos time);
  // The run is over.
  void close(Nanos time);

 private:
  // Bytes up to these positions were on their way before the gateway came back.
  struct Stale {
    std::uint64_t arrived = 0;
    std::uint64_t transmitted = 0;
  };
  // A session that was waiting at the return, until its second reply and its backlog are timed.
  struct Behind {
    std::uint64_t replies_before = 0;
    bool second_reply = true;
    bool backlog = true;
    bool has_first_reply = false;
  };
  struct Lap {
    Mark& mark;
    std::vector<Nanos> longest;  // Each session's longest wait. Emptied once it is reported.
    bool sampled = false;
    std::unordered_map<std::size_t, Stale> waiting;
    std::unordered_map<std::size_t, Behind> behind;
  };

  [[nodiscard]] Nanos back(const Lap& lap) const { return lap.mark.back_at.at(host_); }
  void record(const Lap& lap, Histogram Mark::Result::* times, Nanos time) const;
  void count(const Lap& lap, std::int64_t waiting) const;
  void progressed(Lap& lap, std::size_t index, Nanos time);
  void catch_up(Lap& lap, std::size_t index, Nanos time);
  void stop_following(Lap& lap, Nanos time);
  void find_waiting(Lap& lap);
  void poll_uploads(Lap& lap, Nanos time);
  void report_stalls(Lap& lap, Nanos time);
  void count_waiting(Nanos time);

  const Setting& setting_;
  std::uint32_t host_;
  std::vector<const Session*> sessions_;
  std::vector<Nanos> waiting_since_;  // Apart from the sessions, so that a scan is quick.
  std::list<Lap> laps_;
  std::size_t marks_seen_ = 0;
  std::int64_t counted_waiting_ = 0;
  Nanos next_count_ = 0;
};

}  // namespace drill
