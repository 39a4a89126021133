#include "terminals/stopwatch.hpp"

#include <algorithm>

namespace drill {
namespace {

constexpr Nanos kPatience = 200 * kMillisecond;
constexpr Nanos kCountPeriod = 25 * kMillisecond;
constexpr Nanos kNotBusy = -1;

}  // namespace

Stopwatch::Stopwatch(const Setting& setting, std::uint32_t host) : setting_(setting), host_(host) {}

std::size_t Stopwatch::add(const Session& session) {
  sessions_.push_back(&session);
  waiting_since_.push_back(kNever);
  return sessions_.size() - 1;
}

void Stopwatch::record(const Lap& lap, Histogram Mark::Result::* times, Nanos time) const {
  setting_.for_results(lap.mark, host_, [&](Mark::Result& result) { (result.*times).add(time); });
}

void Stopwatch::count(const Lap& lap, std::int64_t waiting) const {
  setting_.for_results(lap.mark, host_, [&](Mark::Result& result) { result.waiting += waiting; });
}

void Stopwatch::update(std::size_t index) {
  const Session& session = *sessions_[index];
  if (session.last_progress() > waiting_since_[index]) {
    if (session.last_progress() - waiting_since_[index] > kResumeLimit) {
      setting_.board.waits.add(
          {session.flow(), waiting_since_[index], session.last_progress(), host_});
    }
    for (Lap& lap : laps_) {
      progressed(lap, index, session.last_progress());
      catch_up(lap, index, session.last_progress());
    }
  }
  waiting_since_[index] = session.state() == Session::State::finished
                              ? kNever
                              : std::max(session.oldest_due(), session.last_progress());
}

void Stopwatch::progressed(Lap& lap, std::size_t index, Nanos time) {
  if (!lap.longest.empty() && setting_.traffic.read_pause_for_s == 0) {
    const Nanos since = std::max<Nanos>(waiting_since_[index], lap.mark.began);
    lap.longest[index] = std::max(lap.longest[index], time - since);
  }
  const auto found = lap.waiting.find(index);
  if (found == lap.waiting.end()) return;
  if (sessions_[index]->bytes_read() > found->second.arrived) {
    record(lap, &Mark::Result::resume, time - back(lap));
  } else if (sessions_[index]->oldest_due() > back(lap)) {
    count(lap, -1);  // The old gateway had answered after all.
    lap.behind.erase(index);
  } else {
    return;
  }
  lap.waiting.erase(found);
}

void Stopwatch::catch_up(Lap& lap, std::size_t index, Nanos time) {
  const auto found = lap.behind.find(index);
  if (found == lap.behind.end() || lap.waiting.contains(index)) return;
  const Session& session = *sessions_[index];
  Behind& behind = found->second;
  if (behind.second_reply && session.replies() >= behind.replies_before + 2) {
    record(lap, &Mark::Result::second_reply,
           behind.has_first_reply ? time - waiting_since_[index] : 0);
    behind.second_reply = false;
  }
  behind.has_first_reply = true;
  if (behind.backlog && session.oldest_due() > back(lap)) {
    record(lap, &Mark::Result::backlog, time - back(lap));
    behind.backlog = false;
  }
  if (!behind.second_reply && !behind.backlog) lap.behind.erase(found);
}

// A second reply that is owed counts with its wait so far. A backlog counts as never cleared.
void Stopwatch::stop_following(Lap& lap, Nanos time) {
  for (const auto& [index, behind] : lap.behind) {
    if (behind.second_reply && waiting_since_[index] < time) {
      record(lap, &Mark::Result::second_reply, time - std::max(waiting_since_[index], back(lap)));
    }
  }
  lap.behind.clear();
}

void Stopwatch::tick(Nanos time) {
  const Board& board = setting_.board;
  for (; marks_seen_ < board.mark_count && board.marks.at(marks_seen_).began != 0; ++marks_seen_) {
    if (host_ >= board.marks.at(marks_seen_).struck) continue;
    for (Lap& lap : laps_) {
      if (!lap.sampled) continue;
      report_stalls(lap, time);  // What follows is the new fault's doing.
      stop_following(lap, time);
    }
    laps_.push_back(
        {setting_.board.marks.at(marks_seen_), std::vector(sessions_.size(), kNotBusy)});
  }
  // Until one trip down the link has passed, replies can only be the old gateway's.
  const Link& link = setting_.traffic.link;
  const Nanos one_way = from_millis((link.rtt_ms + link.jitter_ms) / 2);
  for (Lap& lap : laps_) {
    if (back(lap) == 0 || time < back(lap) + one_way) continue;
    if (!lap.sampled) find_waiting(lap);
    if (setting_.traffic.bulk) poll_uploads(lap, time);
    if (time > back(lap) + kStallWindow) report_stalls(lap, time);
  }
  laps_.remove_if([](auto& lap) {
    return lap.sampled && lap.longest.empty() && lap.waiting.empty() && lap.behind.empty();
  });
  if (time >= next_count_) count_waiting(time);
}

void Stopwatch::find_waiting(Lap& lap) {
  lap.sampled = true;
  if (setting_.reading_paused(back(lap))) return;
  const bool reads_lag = setting_.traffic.bulk || setting_.traffic.read_bytes_per_s != 0;
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    const Session& session = *sessions_[index];
    if (session.oldest_due() > back(lap) || session.lost_at() < lap.mark.began) continue;
    lap.behind[index] = {.replies_before = session.replies(), .second_reply = !reads_lag};
    lap.waiting[index] =
        reads_lag ? Stale{session.bytes_arrived(), session.bytes_transmitted()} : Stale{};
  }
  count(lap, std::ssize(lap.waiting));
}

// An upload has resumed once bytes that had never been sent are acknowledged.
void Stopwatch::poll_uploads(Lap& lap, Nanos time) {
  std::erase_if(lap.waiting, [&](const auto& entry) {
    const bool moved = sessions_[entry.first]->bytes_acknowledged() > entry.second.transmitted;
    if (moved) record(lap, &Mark::Result::resume, time - back(lap));
    return moved;
  });
}

void Stopwatch::report_stalls(Lap& lap, Nanos time) {
  for (std::size_t index = 0; index < lap.longest.size(); ++index) {
    const Nanos since = std::max<Nanos>(waiting_since_[index], lap.mark.began);
    const Nanos longest = std::max(lap.longest[index], time - since);
    if (longest > kNotBusy && setting_.traffic.read_pause_for_s == 0)
      record(lap, &Mark::Result::stall, longest);
  }
  lap.longest = {};
}

void Stopwatch::count_waiting(Nanos time) {
  const Nanos overdue = time - kPatience - from_millis(setting_.traffic.link.rtt_ms);
  const std::int64_t waiting =
      setting_.reading_paused(time)
          ? 0
          : std::ranges::count_if(waiting_since_, [&](Nanos since) { return since < overdue; });
  setting_.tally().waiting += waiting - std::exchange(counted_waiting_, waiting);
  next_count_ = time + kCountPeriod;
}

void Stopwatch::end_traffic(Nanos time) {
  for (Lap& lap : laps_) stop_following(lap, time);
}

void Stopwatch::close(Nanos time) {
  tick(time);
  for (Lap& lap : laps_) {
    if (!lap.sampled && back(lap) != 0) find_waiting(lap);
    report_stalls(lap, time);
  }
  count_waiting(time);
}

}  // namespace drill
