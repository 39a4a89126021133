#include "judge/wire_judge.hpp"

#include <algorithm>

namespace drill {

WireJudge::WireJudge(const Scenario& scenario, const Board& board, DelayLine& line,
                     std::vector<Watcher*> watchers, const std::filesystem::path& log_file)
    : scenario_(scenario),
      board_(board),
      line_(line),
      watchers_(std::move(watchers)),
      log_(log_file.empty() ? nullptr : std::make_unique<SegmentLog>(scenario, log_file)),
      thread_([this](const std::stop_token& stop) {
        run_first();  // The gateway would block on a full pipe.
        for (; !stop.stop_requested(); nap(2 * kMillisecond)) catch_up();
      }) {}

void WireJudge::finish() {
  thread_ = {};
  catch_up();
  log_.reset();
}

// A sync is reported before the gateway can act on it. Taking the sightings first therefore means
// that every sync which could justify one of them is already in the pipe.
void WireJudge::catch_up() {
  const std::vector<Sighting> sightings = line_.take_sightings();
  std::vector<Synced> syncs;
  for (Watcher* watcher : watchers_) std::ranges::copy(watcher->take_syncs(), back_inserter(syncs));
  acks_.add_syncs(syncs);
  for (const Sighting& sighting : sightings) see(sighting);
  findings_.flows_stored = acks_.flows_stored();
  findings_.segments_checked = acks_.segments_checked();
}

void WireJudge::see(const Sighting& sighting) {
  const auto describe = [&](const std::string& wrong) {
    return fmt::format("{} at {:.3f} s: {}", name_of(sighting.flow, scenario_),
                       board_.start == 0 ? 0 : to_seconds(sighting.time - board_.start), wrong);
  };
  if (log_) log_->add(sighting, board_.start);
  if (const std::string wrong = acks_.see(sighting); !wrong.empty() && !watchers_.empty()) {
    findings_.early_acks.add(describe(wrong));
  }
  if (const std::string wrong = silence_.see(sighting); !wrong.empty()) {
    findings_.disturbances[sighting.flow.key()] = {sighting.time, describe(wrong),
                                                   (sighting.segment.flags & kRst) != 0};
  }
  if (scenario_.classes.at(sighting.flow.class_index).tcp.user_timeout_s > 0) {
    findings_.zero_windows.see(sighting);
  }
  count(sighting);
}

void WireJudge::count(const Sighting& sighting) {
  constexpr Nanos kCounted = 5 * kSecond;
  const PacketKind kind = sorter_.see(sighting);
  if (board_.mark_count == 0) return;
  const Mark& mark = board_.marks.at(board_.mark_count - 1);
  if (mark.back == 0 || sighting.time < mark.back) {
    if (sighting.from_gateway || kind != PacketKind::retransmission) return;
    retries_.push_back(sighting);
    while (retries_.front().time < sighting.time - kSecond) retries_.pop_front();
  } else if (sighting.time <= mark.back + kCounted) {
    note_retries(mark);
    findings_.packets[&mark].at(sighting.from_gateway ? 1 : 0).at(static_cast<std::size_t>(kind)) +=
        sighting.segment.count;
  }
}

void WireJudge::note_retries(const Mark& mark) {
  for (; !retries_.empty(); retries_.pop_front()) {
    const Sighting& retry = retries_.front();
    if (retry.time < mark.back - kSecond) continue;
    findings_.retries_per_s[&mark][retry.flow.class_index] += retry.segment.count;
  }
}

}  // namespace drill
