#include "daemon/datapath/saved_marks.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/file.hpp"
#include "control/copy_marks.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSize = control::RecordHeader::kBytes - control::RecordHeader::kMarksAt;
constexpr const char* kExtension = ".marks";
constexpr std::string_view kDebtors = "debtors";
constexpr const char* kAnyAddress = "*";

// It follows the marks. A file that comes from a backup has another's.
std::string stamp_of(const fs::path& path) {
  return fmt::format("{:016x}", birth_time(AT_FDCWD, path));
}

}  // namespace

SavedMarks SavedMarks::of(const ServiceConfig& service, std::string marks) {
  const bool is_any = service.address.ip == Address().ip;
  return {std::move(marks), is_any ? kAnyAddress : Address{service.address.ip}.to_string(),
          service.ports};
}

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
  words >> saved.address;
  saved.ports.assign(std::istream_iterator<u16>(words), std::istream_iterator<u16>());
  // A write leaves the end of a longer text in place, so only this line counts.
  if (std::getline(stream, line) && line.starts_with(kDebtors)) {
    std::istringstream pairs(line.substr(kDebtors.size()));
    u64 id = 0;
    char equals = 0;
    for (protocol::Millis time = 0; pairs >> id >> equals >> time;) saved.debtors[id] = time;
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
  std::string text =
      fmt::format("{} {} {}\n{}", stamp_of(file), address, fmt::join(ports, " "), kDebtors);
  for (const auto& [id, time] : debtors) text += fmt::format(" {}={}", id, time);
  write_at(copy.get(), marks + text + '\n', 0);
  if (sync) sync_data(copy.get(), file.native());
}

// Two services cannot have one port of one address at once. Without a port they may be neighbours.
bool SavedMarks::belong_with(const SavedMarks& heirs) const {
  const bool may_be_it = control::are_empty_or_overlap(heirs.marks, marks);
  if (address.empty()) return may_be_it;
  if (address != heirs.address && address != kAnyAddress && heirs.address != kAnyAddress)
    return false;
  if (ports.empty() && heirs.ports.empty()) return may_be_it;
  return std::ranges::find_first_of(ports, heirs.ports) != ports.end();
}

}  // namespace holdfast::daemon
