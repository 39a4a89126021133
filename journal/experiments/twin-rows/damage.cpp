// Counts the kinds of damage to an idle store of 20 rows that lose any row.
#include <fcntl.h>
#include <poll.h>

#include <cstdio>
#include <deque>

#include "store/store.hpp"

using namespace holdfast;
using namespace holdfast::store;

int main(int, char** argv) {
  const auto lease = Lease::try_acquire(argv[1]);
  Recovered found;
  Store store(*lease, found);
  std::deque<SavedSession> rows;
  for (std::uint64_t id = 1; id <= 20; ++id) {
    rows.push_back({.id = id, .flags = kRow});
    rows.back().state.assign(std::string(100, 'v'));
    store.add(rows.back());
  }
  for (int batch = 0; batch < 2; ++batch) {
    store.commit(Clock::now());
    pollfd event{.fd = store.event_fd(), .events = POLLIN};
    for (std::vector<Durable> durable; !store.finish(durable);) poll(&event, 1, -1);
  }
  const std::string log = read_file(lease->directory(), kFileNames[0]);
  const std::size_t used = load<BatchHeader>(log).records_offset;
  for (const std::size_t size : {1, 512, 4096}) {
    std::size_t cases = 0, losses = 0;
    for (std::size_t at = 0; at < used; at += size, ++cases) {
      std::string damaged = log;
      for (std::size_t i = at; i < at + size; ++i) damaged[i] ^= 1;
      Cipher cipher = cipher_for({}, store.id());
      losses += recover({store.id(), {damaged, ""}}, cipher).sessions.size() < rows.size();
    }
    std::printf("%zu bytes: %zu of %zu\n", size, losses, cases);
  }
}
