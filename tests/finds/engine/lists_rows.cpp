// For time_out_overtakes_answer_during_rows.py. Arguments: address, directory, issuer, and "report"
// or "quiet".
#include <cstdio>
#include <holdfast/steps.hpp>
#include <thread>

using holdfast::Step;
using namespace std::literals;

int main(int, char** arguments) {
  holdfast::Steps steps({.listen = holdfast::Address::parse(arguments[1]),
                         .directory = arguments[2],
                         .upstreams = {holdfast::Address::parse(arguments[3])},
                         .framing = holdfast::Framing::delimiter("\n")});
  const auto work = [&] {
    while (Step step = steps.next()) {
      const std::string id(step.body().substr(step.body().find(' ') + 1));
      if (step.kind() == Step::Kind::due) {
        step.send_body(std::stoull(std::string(step.bytes())),
                       "declined " + std::string(step.key()));
      } else if (step.kind() == Step::Kind::message && step.upstream()) {
        if (const auto terminal = step.take(id))
          step.send_body(std::stoull(*terminal), "approved " + id);
      } else if (step.kind() == Step::Kind::message && id != "heartbeat") {
        step.send_body(steps.upstream(), "debit " + id);
        step.put(id, std::to_string(step.connection()), 1s);
      }
      step.commit();
    }
  };
  const std::jthread first(work), second(work);
  Step filling = steps.begin();
  for (unsigned row = 0; row < 200'000; ++row) {
    filling.put("blocked card " + std::to_string(row * 2654435761U), "reported lost by its holder");
  }
  filling.commit();
  std::fputs("ready\n", stderr);
  for (int round = 0; round < 100 && arguments[4] == "report"sv; ++round) {
    std::this_thread::sleep_for(1s);
    const auto began = std::chrono::steady_clock::now();
    const auto rows = steps.begin().rows("blocked ");
    std::fprintf(stderr, "listed %zu in %ld ms\n", rows.size(),
                 (std::chrono::steady_clock::now() - began) / 1ms);
  }
}
