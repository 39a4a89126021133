#pragma once

#include <cstddef>
#include <optional>

#include "api/notes_file.hpp"
#include "api/server_impl.hpp"
#include "host/application.hpp"
#include "host/clock.hpp"
#include "watch/vitals.hpp"

namespace holdfast::api {

using host::Clock;
using host::kNever;
using host::Time;

// What the adapters for callbacks and for steps have in common.
class Adapter : public host::Application {
 public:
  Adapter(const Adapter&) = delete;
  Adapter& operator=(const Adapter&) = delete;

  void prepare(store::Lease& lease, engine::Options& options,
               engine::Engine::Start& start) override;
  void attach(host::Shard& shard) override;
  void detach() noexcept override;
  [[nodiscard]] Time due() const override;
  void will_sleep() override;
  void has_woken() override;
  void wind_down(Time now) override;

 protected:
  Adapter(Server::Impl& server, std::size_t most_out) : server_(server), most_out_(most_out) {}
  ~Adapter() = default;

  // The watchdog's time runs from the first turn to the stop.
  void note_turn(Time now);
  // The end of the last time for which the whole process may have been stopped.
  [[nodiscard]] Time turning_since() const { return turning_since_; }
  [[nodiscard]] engine::BlameTrace& trace_of(const engine::Claim& claim) const {
    return notes_->memory().traces[claim.note];
  }

  // NOLINTBEGIN(*-non-private-member-variables-in-classes)
  Server::Impl& server_;
  std::optional<watch::Vitals> vitals_;
  bool stopping_ = false;
  // NOLINTEND(*-non-private-member-variables-in-classes)

 private:
  std::size_t most_out_;
  std::optional<NotesFile> notes_;
  Time last_turn_;
  Time turning_since_;
};

}  // namespace holdfast::api
