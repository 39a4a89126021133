// A TCP server with a greeting, a sign-on and pushes, which is killed, shuts down slowly, answers
// late or never, and hangs up. The front crashes too. The checks use only what the two sides saw.
#include <optional>

#include "backend/relay.hpp"
#include "schedule.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;
using Id = Relay::Id;

class TcpWorld final : Schedule, Relay::World {
 public:
  explicit TcpWorld(std::uint64_t seed) : Schedule(seed), has_pidfile_(!one_in(3)) {
    settings_.dialect = {.sign_on = {{"login *"}},
                         .begins = {{"begin *"}},
                         .ends = {{"end *"}},
                         .no_reply = {{"note *"}},
                         .pushes = {{"news"}},
                         .refusals = {{"no"}}};
    settings_.dialect.greeting = below(3);
    if (one_in(2)) settings_.dialect.fallback_reply = "sorry\n";
    settings_.limits = {.in_flight = 2 + below(8), .tries = 4, .timeout = 2s};
    settings_.repeats = one_in(2);
    relay_.emplace(static_cast<Relay::World&>(*this), settings_, seed);
  }

  void run() {
    for (Id id = 1; id <= 12; ++id) write_script(id);
    for (unsigned faults = below(5); faults > 0; --faults) {
      after(up_to(2s), [this] { one_in(3) ? crash_front() : stop_server(one_in(3)); });
    }
    if (one_in(3)) {
      after(up_to(1s), [this] { is_held_ = true; });
      after(1s + up_to(1s), [this] { is_held_ = false; });
    }
    run_for(900s, [this] { return turn(); });
    for (const auto& [id, terminal] : terminals_) {
      require(terminal.is_gone || terminal.script.empty(), "stuck");
      const auto leads_to_it = [&](const auto& each) { return each.second.user == terminal.user; };
      require(terminal.is_gone || terminal.user.empty() ||
                  std::ranges::count_if(sockets_, leads_to_it) == 1,
              "no link for pushes");
      // After a fault or without a pidfile, a hang-up may pass for a death.
      require(!terminal.was_dismissed || terminal.is_gone || !has_pidfile_ || faults_ > 0,
              "hang-up not passed on");
    }
    require(relay_->in_flight() == 0 && relay_->room() > 0, "miscount");
  }

 private:
  struct Terminal {
    std::deque<std::string> script;  // The first is its present step, and an empty one its opening.
    Time next_at;
    bool is_taken = false;
    unsigned sends = 0;  // Of its present request.
    std::string state;
    std::string user;  // As it knows from its last sign-on's reply.
    bool is_open = false;
    bool was_dismissed = false;
    bool was_refused = false;
    bool has_begun = false;
    bool is_gone = false;
  };
  struct Socket {
    Relay::Life life = 0;
    Id terminal = 0;
    std::string user;
    bool has_begun = false;
    Time busy_until;
  };

  void write_script(Id id) {
    Terminal& terminal = terminals_[id];
    terminal.script = {"", "login " + std::to_string(id) + "\n"};
    for (int count = 0; count < 12; ++count) {
      const char* const rare[] = {"note ", "slow ", "mute ", "login ", "deadly ", "quit "};
      const unsigned sort = below(one_in(2) ? 40 : 400);
      terminal.script.push_back((sort < 6 ? rare[sort] : "pay ") + std::to_string(id) + "." +
                                std::to_string(count) + "\n");
      if (!one_in(60)) continue;
      for (const char* const word : {"begin ", "within ", "end "}) {
        terminal.script.push_back(word + std::to_string(id * 100 + count) + "\n");
      }
    }
  }

  Time turn() {
    Time due = kNever;
    for (auto& [id, terminal] : terminals_) {
      if (terminal.is_gone || terminal.is_taken || terminal.script.empty()) continue;
      if (terminal.next_at <= now() && relay_->room() > 0) take(id, terminal);
    }
    relay_->hold(is_held_);
    relay_->advance(now());
    for (const auto& [id, terminal] : terminals_) {
      if (terminal.is_gone && relay_->knows(id) && !terminal.is_taken) relay_->leave(id);
      if (terminal.is_gone || terminal.is_taken || terminal.script.empty()) continue;
      if (relay_->room() > 0) due = std::min(due, terminal.next_at);
    }
    return std::min(due, relay_->due());
  }

  void take(Id id, Terminal& terminal) {
    terminal.is_taken = true;
    if (!terminal.is_open) return relay_->open(id, framing_);
    relay_->request(id, framing_.find(terminal.script.front()), terminal.sends > 0);
  }

  // Each front counts the tries anew.
  [[nodiscard]] unsigned most_sends() const { return settings_.limits.tries * fronts_; }

  void crash_front() {
    ++fronts_;
    ++faults_;
    sockets_.clear();
    relay_.emplace(static_cast<Relay::World&>(*this), settings_, below(1000));
    for (auto& [id, terminal] : terminals_) {
      terminal.is_taken = false;
      if (terminal.is_open && !terminal.is_gone) relay_->resume(id, framing_, terminal.state);
    }
  }

  // One that shuts down in order lives on for a while. A successor may not wait for that.
  void stop_server(bool in_order) {
    if (!listens_) return;
    ++faults_;
    listens_ = false;
    const Relay::Life old = life_++;
    for (const auto& [link, socket] : sockets_) {
      if (socket.life == old) after(up_to(200ms), [this, dead = link] { end(dead); });
    }
    after(in_order ? up_to(4s) : 0s, [=, this] { pidfile_ = pidfile_ == old ? 0 : pidfile_; });
    if (!in_order) pidfile_ = 0;
    after(up_to(one_in(2) ? 300ms : 20s), [this] {
      pidfile_ = life_;
      listens_ = true;
    });
  }

  void end(Link link) {
    if (sockets_.erase(link) > 0) relay_->ended(link, now());
  }

  [[nodiscard]] bool is_served(Link link) const {
    return sockets_.contains(link) && sockets_.at(link).life == life_;
  }

  // The server handles a link's messages in turn.
  void in_turn(Link link, Duration delay, std::function<void()> action) {
    Time& busy_until = sockets_.at(link).busy_until;
    busy_until = std::max(busy_until, now()) + delay;
    at(busy_until, [=, this] { is_served(link) ? action() : void(); });
  }

  void say(Link link, const std::string& line) {
    std::vector<Frame> frames;
    if (line != "hello\n" && one_in(8)) relay_->heard(link, {{framing_.find("news\n")}}, now());
    frames.push_back(framing_.find(line));
    relay_->heard(link, frames, now());
  }

  void handle(Link link, const std::string& line) {
    Socket& socket = sockets_.at(link);
    if (line.starts_with("login") && socket.terminal == 0 && one_in(50)) {
      terminals_.at(std::stoull(line.substr(6))).was_refused = true;
      return in_turn(link, up_to(30ms), [=, this] { say(link, "no\n"); });
    }
    if (line.starts_with("login")) {
      socket.user = line;
    } else if (line.starts_with("begin")) {
      socket.has_begun = true;
    } else {
      require(!line.starts_with("within") || socket.has_begun, "half a transaction");
      if (line.starts_with("end")) socket.has_begun = false;
      require(socket.user == terminals_.at(socket.terminal).user ||
                  terminals_.at(socket.terminal).script.empty() ||
                  terminals_.at(socket.terminal).script.front() != line,
              "not signed on");
      require(++handled_[line] <= (settings_.repeats ? most_sends() : 1), "sent twice");
    }
    if (line.starts_with("deadly")) return stop_server(false);
    if (line.starts_with("note") || line.starts_with("mute")) return;
    if (line.starts_with("quit")) {
      terminals_.at(socket.terminal).was_dismissed = true;
      return end(link);
    }
    in_turn(link, line.starts_with("slow") ? 3s : up_to(30ms),
            [=, this] { say(link, "ok " + line); });
  }

  Link dial() override {
    const Link link = ++last_link_;
    sockets_[link];
    require(last_link_ < 100'000, "dialling without end");
    if (one_in(20)) return link;
    after(up_to(1ms), [=, this] {
      if (!listens_ || !sockets_.contains(link)) return end(link);
      sockets_.at(link).life = life_;
      for (std::size_t count = 0; count < settings_.dialect.greeting; ++count) {
        in_turn(link, up_to(5ms), [=, this] { say(link, "hello\n"); });
      }
      relay_->connected(link, now());
    });
    return link;
  }

  void close(Link link) override { require(sockets_.erase(link) == 1, "closed twice"); }

  void let_go(Link link) override { close(link); }

  void write(Link link, std::string_view bytes) override {
    in_turn(link, up_to(1ms), [=, this, line = std::string(bytes)] { handle(link, line); });
  }

  void send_request(Id id, Link link, bool reports_flush) override {
    require(!is_held_, "sent while held");
    Terminal& terminal = terminals_.at(id);
    require(++terminal.sends <= most_sends(), "repeated too often");
    require(relay_->in_flight() <= settings_.limits.in_flight, "too many in flight");
    sockets_.at(link).terminal = id;
    write(link, terminal.script.front());
    if (!reports_flush) return;
    after(1ns, [=, this] { sockets_.contains(link) ? relay_->flushed(link) : void(); });
  }

  void finish(Id id, const Relay::Outcome& outcome) override {
    Terminal& terminal = terminals_.at(id);
    const std::string request = std::move(terminal.script.front());
    terminal.script.pop_front();
    terminal.is_taken = false;
    terminal.next_at = now() + up_to(200ms);
    if (outcome.state) terminal.state = *outcome.state;
    if (outcome.hangs_up && request.starts_with("begin")) terminal.has_begun = true;
    if (outcome.hangs_up) return push(id, outcome), check_kept(terminal, request, outcome);
    if (!std::exchange(terminal.is_open, true)) {
      return require(outcome.output.size() == settings_.dialect.greeting * 6, "wrong greeting");
    }
    check_kept(terminal, request, outcome);
  }

  void check_kept(Terminal& terminal, const std::string& request, const Relay::Outcome& outcome) {
    using Kept = Relay::Kept;
    const unsigned sends = std::exchange(terminal.sends, 0);
    if (request.empty()) return;
    const bool is_answered = outcome.output == "ok " + request;
    require(is_answered || outcome.output.empty() || outcome.output == "sorry\n", "wrong reply");
    require(outcome.kept != Kept::doubtful || sends > 0, "false doubt");
    require(outcome.kept != Kept::unsent || sends == 0, "false certainty");
    if (request.starts_with("login") && is_answered) return void(terminal.user = request);
    if (request.starts_with("begin") && is_answered) return void(terminal.has_begun = true);
    if (request.starts_with("end") && is_answered) terminal.has_begun = false;
    const bool is_done = is_answered || (request.starts_with("note") && sends > 0);
    require((is_done && sends == 1) || outcome.kept != Kept::no, "unlisted");
    if (outcome.output == "sorry\n") apologies_.insert("ok " + request);
  }

  void push(Id id, const Relay::Outcome& outcome) override {
    Terminal& terminal = terminals_.at(id);
    if (outcome.hangs_up) {
      terminal.is_gone = true;
      return require(terminal.was_dismissed || terminal.has_begun || terminal.was_refused,
                     "dropped a terminal");
    }
    require(outcome.output == "news\n" || outcome.output.starts_with("ok slow"), "heard twice");
    require(!apologies_.contains(std::string(outcome.output)), "answered twice");
  }

  Relay::Life server_life() override { return has_pidfile_ ? pidfile_ : 0; }

  const Framing framing_ = Framing::delimiter("\n");
  const bool has_pidfile_;
  BackendSettings settings_;
  std::optional<Relay> relay_;
  bool is_held_ = false;
  bool listens_ = true;
  Relay::Life life_ = 1;
  Relay::Life pidfile_ = 1;
  unsigned faults_ = 0;
  unsigned fronts_ = 1;
  Link last_link_ = 0;
  std::map<Id, Terminal> terminals_;
  std::map<Link, Socket> sockets_;
  std::map<std::string, unsigned> handled_;
  std::set<std::string> apologies_;
};

}  // namespace

void simulate_tcp(std::uint64_t seed) { TcpWorld(seed).run(); }

}  // namespace holdfast::front
