#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/drain.hpp"
#include "client/fork_guard.hpp"
#include "control/record_map.hpp"
#include "holdfast/version_record.hpp"

namespace holdfast {
namespace client {
class HealthWriter;
class Shim;
}  // namespace client

class VersionRecord::Impl {
 public:
  // For a session that is plain TCP: it counts versions, and keeps them nowhere.
  Impl() = default;
  Impl(std::weak_ptr<client::Shim> shim, std::shared_ptr<const control::RecordMap> map,
       const control::HeldRecord& held, std::shared_ptr<client::HealthWriter> health = {})
      : shim_(std::move(shim)),
        health_(std::move(health)),
        maps_{std::move(map)},
        held_(held),
        incarnation_(held.state().incarnation),
        question_(held.progress().input != 0, order::Time::clock::now()) {}
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl();

  struct Advance {
    control::Progress before;
    control::Progress after;
  };
  [[nodiscard]] std::error_code confirm(const Position& position,
                                        const std::optional<Advance>& clear_text) noexcept;

  // Whether a commit or a write may reach that far. It must have been confirmed, unless the
  // session has no versions and may do without.
  [[nodiscard]] bool allows(const control::Progress& reach, bool without_versions) const;
  // Without versions the record's offsets follow the commits and writes, for a later RST's sake.
  void follow(const control::Progress& reach);

  // For a user that makes every write itself, and first calls bound_output() with its end. A resume
  // then refuses a session whose peer may have had more, since those bytes were someone else's.
  void promise_bounds() { keeps_bounds_ = true; }
  // False if the hold is no longer good.
  bool bound_output(std::uint64_t end);
  // The position to arm the filter with. Without that promise, all of its output may be written.
  [[nodiscard]] Position to_present(Position stored);

  // The store had a later version than the last that the predecessor confirmed.
  void note_loaded_unconfirmed() { was_loaded_unconfirmed_ = true; }
  [[nodiscard]] bool was_loaded_unconfirmed() const { return was_loaded_unconfirmed_; }

  // Does nothing to a record that has ended already, or that a successor has taken.
  void end(protocol::Reason reason);
  // These two apply ended_rule.hpp to a record that has ended. The first gives a new hold, unless
  // the record does not vouch for that row, or too many processes have looked at it and died.
  [[nodiscard]] VersionRecord take_ended(std::uint64_t loaded) const;
  void vouch_for(std::optional<std::uint64_t> row) const;
  // This process is about to be shown that record's row, or has durably consumed some of it.
  void charge_ended(bool has_progress) const;
  // Why this hold is no longer good. No error while it is. Safe from any thread.
  [[nodiscard]] std::error_code loss() const;

  // The file was lost, and the daemon has made that one. Safe from any thread. If the old file is
  // ruined, the record is written again only if the table has just shown it to be `still_owned`.
  void move_to(const std::shared_ptr<const control::RecordMap>& map, bool still_owned);
  void set_options(const control::PackedOptions& options);
  // The one bit that the options leave free, which release 0.3.0 ignores. It is suspect.cpp's.
  [[nodiscard]] bool spare_bit();
  void set_spare_bit(bool set);

  // These two are null for a session that is plain TCP.
  [[nodiscard]] std::shared_ptr<client::Shim> shim() const { return shim_.lock(); }
  [[nodiscard]] control::HeldRecord* held();

 private:
  friend class VersionRecord;

  template <typename Value>
  bool swap(const Value& next);
  // Runs it on the record, under the lock and after any move.
  template <typename Change>
  bool change(const Change& change);

  // For the operator's sake: the counts of requests and replies, and a drain.
  void note_confirmed(const Advance& advance);

  // The record as it is now, since the daemon or a judge may have ended it.
  [[nodiscard]] std::optional<control::HeldRecord> find_again() const;
  // A record whose file is ruined cannot show that a successor has come, so this asks the table.
  [[nodiscard]] std::error_code check_fence() const noexcept;

  const client::ForkGuard fork_guard_;
  const std::weak_ptr<client::Shim> shim_;
  const std::shared_ptr<client::HealthWriter> health_;
  mutable std::mutex mutex_;  // Guards the next two, and changes to held_.
  // The last one has the record.
  std::vector<std::shared_ptr<const control::RecordMap>> maps_;
  std::optional<control::HeldRecord> moved_;
  std::atomic<bool> has_moved_ = false;
  std::optional<control::HeldRecord> held_;
  const std::uint32_t incarnation_ = 0;
  std::uint64_t last_version_ = 0;
  bool keeps_bounds_ = false;
  bool was_loaded_unconfirmed_ = false;
  bool is_unanswered_ = false;  // As health_ counts it.
  client::Question question_;
  control::Progress plain_progress_{};  // Of a session that has no record.
};

namespace client {

control::Progress progress_of(const Position& position);

}  // namespace client
}  // namespace holdfast
