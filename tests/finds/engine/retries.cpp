// Sixteen threads of steps. A "pay" needs a database, which takes 2 s to fail while the file AWAY
// exists. The step is then rolled back. Arguments: address, directory. A thread of its own aborts
// the process when it can delete the file CRASH.
#include <sys/resource.h>
#include <unistd.h>
#include <holdfast/steps.hpp>
#include <thread>
using namespace holdfast;
using namespace std::literals;
int main(int, char** a) {
  const rlimit none{};
  setrlimit(RLIMIT_CORE, &none);
  Steps steps(
      {.listen = Address::parse(a[1]), .directory = a[2], .framing = Framing::delimiter("\n")});
  std::vector<std::jthread> pool(16);
  for (std::jthread& thread : pool) {
    thread = std::jthread([&] {
      while (Step step = steps.next()) {
        if (step.kind() == Step::Kind::message) {
          if (step.body() == "pay" && access(getenv("AWAY"), F_OK) == 0) {
            std::this_thread::sleep_for(2s);
            continue;
          }
          step.send(step.connection(), "ok\n");
        }
        step.commit();
      }
    });
  }
  while (unlink(getenv("CRASH")) != 0) std::this_thread::sleep_for(10ms);
  std::abort();
}
