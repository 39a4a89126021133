#include "daemon/sys/owner_files.hpp"

#include <fcntl.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/file.hpp"
#include "daemon/sys/files.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {

// The first is also what a word from another version reads as.
NLOHMANN_JSON_SERIALIZE_ENUM(Standing, {{Standing::fenced, "fenced"},
                                        {Standing::standby, "standby"},
                                        {Standing::active, "active"},
                                        {Standing::away, "away"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OwnerRecord, cookie, store_id, service, uid, pid,
                                                started, standing, recovered, keeps_held,
                                                first_records_id)

OwnerFiles::OwnerFiles(std::filesystem::path folder) : folder_(std::move(folder)) {
  make_directory(folder_);
}

std::filesystem::path OwnerFiles::path_of(u64 cookie) const {
  return folder_ / fmt::format("{}.json", cookie);
}

std::vector<OwnerRecord> OwnerFiles::load() const {
  std::vector<OwnerRecord> records;
  for (const auto& file : std::filesystem::directory_iterator(folder_)) {
    const auto json = nlohmann::json::parse(read_to_end(file.path()), nullptr, false);
    if (file.path().extension() == ".json" && json.is_object()) {
      records.push_back(json.get<OwnerRecord>());
    } else {
      std::filesystem::remove(file);  // Torn by a power cut, which its owner did not outlive.
    }
  }
  return records;
}

void OwnerFiles::save(const OwnerRecord& record) const {
  try {
    const std::string text = nlohmann::json(record).dump();
    // Owners rejoin all at once, and some file systems are slow to replace so many files.
    if (std::string kept; getline(std::ifstream(path_of(record.cookie)), kept) && kept == text)
      return;
    if (!std::filesystem::exists(folder_)) make_directory(folder_);
    // Not synced: a record has to outlive the daemon, and no owner outlives a power cut.
    const std::string draft = path_of(record.cookie).native() + ".new";
    write_at(open_file(AT_FDCWD, draft, O_WRONLY | O_CREAT | O_TRUNC).get(), text, 0);
    std::filesystem::rename(draft, path_of(record.cookie));
  } catch (const std::system_error& error) {
    log("cannot record an owner for the next daemon: {}", error.what());
    erase(record.cookie);  // An old record could revive a fenced owner.
  }
}

void OwnerFiles::erase(u64 cookie) const { unlink(path_of(cookie).c_str()); }

}  // namespace holdfast::daemon
