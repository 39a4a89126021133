#include "daemon/health/events.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>

namespace holdfast::daemon {
namespace {

struct Wording {
  const char* name;
  const char* sentence;  // {0} is the process, and {1} the duration.
};

constexpr std::array<Wording, static_cast<std::size_t>(EventKind::daemon_started) + 1> kWordings{{
    {"frozen",
     "process {0} was frozen for {1}: stopped, starved, or stuck in a callback or a write"},
    {"slow_sync", "the disk took {1} for one sync of process {0}"},
    {"slow_handling", "messages waited for the application in process {0} for {1}"},
    {"no_commits", "process {0} committed nothing for {1}, although input waited"},
    {"held_back", "new connections in process {0} waited {1} for earlier input of their addresses"},
    {"set_aside",
     "process {0} set events aside or tried them apart for {1}, because earlier processes died "
     "with them"},
    {"owner_started", "process {0} took the store"},
    {"owner_died", "process {0} died, and its sessions were held"},
    {"owner_left", "process {0} gave up the store, and its sessions were held"},
    {"owner_replaced", "the store was taken from process {0}"},
    {"recovery", "sessions were held for up to {1}"},
    {"pacing", "first replies were paced for {1}, to spare the link"},
    {"drain", "an operator began a drain, which closes sessions in order"},
    {"daemon_started", "the daemon started, and knows of no stall while it was away"},
}};

// The closing dot shows that the line is whole.
std::string format_line(const Event& event) {
  return fmt::format("{} {} {} {} {} {:016x} {} .\n", event.began, event.service,
                     name_of(event.kind), event.duration, event.is_over ? "over" : "open",
                     event.store_id, event.pid);
}

std::optional<Event> parse_line(const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit(line, ' ');
  Event event;
  if (words.size() != 8 || words[7] != "." || !absl::SimpleAtoi(words[0], &event.began) ||
      !absl::SimpleAtoi(words[3], &event.duration) ||
      !absl::SimpleHexAtoi(words[5], &event.store_id) || !absl::SimpleAtoi(words[6], &event.pid)) {
    return std::nullopt;
  }
  const auto* const wording = std::ranges::find(kWordings, words[2], &Wording::name);
  if (wording == kWordings.end()) return std::nullopt;
  event.kind = static_cast<EventKind>(wording - kWordings.begin());
  event.service = words[1];
  event.is_over = words[4] == "over";
  return event;
}

}  // namespace

const char* name_of(EventKind kind) { return kWordings.at(static_cast<u8>(kind)).name; }

std::string explain(const Event& event) {
  const std::string length =
      fmt::format("{}{:.2f} s", event.is_over ? "" : "at least ", seconds(event.duration));
  return fmt::format(fmt::runtime(kWordings.at(static_cast<u8>(event.kind)).sentence), event.pid,
                     length);
}

void EventLog::record(const Event& event) { lines_.add(format_line(event)); }

std::vector<Event> EventLog::read(Millis since, const std::vector<Event>& latest) {
  std::vector<Event> events;
  std::map<std::tuple<EventKind, std::string, u64, Millis>, std::size_t> open;
  const auto take = [&](const Event& event) {
    if (event.ended() < since) return;
    const std::tuple key{event.kind, event.service, event.store_id, event.began};
    if (const auto earlier = open.find(key); earlier != open.end()) {
      if (!events[earlier->second].is_over) events[earlier->second] = event;
      return;
    }
    if (!event.is_over) open[key] = events.size();
    events.push_back(event);
  };
  lines_.read([&](const std::string& line) {
    if (const auto event = parse_line(line)) take(*event);
  });
  std::ranges::for_each(latest, take);
  std::ranges::stable_sort(events, {}, &Event::began);
  return events;
}

}  // namespace holdfast::daemon
