#include "daemon/datapath/records.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include "base/check.hpp"
#include "base/file.hpp"
#include "control/copy_marks.hpp"
#include "control/doubt.hpp"
#include "daemon/datapath/saved_marks.hpp"
#include "daemon/sys/files.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

namespace fs = std::filesystem;

constexpr off_t kTableStampAt = 64;
static_assert(kTableStampAt >= sizeof(control::RecordHeader) &&
              kTableStampAt + sizeof(u32) <= control::RecordHeader::kMarksAt);

// It fails only on a file that its application has cut short, and that is about to be replaced.
void write_stamp(const RecordFile& file, u32 stamp) {
  std::ignore = pwrite(file.fd(), &stamp, sizeof stamp, kTableStampAt);
}

// The socket's folder may be open to others, so only a file that root made there is taken.
UniqueFd open_existing(const fs::path& path) {
  UniqueFd file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file && (errno == ENOENT || errno == ELOOP)) return {};
  struct stat status{};
  check(file ? fstat(file.get(), &status) : -1, "opening {}", path.native());
  return S_ISREG(status.st_mode) && status.st_uid == 0 ? std::move(file) : UniqueFd();
}

// Owners may have the old file mapped, so it loses its name and is never emptied.
RecordFile create(const fs::path& path, u32 sessions,
                  const std::function<void(const RecordFile&)>& fill) {
  const std::string draft = path.native() + ".new";
  unlink(path.c_str());
  unlink(draft.c_str());
  try {
    RecordFile file = RecordFile::create(open_file(AT_FDCWD, draft, O_RDWR | O_CREAT | O_EXCL),
                                         boot_id(), sessions);
    fill(file);
    fs::rename(draft, path);
    return file;
  } catch (const std::system_error& error) {
    unlink(draft.c_str());
    fail("cannot make {}: {}", path.native(), error.what());
  }
}

RecordFile copy(const RecordFile& old, const fs::path& path) {
  const std::string draft = path.native() + ".new";
  unlink(draft.c_str());
  try {
    UniqueFd file = open_file(AT_FDCWD, draft, O_RDWR | O_CREAT | O_EXCL);
    const auto size = static_cast<off_t>(control::RecordHeader::offset_of(old.slots()));
    for (off_t at = 0; at < size;) {
      if (check(sendfile(file.get(), old.fd(), &at, size - at), "copying it") == 0) break;
    }
    auto copied = RecordFile::open(std::move(file), boot_id());
    if (!copied) fail("it has just been damaged");
    copied->take_over(old);
    fs::rename(draft, path);
    return std::move(*copied);
  } catch (const std::exception& error) {
    unlink(draft.c_str());
    fail("cannot renew {} for its new user: {}", path.native(), error.what());
  }
}

}  // namespace

fs::path user_path(const Config& config, const ServiceConfig& service) {
  return config.beside_socket(service.name + ".user");
}

std::optional<uid_t> last_user(const Config& config, const ServiceConfig& service) {
  const fs::path path = user_path(config, service);
  struct stat status{};
  std::error_code missing;
  uid_t uid = 0;
  const bool is_known = lstat(path.c_str(), &status) == 0 && status.st_uid == 0 &&
                        absl::SimpleAtoi(fs::read_symlink(path, missing).native(), &uid);
  return is_known ? std::optional(uid) : std::nullopt;
}

fs::path records_path(const Config& config, const ServiceConfig& service) {
  return config.beside_socket(service.name + ".records");
}

std::optional<std::string> last_marks(const Config& config, const std::string& service) {
  if (UniqueFd found = open_existing(records_path(config, {.name = service}))) {
    if (const auto file = RecordFile::open(std::move(found), boot_id())) return file->marks();
  }
  auto saved = SavedMarks::read(config, service);
  return saved ? std::optional(std::move(saved->marks)) : std::nullopt;
}

RecordFile Records::open_or_create(const Config& config, const ServiceConfig& service) {
  const fs::path path = records_path(config, service);
  const auto known = files_.find(service.name);
  UniqueFd found = known == files_.end()
                       ? open_existing(path)
                       : UniqueFd(check(fcntl(known->second->fd(), F_DUPFD_CLOEXEC, 3),
                                        "duplicating a descriptor"));
  const bool existed = found.get() >= 0;
  auto file = existed ? RecordFile::open(std::move(found), boot_id()) : std::nullopt;
  if (existed && !file) {
    log("replacing {}, which is damaged or from another boot: its sessions cannot be resumed",
        path.native());
    files_.erase(service.name);  // The new one may need its room.
  }
  if (file && debtors_.contains(service.name)) return std::move(*file);
  const auto saved = SavedMarks::read(config, service.name);
  Debtors& debtors =
      debtors_.try_emplace(service.name, saved ? saved->debtors : Debtors()).first->second;
  if (file) {
    // The last daemon may have died before it saved what it had noted here.
    const Millis word = header_word(file->fd(), control::HeaderWord::lapsed_since);
    if (word < -unlisted_before(debtors) && word >= -now()) {
      for (auto& [store, lost_at] : debtors) lost_at = -word;
    }
    return std::move(*file);
  }
  for (auto& [store, lost_at] : debtors) lost_at = now();
  return create(path, config.sizes.sessions, [&](const RecordFile& made) {
    if (saved) made.set_marks(saved->marks);
    if (existed) control::note_hold_up(made.fd());  // The old file may have told of one.
    set_header_word(made.fd(), control::HeaderWord::lapsed_since, -unlisted_before(debtors));
    write_stamp(made, table_stamp_);
  });
}

// A live owner still writes to the old file, so a copy of its records would soon be out of date. It
// moves them itself once it has the new one.
void Records::replace_if_deleted(const Config& config, const ServiceConfig& service,
                                 const std::set<u64>& served_stores) {
  const std::scoped_lock lock(changing_, mutex_);
  const auto known = files_.find(service.name);
  if (known == files_.end()) return;
  const RecordFile& old = *known->second;
  const fs::path path = records_path(config, service);
  struct stat open{};
  struct stat named{};
  check(fstat(old.fd(), &open), "examining {}", path.native());
  if (lstat(path.c_str(), &named) == 0 && named.st_ino == open.st_ino) return;
  const std::shared_ptr<const RecordFile> deleted = known->second;
  known->second =
      std::make_shared<RecordFile>(create(path, config.sizes.sessions, [&](const RecordFile& made) {
        made.set_marks(old.marks());
        set_header_word(made.fd(), control::HeaderWord::lapsed_since,
                        header_word(old.fd(), control::HeaderWord::lapsed_since));
        write_stamp(made, table_stamp_);
        control::set_doubt_seconds(made.fd(), service.doubt_seconds);
        control::note_hold_up(made.fd());  // Owners may still note one in the old file.
        made.copy_from(old, [&](const control::Record& record) {
          return !served_stores.contains(record.origin.store_id);
        });
      }));
  log("{} was deleted or replaced, and has been made again", path.native());
  for (const u64 store_id : served_stores) deleted_.push_back({service.name, store_id, deleted});
}

void Records::leave_to_owner(const std::string& service, u64 store_id) {
  const std::lock_guard lock(mutex_);
  for (Deleted& each : deleted_)
    each.is_left |= each.service == service && each.store_id == store_id;
}

void Records::close_emptied() {
  const std::lock_guard lock(mutex_);
  std::erase_if(deleted_, [](const Deleted& each) {
    if (!each.is_left) return false;
    bool is_empty = true;
    each.file->for_each(
        [&](u64 /*slot*/, u64 /*id*/, const std::optional<control::Record>& record) {
          is_empty &= !record || record->origin.store_id != each.store_id ||
                      record->state.ended != Reason::none;
        });
    return is_empty;
  });
}

void Records::rescue(const std::string& service, u64 store_id) {
  const std::scoped_lock lock(changing_, mutex_);
  const auto file = files_.find(service);
  std::erase_if(deleted_, [&](const Deleted& each) {
    if (each.service != service || each.store_id != store_id) return false;
    try {
      if (file == files_.end()) return true;
      file->second->take_from(*each.file, store_id);
    } catch (const std::system_error& error) {
      log("copying version records from a deleted file: {}", error.what());
    }
    return true;
  });
}

std::shared_ptr<const RecordFile> Records::provide(const Config& config,
                                                   const ServiceConfig& service) {
  const std::lock_guard lock(mutex_);
  try {
    RecordFile file = open_or_create(config, service);
    file.grow(config.sizes.sessions);
    control::set_doubt_seconds(file.fd(), service.doubt_seconds);
    problems_.erase(service.name);
    return files_[service.name] = std::make_shared<RecordFile>(std::move(file));
  } catch (const std::exception& error) {
    problems_[service.name] = error.what();
    throw;
  }
}

Debtors Records::debtors(const std::string& service) const {
  const std::lock_guard lock(mutex_);
  const auto found = debtors_.find(service);
  return found == debtors_.end() ? Debtors() : found->second;
}

void Records::change_debtors(const std::string& service,
                             const std::function<void(Debtors&)>& change) {
  Debtors changed = debtors(service);
  const Debtors before = changed;
  change(changed);
  const std::lock_guard lock(mutex_);
  // A new file may have changed them meanwhile, and the next sweep starts from that.
  const auto found = debtors_.find(service);
  if (found != debtors_.end() && found->second == before) found->second = std::move(changed);
}

void Records::note_table_count(u16 count) {
  const std::lock_guard lock(mutex_);
  table_stamp_ = u32{count} + 1;
  for (const auto& [service, file] : files_) write_stamp(*file, table_stamp_);
}

void Records::note_hold_up() const {
  const std::lock_guard lock(mutex_);
  for (const auto& [service, file] : files_) control::note_hold_up(file->fd());
}

std::optional<u16> Records::highest_table_count() const {
  const std::lock_guard lock(mutex_);
  u32 highest = 0;
  for (const auto& [service, file] : files_) {
    u32 stamp = 0;
    if (pread(file->fd(), &stamp, sizeof stamp, kTableStampAt) == sizeof stamp) {
      highest = std::max(highest, stamp);
    }
  }
  return highest == 0 ? std::nullopt : std::optional(static_cast<u16>(highest - 1));
}

std::string Records::problem_of(const std::string& service) const {
  const std::lock_guard lock(mutex_);
  const auto found = problems_.find(service);
  return found == problems_.end() ? "" : found->second;
}

// A descriptor cannot be taken back, so the former user is left with a file that nobody else uses.
void Records::hand_over(const Config& config, const ServiceConfig& service) {
  const std::scoped_lock lock(changing_, mutex_);
  const std::optional<uid_t> last = last_user(config, service);
  const auto file = files_.find(service.name);
  if (last == service.uid || service.uid == kUnknownUser || file == files_.end()) return;
  if (last) {
    file->second = std::make_shared<RecordFile>(copy(*file->second, records_path(config, service)));
  }
  const std::string path = user_path(config, service);
  unlink(path.c_str());
  std::error_code ignored;  // A full file system must not stop a recovery.
  fs::create_symlink(std::to_string(service.uid), path, ignored);
}

std::shared_ptr<const RecordFile> Records::of(const std::string& service) const {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(service);
  return found == files_.end() ? nullptr : found->second;
}

void Records::pass_marks_on(const ServiceConfig& former, const ServiceConfig& heir) const try {
  const auto from = of(former.name);
  const auto to = of(heir.name);
  if (!from || !to) return;
  const SavedMarks left = SavedMarks::of(former, from->marks());
  if (left.belong_with(SavedMarks::of(heir, to->marks()))) control::add_marks(*to, left.marks);
} catch (const std::system_error& error) {
  log("service {} did not get the marks of {}: {}", heir.name, former.name, error.what());
}

void Records::inherit_marks(const Config& config, const ServiceConfig& heir) const try {
  const auto to = of(heir.name);
  if (!to) return;
  const SavedMarks own = SavedMarks::of(heir, to->marks());
  // A service that an earlier daemon has had, and that has yet to serve, is not a new name.
  const auto saved = SavedMarks::read(config, heir.name);
  const bool was_idle = saved && own.marks.find_first_not_of('\0') == std::string::npos;
  for (const std::string& former : SavedMarks::former_services(config)) {
    SavedMarks left = SavedMarks::read(config, former).value_or(SavedMarks());
    if (left.address.empty() && was_idle) continue;
    left.marks = last_marks(config, former).value_or("");
    if (!left.marks.empty() && left.belong_with(own)) control::add_marks(*to, left.marks);
  }
} catch (const std::system_error& error) {
  log("service {} did not get the marks of a former one: {}", heir.name, error.what());
}

void Records::remove(const Config& config, const ServiceConfig& service) {
  const std::lock_guard lock(mutex_);
  files_.erase(service.name);
  problems_.erase(service.name);
  unlink(records_path(config, service).c_str());
  unlink(user_path(config, service).c_str());
}

void Records::end(const Setup& setup, std::span<const protocol::Call> resets) const {
  for (const auto& [index, service] : setup.services) {
    for (const protocol::Call& reset : resets) {
      if (!serves(service, reset.flow, false) && !serves(service, reset.flow, true)) continue;
      end(service.name, reset.id, reset.reason);
    }
  }
}

void Records::end(const std::string& service, u64 id, Reason reason) const {
  change(service, [&](const RecordFile& file) {
    file.end(id, reason);
    for (const auto& each : deleted_files(service)) each.first->end(id, reason);
  });
}

std::map<std::shared_ptr<const RecordFile>, std::set<u64>> Records::deleted_files(
    const std::string& service) const {
  const std::lock_guard lock(mutex_);
  std::map<std::shared_ptr<const RecordFile>, std::set<u64>> files;
  for (const Deleted& each : deleted_) {
    if (each.service == service) files[each.file].insert(each.store_id);
  }
  return files;
}

void Records::for_each(const std::string& service, RecordFile::Share share,
                       const std::function<void(const control::Record&)>& visit) const {
  using Found = std::optional<control::Record>;
  if (const auto file = of(service)) {
    file->for_each(
        [&](u64 /*slot*/, u64 /*id*/, const Found& record) {
          if (record) visit(*record);
        },
        share);
  }
  for (const auto& each : deleted_files(service)) {
    each.first->for_each(
        [&](u64 /*slot*/, u64 /*id*/, const Found& record) {
          if (record && each.second.contains(record->origin.store_id)) visit(*record);
        },
        share);
  }
}

}  // namespace holdfast::daemon
