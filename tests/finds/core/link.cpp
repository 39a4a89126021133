// A link between two tap devices, with a delay, a rate, a queue, loss, duplication and reordering.
// usage: link TERMINALS_FD GATEWAY_FD SETTINGS. SETTINGS is a mapped file of doubles, which lab.py
// changes at any time.
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <random>
#include <string>

struct Way {
  double delay, rate, queue, loss, duplicate, reorder, carried, dropped;
};

double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

int main(int, char** argv) {
  pollfd ends[] = {{atoi(argv[1]), POLLIN, 0}, {atoi(argv[2]), POLLIN, 0}};
  auto* ways = static_cast<volatile Way*>(
      mmap(nullptr, 2 * sizeof(Way), PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[3], O_RDWR), 0));
  std::multimap<double, std::pair<int, std::string>> flying;
  std::mt19937_64 dice(1);
  const auto chance = [&] { return std::uniform_real_distribution<>()(dice); };
  double busy_until[2] = {}, last[2] = {};
  static char frame[70000];
  for (;;) {
    const double wait = flying.empty() ? 0.5 : std::clamp(flying.begin()->first - now(), 0.0, 0.5);
    const timespec limit{0, static_cast<long>(wait * 1e9)};
    ppoll(ends, 2, &limit, nullptr);
    for (int side : {0, 1}) {
      volatile Way& way = ways[side];
      ssize_t size;
      for (int i = 0; i < 256 && (size = read(ends[side].fd, frame, sizeof frame)) > 0; ++i) {
        const double t = now();
        if ((way.rate > 0 && busy_until[side] - t > way.queue) || chance() < way.loss) {
          way.dropped = way.dropped + 1;
          continue;
        }
        way.carried = way.carried + 1;
        busy_until[side] = std::max(busy_until[side], t) + (way.rate > 0 ? 8 * size / way.rate : 0);
        last[side] = std::max(last[side], busy_until[side] + way.delay);
        const std::pair<int, std::string> packet(ends[1 - side].fd, std::string(frame, size));
        flying.emplace(last[side] + (chance() < way.reorder ? 0.02 * chance() : 0), packet);
        if (chance() < way.duplicate) flying.emplace(last[side] + 0.02 * chance(), packet);
      }
    }
    for (const double t = now(); !flying.empty() && flying.begin()->first <= t;
         flying.erase(flying.begin())) {
      const auto& [fd, bytes] = flying.begin()->second;
      (void)!write(fd, bytes.data(), bytes.size());
    }
  }
}
