// Releases of a gateway that echoes lines: a sound one, and some with a fault.
// Usage: daemon-release sound|resetting|mute|closing DIR [UPSTREAM]
//
// Each step waits while the file DIR.stuck exists. The line "later" is answered only when some
// session sends "now", as a payment is when its issuer answers.
#include <unistd.h>

#include <iostream>

#include "holdfast/steps.hpp"

int main(int argc, char** argv) try {
  using holdfast::Step;
  const std::vector<std::string> words(argv + 1, argv + argc);
  const std::string& name = words.at(0);
  holdfast::ServerOptions options;
  options.listen = holdfast::Address::parse("0.0.0.0:7000");
  options.directory = words.at(1);
  options.if_taken = holdfast::IfTaken::stand_by;
  options.framing = holdfast::Framing::delimiter("\n", name == "resetting" ? 10 : 1000);
  if (words.size() > 2) options.upstreams = {holdfast::Address::parse(words[2])};
  std::cerr << "standing by\n";
  holdfast::Steps steps(options);
  std::uint64_t waiting = 0;
  while (Step step = steps.next()) {
    const bool answers = step.kind() == Step::Kind::message && name != "mute";
    while (answers && std::filesystem::exists(words[1] + ".stuck")) usleep(1000);
    if (answers && step.bytes() == "later\n") {
      waiting = step.connection();
    } else if (answers) {
      if (step.bytes() == "now\n") step.send(waiting, "later\n");
      step.send(step.connection(), step.bytes());
      if (name == "closing") step.close(step.connection());
    }
    step.commit();
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
