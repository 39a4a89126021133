// The copies of the stores' marks in state_dir, one file for each service. They outlast the boot,
// the filter and the service, since the stores do, and nothing else tells those from their backups.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "daemon/config/config.hpp"

namespace holdfast::daemon {

struct SavedMarks {
  static std::filesystem::path path(const Config& config, const std::string& service);
  // Nothing if there is no such file, or it comes from a backup.
  static std::optional<SavedMarks> read(const Config& config, const std::string& service);
  // The services that have such a file, and are no longer in `config`.
  static std::vector<std::string> former_services(const Config& config);
  static void remove_if_empty(const Config& config, const std::string& service);

  void write(const Config& config, const std::string& service, bool sync) const;
  // Whether `service` may be the one that these were saved for, under a new name.
  [[nodiscard]] bool may_belong_to(const ServiceConfig& service) const;
  bool operator==(const SavedMarks&) const = default;

  std::string marks;
  std::optional<std::vector<u16>> ports;  // Release 0.5.0 did not save them.
};

}  // namespace holdfast::daemon
