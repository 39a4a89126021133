#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <exception>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/file.hpp"
#include "holdfast/unique_fd.hpp"
#include "store/death_notice.hpp"
#include "store/format.hpp"
#include "store/lock_file.hpp"
#include "store/mapping.hpp"

namespace holdfast::store {

// Which session's callback was running when the process died. It lives in a shared page, so keeping
// it current costs no system call, and it outlives the process though not the machine.
struct CrashNotes {
  struct Suspect {
    std::uint64_t session;
    std::uint64_t progress;  // Strikes count only while the session gets no further.
    std::uint64_t strikes;
  };
  std::atomic<std::uint64_t> running;
  std::array<Suspect, 128> suspects;
  std::uint32_t faulted;  // The strikes that a crash has added.
  std::uint32_t event;    // Which callback is running.
};

// Thrown in place of a change to a store that a successor has taken over.
class Fenced : public std::exception {
 public:
  [[nodiscard]] const char* what() const noexcept override { return "the store was taken over"; }
};

// The right to write to a directory. One word in a shared page names its holder, who shows that it
// lives by a lock on the byte with that number. Its death notice tells of its end sooner.
//
// A frozen holder may be one instruction short of a write, and nothing can take its descriptors
// away. So the word also says which file it is changing, and a takeover replaces that one file by
// a copy, which the write cannot reach.
class Lease {
 public:
  class Presence;
  class Watch;
  static constexpr std::size_t kPulseSize = 64;

  // Both create the directory if it is missing. This gives null while another holder lives.
  static std::unique_ptr<Lease> try_acquire(const std::filesystem::path& path);
  // Calls `once_fenced` when the old holder is fenced. Another takeover waits for that to return.
  static std::unique_ptr<Lease> take_over(const std::filesystem::path& path,
                                          const std::function<void()>& once_fenced);
  // Takes the lease of the mirror in `path`, for the holder of its store's. Earlier holders of that
  // same lease are fenced. Throws Unusable if the server of another directory keeps the mirror.
  static std::unique_ptr<Lease> take_for(const Lease& principal, const std::filesystem::path& path);
  static bool has_had_holder(const std::filesystem::path& path);
  static bool is_unreadable(const std::filesystem::path& path);
  // Without taking the lease. All zeros if there is none.
  static SyncNote read_note(int directory);

  ~Lease();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] int directory() const { return directory_.get(); }
  // Ask before relying on a change.
  [[nodiscard]] bool fenced() const {
    return page().word.load() >> kHolderShift != holder_ && !is_held_without_page();
  }
  // Throws std::system_error if the disk has refused a page of the lease, unless it is only full.
  void check_page() const;
  // Throws that, or else Fenced.
  void check_fence() const {
    if (fenced()) fail();
  }
  // False once it is fenced, or path() has another lease file.
  [[nodiscard]] bool current() const { return !fenced() && is_in_place(); }
  // Whether anyone has asked for it since it was taken.
  [[nodiscard]] bool wanted() const { return page().requests.load() != requests_seen_; }

  // Whether a successor is ready, and will take it over unless it is given up soon.
  [[nodiscard]] bool asked_to_leave() const { return page().asked_to_leave.load() == holder_; }

  // Runs `change`, which writes to kFileNames[file]. One at a time. Throws Fenced, or
  // std::system_error if the disk has no room for the lease's own page.
  template <typename Change>
  void change(unsigned file, const Change& change) const {
    const Announcement announcement(*this, file);
    change();
  }
  // As sync_data(), for kFileNames[file]. A holder may be killed after that has failed, and before
  // it has dropped the pages. A log then has a batch that was not noted, but `pieces` shows
  // nothing.
  void sync(unsigned file, int fd) const;
  // Drops the cached pages of `pieces`, if an earlier holder ended while it was syncing them.
  void drop_doubtful_pages(int pieces) const;
  // As publish_file(), but a holder that is fenced cannot finish it.
  void publish(const std::string& name, std::span<const std::string_view> parts) const;
  [[nodiscard]] std::string draft() const;

  [[nodiscard]] CrashNotes& crash_notes() const { return page().crash_notes; }
  // Room in which the holder shows that it is working. It is zeros until one has.
  [[nodiscard]] std::span<std::byte, kPulseSize> pulse() const { return page().pulse; }
  [[nodiscard]] std::uint64_t holder() const { return holder_; }
  // How often request_settlement() has been called.
  [[nodiscard]] std::uint64_t settlements() const { return page().settlements; }
  void note_sync(const BatchHeader& header) const;
  void set_note(const SyncNote& note) const { page().note = note; }
  // Removes the lease's file, and the directory if it is then empty.
  void remove_directory() const;

 private:
  // Below the holder, the word has a bit for each file that is being changed, and kSettling.
  static constexpr int kHolderShift = 8;
  // A holder's number ends in that of its death notice. A lock on the byte after that small number
  // reserves the notice, so the kernel never marks it for an earlier holder.
  static constexpr std::uint64_t kNotices = 256;
  // Added to a holder's number, it gives the byte that a Presence locks.
  static constexpr std::uint64_t kPresent = std::uint64_t{1} << 60;

  struct Page {
    std::atomic<std::uint64_t> word;
    CrashNotes crash_notes;
    std::atomic<std::uint64_t> requests;
    SyncNote note;
    std::atomic<std::uint64_t> asked_to_leave;
    std::atomic<std::chrono::steady_clock::time_point> watched_at;
    std::array<DeathNotice, kNotices> notices;
    std::atomic<std::uint64_t> principal;  // In a mirror's, the file_id() of its store's lease.
    alignas(kPulseSize) std::array<std::byte, kPulseSize> pulse;
    std::atomic<std::uint64_t> settlements;
    std::atomic<std::uint64_t> syncing_pieces;  // The holder that is doing so, or zero.
  };

  class Announcement {
   public:
    Announcement(const Lease& lease, unsigned file);
    Announcement(const Announcement&) = delete;
    Announcement& operator=(const Announcement&) = delete;
    ~Announcement();

   private:
    const Lease& lease_;
    std::uint64_t word_;
  };

  explicit Lease(const std::filesystem::path& path);
  static Mapping map_page(const LockFile& file, const std::string& name);
  [[nodiscard]] Page& page() const { return *reinterpret_cast<Page*>(mapping_.data()); }
  [[nodiscard]] DeathNotice& notice_of(std::uint64_t holder) const {
    return page().notices[holder % kNotices];
  }
  [[noreturn]] void fail() const;
  [[nodiscard]] bool is_held_without_page() const;
  [[nodiscard]] bool is_broken() const;
  void await_thaw() const;
  [[nodiscard]] DeathNotice& death_notice() const { return notice_of(holder_); }
  [[nodiscard]] bool is_in_place() const;
  [[nodiscard]] std::uint64_t file_id() const;
  void take_number();
  // Fences the holder, as soon as `may_fence` has allowed that for the word in the page.
  void displace_holder(const std::function<bool(std::uint64_t word)>& may_fence,
                       const std::function<void()>& once_fenced);
  [[nodiscard]] bool holder_lives(std::uint64_t word) const;
  bool replace_holder(std::uint64_t word, const std::function<void()>& once_fenced);
  void replace_blame() const;
  void require_room_to_copy(std::uint64_t files) const;

  std::filesystem::path path_;
  UniqueFd directory_;
  LockFile notice_lock_;
  LockFile file_;
  mutable Mapping mapping_;
  std::uint64_t holder_ = 0;
  std::uint64_t requests_seen_ = 0;
  bool is_apart_ = false;    // It is a mirror's, on another disk than its store.
  bool is_settled_ = false;  // It has been taken, and so waits out a full disk.
  mutable std::atomic<bool> is_broken_ = false;
  mutable std::atomic<std::chrono::steady_clock::time_point> probe_at_;
};

// For the thread that calls change(), if no other thread does so from then on. It arms the death
// notice, and takes a second lock. The holder's own is dropped if the program closes any descriptor
// of the file, as a backup does. This one is not, but a forked child may keep it. So it is held
// only while the notice would overrule it.
class Lease::Presence {
 public:
  explicit Presence(const Lease& lease) : lease_(lease), arming_(lease.death_notice()) {
    lease_.file_.set_lasting_lock(kPresent + lease_.holder_, true);
  }
  Presence(const Presence&) = delete;
  Presence& operator=(const Presence&) = delete;
  ~Presence() { lease_.file_.set_lasting_lock(kPresent + lease_.holder_, false); }

 private:
  const Lease& lease_;
  DeathNotice::Arming arming_;
};

// A lease as a process that waits for it sees it. The holder depends on nothing that this does.
class Lease::Watch {
 public:
  explicit Watch(const std::filesystem::path& path) : view_(path) {}

  [[nodiscard]] int directory() const { return view_.directory(); }
  // False once the path has another lease file.
  [[nodiscard]] bool current() const { return view_.is_in_place(); }
  [[nodiscard]] bool is_held() const { return view_.holder_lives(view_.page().word); }
  // Whether it is held as a server's directory, and not as a mirror.
  [[nodiscard]] bool leads() const;
  // The holder's process, until it has freed its memory. Zero if there is none to be seen.
  [[nodiscard]] pid_t process() const;
  // The same, but only if it has begun to die.
  [[nodiscard]] pid_t dying_process() const;
  // Returns early when the holder dies or gives the lease up. It counts as wanting the lease.
  void wait(std::chrono::nanoseconds patience) const;
  void ask_holder_to_leave() const;
  void note_settlement() const { ++view_.page().settlements; }
  // Whether a process has called wait() in the last tenth of a second.
  [[nodiscard]] bool is_watched() const;
  // The number of the present or last holder. Each has a new one.
  [[nodiscard]] std::uint64_t holder() const { return view_.page().word >> kHolderShift; }
  [[nodiscard]] std::span<std::byte, kPulseSize> pulse() const { return view_.pulse(); }

 private:
  Lease view_;
};

}  // namespace holdfast::store
