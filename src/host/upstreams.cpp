#include "host/upstreams.hpp"

#include <algorithm>
#include <tuple>

#include "host/line.hpp"

namespace holdfast::host {
namespace {

// The kernel would repeat an unanswered SYN for two minutes, at ever longer intervals.
constexpr std::chrono::milliseconds kLeastTimeToConnect{4000};

}  // namespace

Upstreams::Upstreams(Exchange& exchange) : exchange_(exchange) {
  for (const Address& address : exchange.options.upstreams) {
    const auto place = std::ranges::count(slots_, address, &Slot::address) + 1;
    slots_.push_back({.address = address, .place = static_cast<std::uint16_t>(place)});
  }
}

void Upstreams::place_stored() {
  std::vector<const Line*> stored;
  for (const auto& [id, line] : exchange_.lines) {
    if (line->is_upstream()) stored.push_back(line);
  }
  // Those that know their slots go first. The others are in the same order at every start.
  std::ranges::sort(stored, {}, [&](const Line* line) {
    return std::tuple(line->has_ended(), own_slot(*line) == slots_.size(), line->id());
  });
  for (const Line* line : stored) {
    std::size_t index = own_slot(*line);
    if (index == slots_.size() || slots_[index].session != 0) {
      index = find_slot(line->peer(), [](const Slot& slot) { return slot.session == 0; });
    }
    if (index < slots_.size()) {
      slots_[index].session = line->id();
    } else if (!line->has_ended()) {
      exchange_.log(
          "the stored session with {} is no upstream's any more, and is not dialled again",
          line->peer().to_string());
    }
  }
}

template <typename Test>
std::size_t Upstreams::find_slot(const Address& address, Test test) const {
  const auto fits = [&](const Slot& slot) { return slot.address == address && test(slot); };
  return std::ranges::find_if(slots_, fits) - slots_.begin();
}

std::size_t Upstreams::own_slot(const Line& line) const {
  const std::uint16_t place = line.saved().origin.upstream_place;
  return find_slot(line.peer(), [&](const Slot& slot) { return slot.place == place; });
}

bool Upstreams::is_free(const Slot& slot) const {
  if (const Line* const line = exchange_.find(slot.session)) return line->has_ended();
  return std::ranges::none_of(exchange_.new_sessions, [&](const NewSession& each) {
    return each.session.ticket().id() == slot.session;
  });
}

std::uint64_t Upstreams::session(std::size_t index) const {
  return index < slots_.size() ? slots_[index].session : 0;
}

std::size_t Upstreams::index_of(const Line& line) const {
  for (const std::size_t index :
       {find_slot(line.peer(), [&](const Slot& slot) { return slot.session == line.id(); }),
        own_slot(line)}) {
    if (index < slots_.size()) return index;
  }
  return find_slot(line.peer(), [](const Slot&) { return true; });
}

Time Upstreams::due() const {
  Time due = kNever;
  for (const Slot& slot : slots_) {
    if (slot.connecting) {
      due = std::min(due, slot.give_up_at);
    } else if (is_free(slot)) {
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
        exchange_.log("cannot reach {}, and will keep trying: {}", slot.address.to_string(),
                      error.what());
      }
    }
  }
}

void Upstreams::step(Slot& slot) {
  if (slot.connected.take() && slot.connecting) {
    exchange_.poller.remove(slot.connecting.get());
    open(slot, exchange_.owner.claim(std::move(slot.connecting)));
  } else if (slot.connecting) {
    if (exchange_.now < slot.give_up_at) return;
    stop_connecting(slot);
    throw std::system_error(std::make_error_code(std::errc::timed_out), "connect");
  } else if (exchange_.now >= slot.next_attempt && is_free(slot)) {
    dial(slot);
  }
}

// An upstream that accepts and hangs up at once is backed off from too.
void Upstreams::dial(Slot& slot) {
  const ServerOptions& options = exchange_.options;
  const Time opened_at = std::exchange(slot.opened_at, kNever);
  if (opened_at <= exchange_.now - slot.retry - options.longest_retry) slot.retry = {};
  // A refusal by the shim is not the upstream's doing, and leaves the time as it is.
  slot.next_attempt = exchange_.now + std::max(slot.retry, options.first_retry);
  slot.connecting = exchange_.owner.connect(slot.address, options.upstream_source);
  slot.retry = std::clamp(2 * slot.retry, options.first_retry, options.longest_retry);
  slot.next_attempt = exchange_.now + slot.retry;
  slot.give_up_at = exchange_.now + std::max(slot.retry, kLeastTimeToConnect);
  exchange_.poller.add(slot.connecting.get(), EPOLLOUT, slot.connected);
}

void Upstreams::adopt(Session session) {
  const std::size_t index =
      find_slot(session.ticket().peer(), [&](const Slot& slot) { return is_free(slot); });
  if (index == slots_.size()) return session.abort();
  stop_connecting(slots_[index]);
  open(slots_[index], std::move(session));
}

void Upstreams::stop_connecting(Slot& slot) {
  if (slot.connecting) exchange_.poller.remove(slot.connecting.get());
  slot.connecting.reset();
}

void Upstreams::open(Slot& slot, Session session) {
  slot.failing = false;
  slot.opened_at = exchange_.now;
  slot.session = session.ticket().id();
  exchange_.new_sessions.push_back({std::move(session), slot.place, slot.address});
}

}  // namespace holdfast::host
