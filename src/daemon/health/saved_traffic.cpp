#include "daemon/health/saved_traffic.hpp"

#include "daemon/health/notes.hpp"

namespace holdfast::daemon {

std::filesystem::path traffic_path(const Config& config) { return config.beside_socket("traffic"); }

TrafficByService read_traffic(const Config& config) {
  std::istringstream words = read_note(traffic_path(config));
  TrafficByService all;
  std::string service;
  for (Traffic::Sample each; words >> service >> each.time >> each.totals.requests >>
                             each.totals.replies >> each.totals.hang_ups >>
                             each.totals.watched_requests >> each.unanswered;) {
    all[service].note(each.time, each.totals, each.unanswered);
  }
  for (auto& [name, traffic] : all) traffic.count_on();
  return all;
}

void save_traffic(const Config& config, const TrafficByService& traffic) {
  std::string text;
  for (const auto& [service, its] : traffic) {
    for (const auto& [time, totals, unanswered] : its.outline()) {
      text += fmt::format("{} {} {} {} {} {} {}\n", service, time, totals.requests, totals.replies,
                          totals.hang_ups, totals.watched_requests, unanswered);
    }
  }
  write_note(traffic_path(config), text);
}

}  // namespace holdfast::daemon
