// What the daemon and the operator know of one store, as its journal needs it.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "host/registry.hpp"
#include "server/copy_watch.hpp"
#include "server/examiner.hpp"
#include "server/log.hpp"

namespace holdfast::server {

// What Server::high_water() gives, for any thread.
struct SharedHighWater {
  std::atomic<std::uint64_t> store = 0;
  std::atomic<std::uint64_t> position = 0;
};

class Lineage final : public host::Registry {
 public:
  // REQUIRES: `owner` is active, so that no other copy can still move the marks.
  Lineage(const ServerOptions& options, const Log& log, Owner& owner, std::uint64_t store_id,
          bool accepts_loss, SharedHighWater& high_water);

  [[nodiscard]] host::Boot boot() const override { return host::this_boot(); }
  [[nodiscard]] std::uint64_t time_of_day_us() const override;
  [[nodiscard]] recovery::Admission admission() const override;
  // Throws Errc::store_refused.
  Admitted admit(const store::Recovered& found) override;
  void store_is_open(store::Store& store, const store::Recovered& found) override;
  [[nodiscard]] std::uint64_t mark(Mark kind) override { return marks().get(kind); }
  void set_mark(Mark kind, std::uint64_t value) override { marks().set(kind, value); }
  [[nodiscard]] bool swap_mark(Mark kind, std::uint64_t from, std::uint64_t to) override {
    return marks().swap(kind, from, to);
  }
  void check_fence(bool in_doubt) override;
  void batch_is_durable(std::uint64_t position) override;
  [[nodiscard]] bool has_ticket(const store::SavedSession& session) const override;
  void reset(const store::SavedSession& session) override;
  std::size_t reset_missing(const std::function<bool(std::uint64_t)>& is_stored) override;

 private:
  [[nodiscard]] StoreMarks marks() { return StoreMarks(former_ ? *former_ : owner_); }

  void update_plain_trace(const recovery::Copy& found) const;

  const ServerOptions& options_;
  const Log& log_;
  Owner& owner_;
  std::uint64_t store_id_;
  bool accepts_loss_;
  SharedHighWater& high_water_;
  std::optional<Owner> former_;  // See former_owner(). It goes with the first batch.
  std::optional<Examiner> examiner_;
  std::optional<CopyWatch> copy_watch_;
  std::optional<recovery::Copy> admitted_;  // Until the first batch is durable.
  std::uint64_t found_at_ = 0;              // The position of the copy that was admitted.
};

}  // namespace holdfast::server
