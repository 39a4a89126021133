// Usage: example-steps-switch ADDRESS:PORT DIRECTORY ISSUER:PORT TIMEOUT_MS
//
// A payment switch in which four threads share one link to an issuer. Each message is a line.
//
//   terminal: pay ID       switch: approved ID, or declined ID
//   terminal: reverse ID   switch: reversed ID
//   switch:   debit ID     issuer: debited ID, in any order or never
//   switch:   reverse ID   issuer: reversed ID
//
// A payment is debited at most once. Unless its terminal gets the approval, it is then reversed.
// An ID names one payment for all terminals, and is declined while another with it is under way.
// A terminal that has missed its approval may ask again, even on a new connection.
// A reversal may overtake its payment, so one that finds none is kept, and the payment is declined.
// The issuer must do the same, since the two may also have gone through different switches.
#include <atomic>
#include <holdfast/steps.hpp>
#include <iostream>
#include <map>
#include <sstream>
#include <thread>
#include <vector>

namespace {

using holdfast::Step;

constexpr std::size_t kLongestLine = 100;
constexpr std::size_t kLongestId = kLongestLine - std::string_view("reversed \n").size();
constexpr std::chrono::hours kOutcomeIsKept{24};

std::pair<std::string_view, std::string> split(std::string_view line) {
  const std::size_t space = std::min(line.find(' '), line.size());
  return {line.substr(0, space), std::string(line.substr(std::min(space + 1, line.size())))};
}

std::int64_t hour_now() {
  return floor<std::chrono::hours>(std::chrono::system_clock::now()).time_since_epoch().count();
}

// What has become of a payment. Only the loss of every approval that was sent on the last
// connection to ask for it reverses it.
struct Outcome {
  std::int64_t hour = hour_now();
  std::uint64_t terminal = 0;  // Zero if a terminal has reversed it, or it has timed out.
  unsigned approvals = 0;

  static std::optional<Outcome> of(const std::optional<std::string>& row) {
    if (!row) return std::nullopt;
    Outcome outcome;
    std::istringstream(*row) >> outcome.hour >> outcome.terminal >> outcome.approvals;
    return outcome;
  }

  [[nodiscard]] std::string row() const {
    return std::to_string(hour) + ' ' + std::to_string(terminal) + ' ' + std::to_string(approvals);
  }
};

// It has a row "open ID", which names the terminal, while a payment waits for the issuer, and a row
// "undo ID" while a reversal does. A payment that is open in a restored store may have been
// approved since, so it gets a row "check ID", which is for a person. A row "done ID" has an
// Outcome. It has no due time, because this program's first release would then reverse the payment.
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
      reverse_undelivered(step);
    }
    sweep(step);
  }

 private:
  void reverse_undelivered(Step& step) const {
    std::map<std::string, unsigned> lost;
    for (const std::string_view line : step.unacknowledged()) {
      const auto [what, id] = split(line.substr(0, line.size() - 1));
      if (what == "approved") ++lost[id];
    }
    for (const auto& [id, approvals] : lost) {
      const auto outcome = Outcome::of(step.get("done " + id));
      if (outcome && outcome->terminal == step.connection() && outcome->approvals <= approvals) {
        reverse(step, id);
      }
    }
  }

  void sweep(Step& step) const {
    const std::int64_t now = hour_now();
    if (swept_in_.exchange(now) == now) return;
    for (const holdfast::Row& row : step.rows("done ")) {
      if (now - Outcome::of(row.value)->hour > kOutcomeIsKept.count()) step.take(row.key);
    }
  }

  void from_terminal(Step& step) const {
    const auto [what, id] = split(step.body());
    const auto outcome = Outcome::of(step.get("done " + id));
    if ((what != "pay" && what != "reverse") || id.size() > kLongestId) {
      step.abort(step.connection());
    } else if (what == "reverse") {
      if (const auto open = step.take("open " + id))
        step.send_body(std::stoull(*open), "declined " + id);
      reverse(step, id);
      step.put("done " + id, Outcome().row());
      step.send_body(step.connection(), "reversed " + id);
    } else if (outcome && outcome->terminal != 0) {
      approve(step, step.connection(), id,
              outcome->terminal == step.connection() ? outcome->approvals : 0);
    } else if (!outcome && !step.get("open " + id) && !step.get("undo " + id) &&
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
    if (terminal) approve(step, std::stoull(*terminal), id, 0);
  }

  void approve(Step& step, std::uint64_t terminal, const std::string& id, unsigned before) const {
    if (step.send_body(terminal, "approved " + id)) {
      step.put("done " + id, Outcome{.terminal = terminal, .approvals = before + 1}.row());
    } else if (before == 0) {  // Otherwise the closed step will tell whether one has arrived.
      reverse(step, id);
    }
  }

  void time_out(Step& step) const {
    const auto [what, id] = split(step.key());
    if (what == "open" && step.stale()) {
      step.put("check " + id, step.bytes());
      std::cerr << "payment " + id + " is open in an old copy of the store: check it\n";
      return;
    }
    if (what == "open") {
      step.send_body(std::stoull(std::string(step.bytes())), "declined " + id);
      step.put("done " + id, Outcome().row());  // Its late answer would pass for a repeat's.
    }
    reverse(step, id);
  }

  // Again and again, until it is answered.
  void reverse(Step& step, const std::string& id) const {
    step.send_body(steps_.upstream(), "reverse " + id);
    const auto outcome = Outcome::of(step.get("done " + id));
    if (outcome && outcome->terminal != 0) step.take("done " + id);
    step.put("undo " + id, "", timeout_);
  }

  holdfast::Steps& steps_;
  std::chrono::milliseconds timeout_;
  mutable std::atomic<std::int64_t> swept_in_ = 0;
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
