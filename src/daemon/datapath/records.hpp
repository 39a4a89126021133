// The services' files of version records. They lie beside the socket, so that they outlive the
// daemon and the table, and they are good for one boot.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "control/record_file.hpp"
#include "daemon/datapath/debtors.hpp"
#include "daemon/datapath/setup.hpp"
#include "protocol/calls.hpp"

namespace holdfast::daemon {

using control::RecordFile;

std::filesystem::path records_path(const Config& config, const ServiceConfig& service);
// The marks in that file, or else the saved ones. For a service that no Records has open.
std::optional<std::string> last_marks(const Config& config, const std::string& service);
// A symbolic link, which needs no room, to the number of the user who has been given that file.
std::filesystem::path user_path(const Config& config, const ServiceConfig& service);
std::optional<uid_t> last_user(const Config& config, const ServiceConfig& service);

// Safe from any thread.
class Records {
 public:
  // The service's file, with room for max_sessions. It makes a new one in place of a file that is
  // missing, is from another boot, or has been cut short or overwritten by its application.
  std::shared_ptr<const RecordFile> provide(const Config& config, const ServiceConfig& service);
  // If the file has lost its name, makes a new one with the records of the stores that nobody
  // serves. REQUIRES: no owner joins meanwhile, and the active ones have presented all their
  // sessions.
  void replace_if_deleted(const Config& config, const ServiceConfig& service,
                          const std::set<u64>& served_stores);
  // After that, the owner of each store that was served moves its own records. Call the first when
  // it has fetched the new file, and the second if it dies or is fenced, to move those that are
  // left.
  void leave_to_owner(const std::string& service, u64 store_id);
  void rescue(const std::string& service, u64 store_id);
  // Lets go of deleted files whose owners have moved all their records. Call it often.
  void close_emptied();
  // Each file's header keeps the count of tables too, in room that it has already.
  void note_table_count(u16 count);
  [[nodiscard]] std::optional<u16> highest_table_count() const;
  // For every service. See control/doubt.hpp.
  void note_hold_up() const;
  // Why the last provide() for that service failed. Empty if it did not.
  [[nodiscard]] std::string problem_of(const std::string& service) const;
  // If another user has had the service's file, moves the records to a new one.
  // REQUIRES: that user's owners are fenced, and no owner joins meanwhile.
  void hand_over(const Config& config, const ServiceConfig& service);
  // Null if none has been provided.
  [[nodiscard]] std::shared_ptr<const RecordFile> of(const std::string& service) const;
  // Visits that share of the sound records, with those that an owner still has in a deleted file.
  void for_each(const std::string& service, RecordFile::Share share,
                const std::function<void(const control::Record&)>& visit) const;
  // If `heir` may be `former` under a new name. Without its marks, an old copy would be admitted.
  void pass_marks_on(const ServiceConfig& former, const ServiceConfig& heir) const;
  // The same for a name that has gone earlier, or while no daemon ran.
  void inherit_marks(const Config& config, const ServiceConfig& heir) const;
  // For a service that has been removed. Its saved marks stay.
  void remove(const Config& config, const ServiceConfig& service);
  // They begin as they were saved. The file that a reboot replaces takes all their debts with it.
  [[nodiscard]] Debtors debtors(const std::string& service) const;
  void change_debtors(const std::string& service, const std::function<void(Debtors&)>& change);

  // Call it before these resets are made, so that no refill can bring their sessions back.
  void end(const Setup& setup, std::span<const protocol::Call> resets) const;
  void end(const std::string& service, u64 id, Reason reason) const;
  // Ends or frees records in the service's file, if it has one. One thread does so at a time, or a
  // slot could be freed, and taken by a new session, between another's read and write.
  template <typename Change>
  void change(const std::string& service, Change change) const {
    const std::lock_guard lock(changing_);
    if (const auto file = of(service)) change(*file);
  }

 private:
  // A deleted file in which a store's owner may still keep records.
  struct Deleted {
    std::string service;
    u64 store_id;
    std::shared_ptr<const RecordFile> file;
    bool is_left = false;  // The owner has fetched a later file.
  };

  RecordFile open_or_create(const Config& config, const ServiceConfig& service);
  // Each with the stores whose records count.
  [[nodiscard]] std::map<std::shared_ptr<const RecordFile>, std::set<u64>> deleted_files(
      const std::string& service) const;

  mutable std::mutex changing_;
  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const RecordFile>> files_;  // By service.
  std::vector<Deleted> deleted_;
  std::map<std::string, Debtors> debtors_;
  std::map<std::string, std::string> problems_;
  u32 table_stamp_ = 0;  // One more than the count of tables, once that is known.
};

}  // namespace holdfast::daemon
