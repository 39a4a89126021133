#pragma once

#include <deque>
#include <map>
#include <thread>

#include "judge/acknowledgments.hpp"
#include "judge/packet_kinds.hpp"
#include "judge/segment_log.hpp"
#include "judge/silence.hpp"
#include "judge/zero_windows.hpp"
#include "watch/watcher.hpp"

namespace drill {

// Only the counters may be read while the judge runs.
struct WireFindings {
  struct Disturbance {
    Nanos time = 0;
    std::string description;
    bool is_reset = false;
  };

  Examples early_acks;
  std::map<std::uint32_t, Disturbance> disturbances;  // By flow.
  ZeroWindows zero_windows;                           // Of the classes that have a user time-out.
  std::map<const Mark*, PacketCounts> packets;        // In the first seconds after each return.
  // The terminals' retransmissions in the second before each return, by class.
  std::map<const Mark*, std::map<std::size_t, double>> retries_per_s;
  Counter segments_checked{};
  Counter flows_stored{};
};

// Feeds the checkers that look at packets, on a thread of its own.
class WireJudge {
 public:
  // With no watchers, promise 1 is left to another machine. `log_file` may be empty.
  WireJudge(const Scenario& scenario, const Board& board, DelayLine& line,
            std::vector<Watcher*> watchers, const std::filesystem::path& log_file);

  // Judges what is left. The findings are final afterwards.
  void finish();
  [[nodiscard]] const WireFindings& findings() const { return findings_; }

 private:
  void catch_up();
  void see(const Sighting& sighting);
  void count(const Sighting& sighting);
  void note_retries(const Mark& mark);

  const Scenario& scenario_;
  const Board& board_;
  DelayLine& line_;
  std::vector<Watcher*> watchers_;
  std::unique_ptr<SegmentLog> log_;
  AckChecker acks_{line_.flows()};
  SilenceChecker silence_{scenario_.gateway.tls != TlsVersion::none};
  PacketSorter sorter_;
  std::deque<Sighting> retries_;  // Those of the last second.
  WireFindings findings_;
  std::jthread thread_;
};

}  // namespace drill
