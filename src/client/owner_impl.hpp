#pragma once

#include <sys/eventfd.h>

#include "base/check.hpp"
#include "base/descriptors.hpp"
#include "base/subnet.hpp"
#include "client/crash_watch.hpp"
#include "client/failure.hpp"
#include "client/fork_guard.hpp"
#include "client/judge.hpp"
#include "client/retry_queue.hpp"
#include "client/unit_notifier.hpp"
#include "holdfast/owner.hpp"

namespace holdfast {

class Owner::Impl {
 public:
  explicit Impl(const OwnerOptions& options)
      : notifies_unit(options.notifies_unit && !options.observer &&
                      client::unit_asks_for_notices()) {
    for (const std::string& each : options.balancers) balancers.push_back(Subnet::parse(each));
    plug_standard_descriptors();
    if (options.plain) {
      no_events.reset(check(eventfd(0, EFD_CLOEXEC), "open an owner"));
    } else if (options.store_id == 0 && !options.observer) {
      throw std::system_error(make_error_code(std::errc::invalid_argument), "store_id is zero");
    } else {
      client::watch_bus_errors();
      shim = std::make_shared<client::Shim>(options);
      retries = std::make_unique<client::RetryQueue>(shim);
      if (notifies_unit) shim->link().wake_after({});
    }
    grow_descriptor_table();
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl() { release(); }

  [[nodiscard]] int event_fd() const { return shim ? shim->link().event_fd() : no_events.get(); }

  void release() const noexcept {
    if (shim && !fork_guard.forked()) shim->link().release();
  }

  void require_parent(const char* doing) const {
    if (fork_guard.forked()) throw std::system_error(Errc::forked, doing);
  }

  void require_active(const char* doing) const {
    require_parent(doing);
    if (!shim || !shim->refusal()) return;
    shim->link().pump();  // A standby may have been activated since it last looked.
    client::throw_if(shim->refusal(), doing);
  }

  [[nodiscard]] std::vector<Judged> judge(std::span<const ResumeRequest> requests,
                                          bool were_put_off = false) const {
    shim->catch_up();
    std::vector<Judged> results = client::judge(*shim, requests, were_put_off);
    for (std::size_t i = 0; i < results.size(); ++i) {
      retries->set_ticket_outstanding(requests[i].ticket.id(), !session_ended(results[i].error));
    }
    return results;
  }

  // For each new session, before the application gets it.
  [[nodiscard]] Session welcome(Session session) const;

  std::vector<Subnet> balancers;
  const client::ForkGuard fork_guard;
  const bool notifies_unit;
  std::atomic<bool> has_recovered = false;
  std::shared_ptr<client::Shim> shim;  // Null for a plain owner.
  std::unique_ptr<client::RetryQueue> retries;
  UniqueFd no_events;  // What a plain owner's user polls.
};

}  // namespace holdfast
