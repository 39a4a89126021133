// Usage: example-steps-switch ADDRESS:PORT DIRECTORY ISSUER:PORT TIMEOUT_MS [MOST_OPEN]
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
// While MOST_OPEN payments or as many reversals wait for the issuer, further payments are declined.
// Give what the issuer can answer well within the time-out. The default is 1,000.
#include <bit>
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
constexpr std::size_t kRowsInAPage = 500;
constexpr std::chrono::milliseconds kBetweenPages{10};
constexpr unsigned kLongestPause = 64;  // Between the copies of a reversal, in time-outs.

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

// A reversal that the issuer has yet to answer. A copy on the same link only queues behind the
// last, and makes a slow issuer slower, so the pauses between those double.
struct Reversal {
  std::uint64_t link = 0;  // On which it was last sent.
  unsigned time_outs = 0;  // Since the first copy on that link.

  static Reversal of(std::string_view row) {
    Reversal reversal;
    std::istringstream(std::string(row)) >> reversal.link >> reversal.time_outs;
    return reversal;
  }

  [[nodiscard]] bool is_due() const {
    return time_outs % kLongestPause == 0 ||
           (time_outs < kLongestPause && std::has_single_bit(time_outs));
  }
  [[nodiscard]] std::string row() const {
    return std::to_string(link) + ' ' + std::to_string(time_outs);
  }
};

// Each page is a step of its own, so that no payment waits for a whole day's rows.
void sweep_outcomes(holdfast::Steps& steps) {
  for (std::string start;; std::this_thread::sleep_for(kBetweenPages)) {
    Step step = steps.begin();
    const std::vector<holdfast::Row> page = step.rows("done ", start, kRowsInAPage);
    const auto is_old = [](const std::optional<Outcome>& outcome) {
      return outcome && hour_now() - outcome->hour > kOutcomeIsKept.count();
    };
    bool has_taken = false;
    for (const holdfast::Row& row : page) {
      // A row may have been put anew since it was listed, and only get() makes the commit check it.
      if (!is_old(Outcome::of(row.value)) || !is_old(Outcome::of(step.get(row.key)))) continue;
      has_taken = step.take(row.key).has_value();
    }
    if (has_taken) step.commit();  // If that fails, the next sweep finds them.
    if (page.size() < kRowsInAPage) return;
    start = page.back().key + '\0';
  }
}

// It has a row "open ID", which names the terminal, while a payment waits for the issuer, and a row
// "undo ID" while a reversal does. A payment that is open in a restored store may have been
// approved since, so it gets a row "check ID", which is for a person. A row "done ID" has an
// Outcome. It has no due time, because this program's first release would then reverse the payment.
class Switch {
 public:
  Switch(holdfast::Steps& steps, std::chrono::milliseconds timeout, std::size_t most_open)
      : steps_(steps), timeout_(timeout), most_open_(most_open) {}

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
               step.may_open("open ", most_open_) && step.may_open("undo ", most_open_) &&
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
    if (what == "undo") {
      Reversal last = Reversal::of(step.bytes());
      ++last.time_outs;
      return reverse(step, id, last);
    }
    if (step.stale()) {
      step.put("check " + id, step.bytes());
      std::cerr << "payment " + id + " is open in an old copy of the store: check it\n";
      return;
    }
    step.send_body(std::stoull(std::string(step.bytes())), "declined " + id);
    step.put("done " + id, Outcome().row());  // Its late answer would pass for a repeat's.
    reverse(step, id);
  }

  // Again and again, until it is answered.
  void reverse(Step& step, const std::string& id, Reversal reversal = {}) const {
    if (const std::uint64_t link = steps_.upstream(); link != reversal.link) reversal = {link};
    if (reversal.is_due()) step.send_body(reversal.link, "reverse " + id);
    const auto outcome = Outcome::of(step.get("done " + id));
    if (outcome && outcome->terminal != 0) step.take("done " + id);
    step.put("undo " + id, reversal.row(), timeout_);
  }

  holdfast::Steps& steps_;
  std::chrono::milliseconds timeout_;
  std::size_t most_open_;
};

}  // namespace

int main(int count, char** arguments) try {
  if (count != 5 && count != 6) {
    throw std::invalid_argument("give an address, a directory, an issuer and a time");
  }
  holdfast::Steps steps({.listen = holdfast::Address::parse(arguments[1]),
                         .directory = arguments[2],
                         .upstreams = {holdfast::Address::parse(arguments[3])},
                         .framing = holdfast::Framing::delimiter("\n", kLongestLine)},
                        {.per_connection = 64});
  const Switch payments(steps, std::chrono::milliseconds(std::stoi(arguments[4])),
                        count == 6 ? std::stoul(arguments[5]) : 1000);
  std::vector<std::jthread> pool(4);
  for (std::jthread& thread : pool) {
    thread = std::jthread([&] {
      while (Step step = steps.next()) {
        payments.handle(step);
        step.commit();
      }
    });
  }
  for (;; std::this_thread::sleep_for(std::chrono::hours(1))) sweep_outcomes(steps);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
