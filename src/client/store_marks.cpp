#include "holdfast/store_marks.hpp"

#include "client/owner_impl.hpp"

namespace holdfast {

std::uint64_t StoreMarks::get(Mark kind) const {
  const auto& shim = owner_.impl().shim;
  if (!shim) return 0;
  return observed_ != 0 ? shim->link().records()->mark(observed_, kind) : shim->mark(kind);
}

void StoreMarks::set(Mark kind, std::uint64_t value) const {
  if (const auto& shim = owner_.impl().shim) shim->set_mark(kind, value);
}

std::uint64_t StoreMarks::file_id() const {
  const auto& shim = owner_.impl().shim;
  return shim ? shim->link().records()->id() : 0;
}

std::chrono::seconds StoreMarks::hold_time() const {
  constexpr std::uint32_t kDefault = 60;  // A daemon of release 0.3.0 does not say.
  const auto& shim = owner_.impl().shim;
  if (!shim) return {};
  const std::uint32_t seconds = shim->link().service()->welcome.hold_seconds;
  return std::chrono::seconds(seconds != 0 ? seconds : kDefault);
}

std::chrono::seconds StoreMarks::longest_hold(const Ticket& ticket) const {
  constexpr std::chrono::hours kLongestConfigurable{24};
  const auto& shim = owner_.impl().shim;
  if (!shim) return {};
  const client::TicketContents contents = client::decode(ticket);
  const bool of_this_boot =
      contents.made_at_ms + control::monotonic_ns() / 1'000'000 >= client::wall_clock_ms();
  const bool held_elsewhere = of_this_boot && !shim->link().service()->issued(contents);
  return held_elsewhere ? kLongestConfigurable : hold_time();
}

std::uint64_t StoreMarks::made_at(const Ticket& ticket) {
  return client::decode(ticket).made_at_ms;
}

std::size_t StoreMarks::reset_missing(const std::function<bool(std::uint64_t)>& is_stored) const {
  const auto& shim = owner_.impl().shim;
  return shim ? client::reset_missing(*shim, is_stored) : 0;
}

bool StoreMarks::is_unclaimed(const ResumeRequest& request) const {
  const auto& shim = owner_.impl().shim;
  return shim && client::is_unclaimed(*shim, request);
}

void StoreMarks::claim_end(std::uint64_t id) const {
  if (const auto& shim = owner_.impl().shim) client::claim_end(*shim, id);
}

}  // namespace holdfast
