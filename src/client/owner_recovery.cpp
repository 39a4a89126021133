// What an Owner does with its predecessor's sessions.
#include "client/owner_impl.hpp"
#include "client/resume.hpp"

namespace holdfast {

std::vector<Judged> Owner::judge(std::span<const ResumeRequest> requests) {
  impl_->require_active("judge");
  if (!impl_->shim) return std::vector(requests.size(), Judged{.error = Errc::gone});
  return impl_->judge(requests);
}

std::vector<Resumed> Owner::resume(std::span<const ResumeRequest> requests) {
  impl_->require_active("resume");
  if (!impl_->shim) {
    std::vector<Resumed> results(requests.size());
    for (Resumed& result : results) result.error = Errc::gone;
    return results;
  }
  impl_->shim->catch_up();
  // The daemon answers in order, so the listen() that follows finds its socket waiting.
  if (!requests.empty() && !impl_->shim->is_serving()) impl_->shim->order_spares();
  std::vector<Resumed> results = client::resume(impl_->shim, requests);
  for (std::size_t i = 0; i < results.size(); ++i) {
    const std::error_code error = results[i].error;
    impl_->retries->set_ticket_outstanding(requests[i].ticket.id(), error && !session_ended(error));
  }
  return results;
}

std::vector<bool> Owner::waiting(std::span<const ResumeRequest> requests) {
  std::vector<bool> results(requests.size());
  for (const std::size_t index : waiting_order(requests)) results[index] = true;
  return results;
}

std::vector<std::size_t> Owner::waiting_order(std::span<const ResumeRequest> requests) {
  impl_->require_parent("ask who is waiting");
  if (!impl_->shim) return {};
  return client::waiting_order(*impl_->shim, requests);
}

std::vector<std::error_code> Owner::dry_run(std::span<const ResumeRequest> requests) {
  impl_->require_parent("make a dry run");
  if (!impl_->shim) return std::vector(requests.size(), make_error_code(Errc::gone));
  impl_->shim->catch_up();
  return client::dry_run(*impl_->shim, requests);
}

void Owner::abandon(const Ticket& ticket) {
  impl_->require_active("abandon a session");
  if (!impl_->shim) return;
  impl_->shim->catch_up();
  client::throw_if(client::abandon(*impl_->shim, ticket), "abandon a session");
  impl_->retries->set_ticket_outstanding(ticket.id(), false);
}

void Owner::abandon(std::uint64_t id) {
  impl_->require_active("abandon a session");
  if (!impl_->shim) return;
  impl_->shim->catch_up();
  client::throw_if(client::abandon(*impl_->shim, id), "abandon a session");
  impl_->retries->set_ticket_outstanding(id, false);
}

void Owner::finish_recovery() {
  impl_->require_active("finish recovery");
  if (!impl_->shim) return;
  impl_->shim->owed_input().note_recovery();
  impl_->shim->owed_input().repeat_all();
  impl_->shim->link().declare_recovered();
  impl_->shim->recovery().settle();
  impl_->has_recovered = true;
  if (impl_->notifies_unit) impl_->shim->link().wake_after({});
}

void Owner::keep_held(bool keep) {
  impl_->require_active("keep sessions held");
  if (impl_->shim) impl_->shim->link().keep_held(keep);
}

std::uint64_t Owner::store_mark() const {
  impl_->require_active("read the store's mark");
  if (!impl_->shim) return 0;
  return impl_->shim->mark(Mark::application);
}

void Owner::set_store_mark(std::uint64_t mark) {
  if (!impl_->shim || !active()) return;
  impl_->shim->set_mark(Mark::application, mark);
}

}  // namespace holdfast
