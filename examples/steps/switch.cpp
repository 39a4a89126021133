// Usage: example-steps-switch ADDRESS:PORT DIRECTORY ISSUER:PORT TIMEOUT_MS
//
// A payment switch in which four threads share one link to an issuer. Each message is a line.
//
//   terminal: pay ID       switch: approved ID, or declined ID
//   switch:   debit ID     issuer: debited ID, in any order or never
//   switch:   reverse ID   issuer: reversed ID
//
// A payment is debited at most once. Unless its terminal gets the approval, it is then reversed.
// An ID names one payment for all terminals, and is declined while another with it is under way.
// A terminal that has missed its approval may ask again, even on a new connection.
#include <holdfast/steps.hpp>
#include <iostream>
#include <thread>
#include <vector>

namespace {

using holdfast::Step;

constexpr std::size_t kLongestLine = 100;
constexpr std::size_t kLongestId = kLongestLine - std::string_view("reversed \n").size();
constexpr std::chrono::hours kApprovalIsKept{24};

std::pair<std::string_view, std::string> split(std::string_view line) {
  const std::size_t space = std::min(line.find(' '), line.size());
  return {line.substr(0, space), std::string(line.substr(std::min(space + 1, line.size())))};
}

// It has a row "open ID", which names the terminal, while a payment waits for the issuer, and a row
// "undo ID" while a reversal does. A payment that is open in a restored store may have been
// approved since, so it gets a row "check ID", which is for a person. A row "sent ID" names the
// last connection that was sent the approval, which is the only one whose loss reverses it.
class Switch {
 public:
  Switch(holdfast::Steps& steps, std::chrono::milliseconds timeout)
      : steps_(steps), timeout_(timeout) {}

  void handle(Step& step) const {
    if (step.kind() == Step::Kind::message && step.upstream()) {
      from_issuer(step);
    } else if (step.kind() == Step::Kind::message) {
      from_terminal(step);
    } else if (step.kind() == Step::Kind::due) {
      time_out(step);
    } else if (step.kind() == Step::Kind::closed) {
      for (const std::string_view line : step.unacknowledged()) {
        const auto [what, id] = split(line.substr(0, line.size() - 1));
        if (what == "approved" && step.get("sent " + id) == std::to_string(step.connection())) {
          reverse(step, id);
        }
      }
    }
  }

 private:
  void from_terminal(Step& step) const {
    const auto [what, id] = split(step.body());
    if (what != "pay" || id.size() > kLongestId) {
      step.abort(step.connection());
    } else if (step.get("sent " + id)) {
      approve(step, step.connection(), id);
    } else if (!step.get("open " + id) && !step.get("undo " + id) &&
               step.send_body(steps_.upstream(), "debit " + id)) {
      step.put("open " + id, std::to_string(step.connection()), timeout_);
    } else {
      step.send_body(step.connection(), "declined " + id);
    }
  }

  void from_issuer(Step& step) const {
    const auto [what, id] = split(step.body());
    if (what == "reversed") step.take("undo " + id);
    if (what != "debited") return;
    const auto terminal = step.take("open " + id);  // None if the answer is late.
    if (terminal) approve(step, std::stoull(*terminal), id);
  }

  void approve(Step& step, std::uint64_t terminal, const std::string& id) const {
    if (!step.send_body(terminal, "approved " + id)) return reverse(step, id);
    step.put("sent " + id, std::to_string(terminal), kApprovalIsKept);
  }

  void time_out(Step& step) const {
    const auto [what, id] = split(step.key());
    if (what == "sent") return;
    if (what == "open" && step.stale()) {
      step.put("check " + id, step.bytes());
      std::cerr << "payment " + id + " is open in an old copy of the store: check it\n";
      return;
    }
    if (what == "open") step.send_body(std::stoull(std::string(step.bytes())), "declined " + id);
    reverse(step, id);
  }

  // Again and again, until it is answered.
  void reverse(Step& step, const std::string& id) const {
    step.send_body(steps_.upstream(), "reverse " + id);
    step.take("sent " + id);
    step.put("undo " + id, "", timeout_);
  }

  holdfast::Steps& steps_;
  std::chrono::milliseconds timeout_;
};

}  // namespace

int main(int count, char** arguments) try {
  if (count != 5) throw std::invalid_argument("give an address, a directory, an issuer and a time");
  holdfast::Steps steps({.listen = holdfast::Address::parse(arguments[1]),
                         .directory = arguments[2],
                         .upstreams = {holdfast::Address::parse(arguments[3])},
                         .framing = holdfast::Framing::delimiter("\n", kLongestLine)},
                        {.per_connection = 64});
  const Switch payments(steps, std::chrono::milliseconds(std::stoi(arguments[4])));
  std::vector<std::jthread> pool(4);
  for (std::jthread& thread : pool) {
    thread = std::jthread([&] {
      while (Step step = steps.next()) {
        payments.handle(step);
        step.commit();
      }
    });
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
