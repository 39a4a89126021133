// A switch in steps whose parser throws on one line. Arguments: address, directory, issuer.
#include <sys/resource.h>
#include <cstdio>
#include <holdfast/steps.hpp>
using namespace holdfast;
using namespace std::literals;
int main(int, char** a) {
  const rlimit none{};
  setrlimit(RLIMIT_CORE, &none);
  Steps steps({.listen = Address::parse(a[1]),
               .directory = a[2],
               .upstreams = {Address::parse(a[3])},
               .framing = Framing::delimiter("\n")});
  while (Step step = steps.next()) {
    if (step.kind() == Step::Kind::due)
      step.send(std::stoull(std::string(step.bytes())), "declined\n");
    if (step.kind() == Step::Kind::message) {
      if (step.body() == "bad" && getenv("ABORT")) std::abort();
      const std::string id =
          std::to_string(std::stoi(std::string(step.body())));  // Throws on "bad".
      if (!step.upstream() && id == "0") {
        step.send(step.connection(), "ok\n");
      } else if (!step.upstream()) {
        step.send(steps.upstream(), id + "\n");
        step.put(id, std::to_string(step.connection()), 10s);
      } else if (const auto terminal = step.take(id)) {
        step.send(std::stoull(*terminal), "approved\n");
      }
    }
    step.commit();
  }
}
