// step_teller DIRECTORY: the payments and reversals of teller.cpp, on steps. Each payment's step
// takes $WORK_US, as for a database call. It prints each step that it has committed: WHAT ID TIME
// AGE PEER_CLOSED.
#include <unistd.h>
#include <holdfast/steps.hpp>
#include <thread>
using namespace holdfast;
using namespace std::chrono;
int main(int, char** argv) {
  Steps steps({.listen = Address::parse("198.18.0.1:7000"),
               .directory = argv[1],
               .upstreams = {Address::parse("198.18.0.2:5000")},
               .framing = Framing::delimiter("\n")});
  dprintf(2, "serving with steps\n");
  std::vector<std::jthread> pool(16);
  for (auto& thread : pool)
    thread = std::jthread([&] {
      while (Step step = steps.next()) {
        if (step.kind() != Step::Kind::message || step.upstream()) {
          step.commit();
          continue;
        }
        const std::string line(step.body()), what = line.substr(0, line.find(' ')),
                                             id = line.substr(what.size() + 1);
        const double at = duration<double>(steady_clock::now().time_since_epoch()).count(),
                     age = step.age().count() / 1e3;
        const bool closed = step.peer_closed();
        if (what == "pay") usleep(atoi(getenv("WORK_US") ?: "0"));
        step.send_body(steps.upstream(), (what == "pay" ? "debit " : "reverse ") + id);
        step.send_body(step.connection(), (what == "pay" ? "approved " : "reversed ") + id);
        if (step.commit()) dprintf(1, "%s %f %f %d\n", line.c_str(), at, age, closed);
      }
    });
}
