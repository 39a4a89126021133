#include <poll.h>

#include "store/store.hpp"

namespace holdfast::store {

void erase_dead_data(const std::filesystem::path& path, Gate gate, const Keys& keys,
                     const std::filesystem::path& mirror) {
  const auto lease = is_directory(path) ? Lease::try_acquire(path) : nullptr;
  if (!lease) return;
  gate.keeps_births = true;
  Recovered found;
  const Limits at_once{
      .log_age{}, .checkpoint_time{}, .least_idle = Limits::kNoShelves, .encryption_pause{}};
  Store store(*lease, gate, found, keys, at_once, nullptr, mirror);
  // A server must reset these, and would not hear of them once they were forgotten.
  if (!found.doubted.empty() || !found.vanished.empty()) return;
  for (SavedSession& session : found.sessions) store.add(session);

  for (bool last = false; !last && !lease->wanted();) {
    store.records().peek();  // This finds where the released records end in their file.
    last = store.due() == Clock::time_point::max();
    store.commit(Clock::now(), last);
    for (std::vector<Durable> durable; !store.finish(durable);) {
      if (store.disk_full()) {
        throw std::system_error(ENOSPC, std::generic_category(), "write to the store");
      }
      pollfd event{.fd = store.event_fd(), .events = POLLIN};
      poll(&event, 1, -1);
    }
  }
}

}  // namespace holdfast::store
