// The copies of the stores' marks in state_dir, one file for each service. They outlast the boot,
// the filter and the service, since the stores do, and nothing else tells those from their backups.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "daemon/config/config.hpp"
#include "daemon/datapath/debtors.hpp"

namespace holdfast::daemon {

struct SavedMarks {
  static SavedMarks of(const ServiceConfig& service, std::string marks);
  static std::filesystem::path path(const Config& config, const std::string& service);
  // Nothing if there is no such file, or it comes from a backup.
  static std::optional<SavedMarks> read(const Config& config, const std::string& service);
  // The services that have such a file, and are no longer in `config`.
  static std::vector<std::string> former_services(const Config& config);
  static void remove_if_empty(const Config& config, const std::string& service);

  void write(const Config& config, const std::string& service, bool sync) const;
  // Whether the service that has those may be the one that had these, under a new name.
  [[nodiscard]] bool belong_with(const SavedMarks& heirs) const;
  bool operator==(const SavedMarks&) const = default;

  std::string marks;
  std::string address;  // It is empty if release 0.5.0 saved them, which noted no ports either.
  std::vector<u16> ports;
  Debtors debtors;
};

}  // namespace holdfast::daemon
