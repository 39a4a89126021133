// An Owner's life, its events and its commits.
#include "holdfast/owner.hpp"

#include <algorithm>

#include "client/judge.hpp"
#include "client/owner_impl.hpp"
#include "client/session_impl.hpp"

namespace holdfast {

static_assert(static_cast<int>(IfTaken::refuse) == control::kRefuseIfTaken &&
              static_cast<int>(IfTaken::stand_by) == control::kStandByIfTaken &&
              static_cast<int>(IfTaken::take_over) == control::kTakeOverIfTaken);

namespace {

// The owners of this process, for Streams, which are not told of theirs.
struct Owners {
  std::mutex mutex;
  std::vector<std::weak_ptr<Owner::Impl>> all;

  static Owners& list() {
    static Owners owners;
    return owners;
  }

  static std::vector<std::weak_ptr<Owner::Impl>> copy() {
    const std::scoped_lock lock(list().mutex);
    return list().all;
  }
};

}  // namespace

Owner::Owner(const OwnerOptions& options) try : impl_(std::make_shared<Impl>(options)) {
  Owners& owners = Owners::list();
  const std::scoped_lock lock(owners.mutex);
  std::erase_if(owners.all, [](const auto& each) { return each.expired(); });
  owners.all.emplace_back(impl_);
} catch (const std::system_error& error) {
  if (error.code() == std::errc::too_many_files_open) {
    throw std::system_error(Errc::too_few_files, "open an owner");
  }
}

Owner::Owner(Owner&&) noexcept = default;
Owner& Owner::operator=(Owner&&) noexcept = default;
Owner::~Owner() = default;

bool Owner::active() const {
  return !impl_->fork_guard.forked() && (!impl_->shim || !impl_->shim->refusal());
}

void Owner::take_over() {
  impl_->require_parent("take over");
  if (impl_->shim) impl_->shim->link().take_over(control::Force::fence);
}

void Owner::take_if_free() {
  impl_->require_parent("take over");
  if (impl_->shim) impl_->shim->link().take_over(control::Force::if_free);
}

void Owner::release() noexcept { impl_->release(); }

int Owner::event_fd() const { return impl_->event_fd(); }

control::CallSocket* Owner::calls() const { return impl_->shim ? &impl_->shim->calls() : nullptr; }

Events Owner::process_events() { return process_events(SIZE_MAX); }

Events Owner::process_events(std::size_t room) {
  impl_->require_parent("process events");
  if (!impl_->shim) return {};
  const client::Notices notices = impl_->shim->link().take_notices();
  impl_->shim->catch_up();
  Events events{.activated = notices.activated, .fenced = notices.fenced};
  if (impl_->notifies_unit && (impl_->has_recovered || !active())) client::notify_unit();
  if (active()) impl_->shim->tender().advance();
  impl_->shim->stream_alarms().advance();
  for (Session& session : impl_->retries->advance(room)) {
    (session.ticket().outbound() ? events.connected : events.accepted)
        .push_back(impl_->welcome(std::move(session)));
  }
  return events;
}

void Owner::publish(const Health& health) {
  if (impl_->shim && !impl_->fork_guard.forked()) impl_->shim->link().health()->publish(health);
}

double Owner::drain_rate() const {
  if (!impl_->shim || impl_->fork_guard.forked()) return 0;
  const double rate = impl_->shim->link().health()->drain_rate();
  // After a detach, nobody is left to cancel it.
  return rate > 0 && impl_->shim->is_detached() ? 0 : rate;
}

Judged client::judge_by_any_owner(const ResumeRequest& request) {
  Judged result{.error = Errc::standing_by};
  for (const auto& each : Owners::copy()) {
    const auto owner = each.lock();
    if (!owner || !owner->shim || owner->fork_guard.forked() || owner->shim->refusal()) continue;
    result = std::move(owner->judge(std::span(&request, 1))[0]);
    if (result.error != Errc::foreign_ticket) break;
  }
  return result;
}

void Owner::commit(std::span<Commit> commits) {
  std::vector<protocol::Call> calls;
  std::vector<Commit*> callers;
  calls.reserve(commits.size());
  callers.reserve(commits.size());
  for (Commit& commit : commits) {
    Session::Impl* const session =
        commit.session != nullptr ? commit.session->impl_.get() : nullptr;
    std::optional<protocol::Call> call;
    commit.error = session == nullptr || session->shim() != impl_->shim.get()
                       ? make_error_code(std::errc::invalid_argument)
                       : session->prepare_commit(commit.offset, commit.options, call);
    if (!call) continue;
    calls.push_back(*call);
    callers.push_back(&commit);
  }
  if (calls.empty()) return;
  impl_->shim->send_updates(calls);
  for (std::size_t i = 0; i < calls.size(); ++i) {
    callers[i]->error = callers[i]->session->impl_->conclude_commit(calls[i]);
  }
}

}  // namespace holdfast
