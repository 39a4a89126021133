#include "daemon/health/drains.hpp"

#include <mutex>

#include "daemon/health/notes.hpp"

namespace holdfast::daemon {

std::filesystem::path drains_path(const Config& config) { return config.beside_socket("drains"); }

Drains read_drains(const Config& config) {
  std::istringstream words = read_note(drains_path(config));
  Drains drains;
  std::string service;
  for (double rate = 0; words >> service >> rate;) drains[service] = rate;
  return drains;
}

void change_drains(const Config& config, const Drains& changes) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  Drains drains = changes;
  drains.merge(read_drains(config));
  std::string text;
  for (const auto& [service, rate] : drains) {
    if (rate > 0) text += fmt::format("{} {}\n", service, rate);
  }
  write_note(drains_path(config), text);
}

}  // namespace holdfast::daemon
