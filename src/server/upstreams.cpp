#include "server/upstreams.hpp"

#include <algorithm>
#include <tuple>

#include "server/link.hpp"

namespace holdfast::server {
namespace {

// The kernel would repeat an unanswered SYN for two minutes, at ever longer intervals.
constexpr std::chrono::milliseconds kLeastTimeToConnect{4000};

}  // namespace

Upstreams::Upstreams(Context& context) : context_(context) {
  for (const Address& address : context.options.upstreams) {
    const auto place = std::ranges::count(slots_, address, &Slot::address) + 1;
    slots_.push_back({.address = address, .place = static_cast<std::uint16_t>(place)});
  }
  std::vector<const Link*> stored;
  for (const auto& [id, link] : context.links) {
    if (link->outbound()) stored.push_back(link.get());
  }
  // Those that know their slots go first. The others are in the same order at every start.
  std::ranges::sort(stored, {}, [&](const Link* link) {
    return std::tuple(!can_serve(link), own_slot(*link) == slots_.size(), link->id());
  });
  for (const Link* link : stored) {
    std::size_t index = own_slot(*link);
    if (index == slots_.size() || slots_[index].session != 0) {
      index = find_slot(link->peer(), [](const Slot& slot) { return slot.session == 0; });
    }
    if (index < slots_.size()) {
      slots_[index].session = link->id();
    } else if (can_serve(link)) {
      context.log("the stored session with {} is no upstream's any more, and is not dialled again",
                  link->peer().to_string());
    }
  }
}

template <typename Test>
std::size_t Upstreams::find_slot(const Address& address, Test test) const {
  const auto fits = [&](const Slot& slot) { return slot.address == address && test(slot); };
  return std::ranges::find_if(slots_, fits) - slots_.begin();
}

std::size_t Upstreams::own_slot(const Link& link) const {
  const std::uint16_t place = link.saved().origin.upstream_place;
  return find_slot(link.peer(), [&](const Slot& slot) { return slot.place == place; });
}

// A link outlives its connection.
bool Upstreams::can_serve(const Link* link) { return link != nullptr && !link->ending(); }

bool Upstreams::is_free(const Slot& slot) const { return !can_serve(context_.find(slot.session)); }

// A handler hears of the old session's end before the new one. A closed step may wait for the new.
bool Upstreams::needs_dial(const Slot& slot) const {
  const Link* const link = context_.find(slot.session);
  const bool owes_on_close = link != nullptr && context_.companion == nullptr && link->ending();
  return wanted_ && is_free(slot) && !owes_on_close;
}

Link* Upstreams::link(std::size_t index) const {
  return index < slots_.size() ? context_.find(slots_[index].session) : nullptr;
}

std::size_t Upstreams::index_of(const Link& link) const {
  for (const std::size_t index :
       {find_slot(link.peer(), [&](const Slot& slot) { return slot.session == link.id(); }),
        own_slot(link)}) {
    if (index < slots_.size()) return index;
  }
  return find_slot(link.peer(), [](const Slot&) { return true; });
}

Clock::time_point Upstreams::due() const {
  Clock::time_point due = kNever;
  for (const Slot& slot : slots_) {
    if (slot.connecting) {
      due = std::min(due, slot.give_up_at);
    } else if (needs_dial(slot)) {
      due = std::min(due, slot.next_attempt);
    }
  }
  return due;
}

void Upstreams::step() {
  for (Slot& slot : slots_) {
    try {
      step(slot);
    } catch (const std::system_error& error) {
      if (error.code() == Errc::fenced) throw;
      if (error.code() != Errc::try_again && !std::exchange(slot.failing, true)) {
        context_.log("cannot reach {}, and will keep trying: {}", slot.address.to_string(),
                     error.what());
      }
    }
  }
}

void Upstreams::step(Slot& slot) {
  if (slot.connected.take() && slot.connecting) {
    context_.poller.remove(slot.connecting.get());
    open(slot, context_.owner.claim(std::move(slot.connecting)));
  } else if (slot.connecting) {
    if (context_.now < slot.give_up_at) return;
    stop_connecting(slot);
    throw std::system_error(std::make_error_code(std::errc::timed_out), "connect");
  } else if (context_.now >= slot.next_attempt && needs_dial(slot)) {
    dial(slot);
  }
}

// An upstream that accepts and hangs up at once is backed off from too.
void Upstreams::dial(Slot& slot) {
  const ServerOptions& options = context_.options;
  const Clock::time_point opened_at = std::exchange(slot.opened_at, kNever);
  if (opened_at <= context_.now - slot.retry - options.longest_retry) slot.retry = {};
  // A refusal by the shim is not the upstream's doing, and leaves the time as it is.
  slot.next_attempt = context_.now + std::max(slot.retry, options.first_retry);
  slot.connecting = context_.owner.connect(slot.address, options.upstream_source);
  slot.retry = std::clamp(2 * slot.retry, options.first_retry, options.longest_retry);
  slot.next_attempt = context_.now + slot.retry;
  slot.give_up_at = context_.now + std::max(slot.retry, kLeastTimeToConnect);
  context_.poller.add(slot.connecting.get(), EPOLLOUT, slot.connected);
}

void Upstreams::adopt(Session session) {
  const std::size_t index =
      find_slot(session.ticket().peer(), [&](const Slot& slot) { return is_free(slot); });
  if (index == slots_.size()) return session.abort();
  stop_connecting(slots_[index]);
  open(slots_[index], std::move(session));
}

void Upstreams::set_wanted(bool wanted) {
  wanted_ = wanted;
  if (wanted) return;
  for (Slot& slot : slots_) stop_connecting(slot);
}

void Upstreams::stop_connecting(Slot& slot) {
  if (slot.connecting) context_.poller.remove(slot.connecting.get());
  slot.connecting.reset();
}

void Upstreams::open(Slot& slot, Session session) {
  slot.failing = false;
  slot.opened_at = context_.now;
  slot.session = session.ticket().id();  // First, so that on_open finds it.
  Link::open(context_, std::move(session), slot.place);
}

}  // namespace holdfast::server
