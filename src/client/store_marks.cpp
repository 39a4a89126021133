#include "holdfast/store_marks.hpp"

#include "client/owner_impl.hpp"
#include "control/convert.hpp"

namespace holdfast {

std::uint64_t StoreMarks::get(Mark kind) const {
  const auto& shim = owner_.impl().shim;
  if (!shim) return 0;
  return observed_ != 0 ? shim->link().records()->mark(observed_, kind) : shim->mark(kind);
}

void StoreMarks::set(Mark kind, std::uint64_t value) const {
  const auto& shim = owner_.impl().shim;
  if (!shim) return;
  const bool by_observer =
      kind == Mark::acceptance || kind == Mark::alias || kind == Mark::given_up;
  by_observer ? shim->link().records()->set_mark(observed_, kind, value)
              : shim->set_mark(kind, value);
}

bool StoreMarks::swap(Mark kind, std::uint64_t from, std::uint64_t to) const {
  const auto& shim = owner_.impl().shim;
  return shim && shim->swap_mark(kind, from, to);
}

bool StoreMarks::is_fenced() const {
  const auto& shim = owner_.impl().shim;
  return shim && shim->check_fence() == Errc::fenced;
}

void StoreMarks::erase() const {
  const auto& shim = owner_.impl().shim;
  if (!shim) return;
  // Without the second, what is left of them no longer counts as a store's.
  for (const Mark kind : {Mark::application, Mark::change, Mark::backlog, Mark::opening,
                          Mark::copies, Mark::given_up, Mark::ends_with, Mark::steps}) {
    shim->link().records()->erase_mark(observed_, kind);
  }
}

bool StoreMarks::is_served() const {
  const auto& shim = owner_.impl().shim;
  if (!shim) return false;
  client::DaemonLink& link = shim->link();
  const auto reply =
      link.post({.kind = control::Kind::is_free, .body = control::bytes_of(observed_)});
  return link.wait(client::DaemonLink::kPatience, [&] { return reply->done.load(); }) &&
         reply->error == Errc::store_taken;
}

std::vector<std::uint64_t> StoreMarks::stores() const {
  const auto& shim = owner_.impl().shim;
  return shim ? shim->link().records()->marked_stores() : std::vector<std::uint64_t>();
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

std::vector<Address> StoreMarks::places() const {
  const auto& shim = owner_.impl().shim;
  if (!shim) return {};
  const auto service = shim->link().service();
  std::vector<Address> places;
  for (const std::uint16_t port : service->ports) {
    places.push_back(control::address_of(service->place.address, port));
  }
  if (places.empty()) places.push_back(control::address_of(service->place.address, 0));
  return places;
}

bool StoreMarks::issued(const Ticket& ticket) const {
  const auto& shim = owner_.impl().shim;
  return shim && shim->link().service()->issued(client::decode(ticket));
}

std::size_t StoreMarks::reset_missing(const std::function<bool(std::uint64_t)>& is_stored) const {
  const auto& shim = owner_.impl().shim;
  return shim ? client::reset_missing(*shim, is_stored) : 0;
}

std::vector<bool> StoreMarks::put_off(std::span<const ResumeRequest> requests) const {
  const Owner::Impl& owner = owner_.impl();
  if (!owner.shim) return std::vector(requests.size(), false);
  std::vector<bool> at_rest = client::find_at_rest(*owner.shim, requests);
  for (std::size_t i = 0; i < requests.size(); ++i) {
    if (at_rest[i]) owner.retries->set_ticket_outstanding(requests[i].ticket.id(), true);
  }
  return at_rest;
}

std::vector<Judged> StoreMarks::judge_late(std::span<const ResumeRequest> requests) const {
  owner_.impl().require_active("judge");
  return owner_.impl().judge(requests, true);
}

}  // namespace holdfast
