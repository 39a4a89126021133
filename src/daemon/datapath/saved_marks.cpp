#include "daemon/datapath/saved_marks.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/file.hpp"
#include "control/record_layout.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSize = control::RecordHeader::kBytes - control::RecordHeader::kMarksAt;
constexpr const char* kExtension = ".marks";

// It follows the marks. A file that comes from a backup has another's.
std::string stamp_of(const fs::path& path) {
  return fmt::format("{:016x}", birth_time(AT_FDCWD, path));
}

}  // namespace

fs::path SavedMarks::path(const Config& config, const std::string& service) {
  return config.state_dir / (service + kExtension);
}

std::optional<SavedMarks> SavedMarks::read(const Config& config, const std::string& service) {
  const fs::path file = path(config, service);
  std::ifstream stream(file);
  if (!stream) return std::nullopt;
  SavedMarks saved{std::string(kSize, '\0')};
  std::string line;
  std::getline(stream.read(saved.marks.data(), kSize), line);
  std::istringstream words(line);
  if (std::string stamp; words >> stamp && stamp != stamp_of(file)) {
    log("ignoring {}, which is a copy and may be out of date", file.native());
    return std::nullopt;
  }
  if (std::string heading; words >> heading) {
    saved.ports.emplace(std::istream_iterator<u16>(words), std::istream_iterator<u16>());
  }
  return saved;
}

std::vector<std::string> SavedMarks::former_services(const Config& config) {
  std::vector<std::string> names;
  std::error_code unreadable;
  for (const auto& entry : fs::directory_iterator(config.state_dir, unreadable)) {
    std::string name = entry.path().stem();
    if (entry.path().extension() == kExtension &&
        std::ranges::count(config.services, name, &ServiceConfig::name) == 0) {
      names.push_back(std::move(name));
    }
  }
  return names;
}

void SavedMarks::remove_if_empty(const Config& config, const std::string& service) {
  const fs::path file = path(config, service);
  if (read_file(AT_FDCWD, file).find_first_not_of('\0') >= kSize) fs::remove(file);
}

void SavedMarks::write(const Config& config, const std::string& service, bool sync) const {
  const fs::path file = path(config, service);
  const UniqueFd copy = open_file(AT_FDCWD, file, O_WRONLY | O_CREAT | O_NOFOLLOW);
  const std::string places = ports ? fmt::format(" ports {}", fmt::join(*ports, " ")) : "";
  write_at(copy.get(), marks + stamp_of(file) + places + "\n", 0);
  if (sync) sync_data(copy.get(), file.native());
}

bool SavedMarks::may_belong_to(const ServiceConfig& service) const {
  return !ports || *ports == service.ports ||
         std::ranges::find_first_of(*ports, service.ports) != ports->end();
}

}  // namespace holdfast::daemon
