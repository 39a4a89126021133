// Passes each message on as it is, and commits its step with the reply. Relay has the rules.
#include <array>

#include "backend/backend.hpp"
#include "backend/relay.hpp"
#include "backend/server_life.hpp"
#include "backend/unsent.hpp"
#include "base/random.hpp"
#include "log.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;

constexpr std::array kRowNames{"", "doubtful", "repeated", "unsent"};  // By Relay::Kept.
// The library lists a stored connection only once it has found that one's state current.
constexpr Duration kFirstRollCall = 10ms;
constexpr Duration kLongestRollCall = 10s;

class TcpBackend final : public Backend, Links::Owner, Relay::World {
 public:
  TcpBackend(Steps& steps, Links& links, const Config& config)
      : steps_(steps),
        links_(links),
        settings_(config.backend.value()),
        unsent_(config.lock_file.native() + "-unsent"),
        relay_(*this, settings_, random_id()) {}

  [[nodiscard]] bool has_room() const override { return relay_.has_room(); }
  [[nodiscard]] std::size_t in_flight() const override { return relay_.in_flight(); }
  [[nodiscard]] bool is_server_absent() const override { return relay_.is_server_absent(); }
  [[nodiscard]] Time due() const override { return std::min(relay_.due(), roll_call_at_); }

  void take(Step step, Time /*now*/) override {
    const Relay::Id id = step.connection();
    if (step.kind() == Step::Kind::closed) {
      relay_.leave(id);
      step.commit();
      return;
    }
    Held& held = held_[id] = {std::move(step)};
    if (held.step.kind() == Step::Kind::opened) {
      return relay_.open(id, settings_.framing_of(held.step.endpoint()));
    }
    if (!relay_.knows(id)) resume(held.step);
    const bool in_doubt = unsent_.may_have_been_sent(held.step);
    held.needs_note = !in_doubt;
    taken_.push_back(id);
    relay_.request(id, {held.step.bytes(), held.step.body()}, in_doubt);
  }

  void advance(Time now, bool is_held) override {
    relay_.hold(is_held);
    relay_.advance(now);
    // Most steps have been sent by now, and cost the file nothing.
    for (const Relay::Id id : std::exchange(taken_, {})) {
      const auto found = held_.find(id);
      if (found == held_.end() || !found->second.needs_note) continue;
      unsent_.note(found->second.step);
      found->second.is_noted = true;
    }
    // A successor may have read a note before it was cleared. It has then fenced this front, so
    // this throws, and the request is never flushed.
    if (std::exchange(has_cleared_, false)) steps_.begin().roll_back();
    if (now >= roll_call_at_) call_roll(now);
  }

 private:
  struct Held {
    Step step;
    bool needs_note = false;
    bool is_noted = false;
  };

  void resume(const Step& step) {
    relay_.resume(step.connection(), settings_.framing_of(step.endpoint()), step.state());
  }

  // An idle terminal has no step, and still needs a link for the server's pushes.
  void call_roll(Time now) {
    for (const Relay::Id id : steps_.connections()) {
      if (!relay_.knows(id)) resume(steps_.begin(id));
    }
    roll_call_gap_ = std::min(2 * roll_call_gap_, kLongestRollCall);
    roll_call_at_ = now + roll_call_gap_;
  }

  Link dial() override { return links_.dial(*this); }
  void close(Link link) override { links_.close(link); }
  void write(Link link, std::string_view bytes) override { links_.write(link, bytes); }

  Relay::Life server_life() override {
    return settings_.pidfile.empty() ? 0 : life_of_server(settings_.pidfile);
  }

  void send_request(Relay::Id id, Link link, bool reports_flush) override {
    Held& held = held_.at(id);
    held.needs_note = false;
    if (std::exchange(held.is_noted, false)) {
      unsent_.clear(held.step);
      has_cleared_ = true;
    }
    links_.write(link, held.step.bytes(), reports_flush);
  }

  void finish(Relay::Id id, const Relay::Outcome& outcome) override {
    Step step = std::move(held_.extract(id).mapped().step);
    if (outcome.kept != Relay::Kept::no) {
      const char* const what = kRowNames.at(static_cast<std::size_t>(outcome.kept));
      keep(step, what, step.bytes());
      log("keeping message {} of connection {} for the operator, as {}", step.sequence(), id, what);
    }
    if (outcome.sign_ons) step.set_state(*outcome.sign_ons);
    send_or_keep(step, outcome.output);
    if (outcome.hangs_up) step.close(id);
    step.commit();
  }

  void push(Relay::Id id, const Relay::Outcome& outcome) override {
    Step step = steps_.begin();
    outcome.hangs_up ? step.close(id) : void(step.send(id, outcome.output));
    step.commit();
  }

  void on_connected(Link link, Time now) override { relay_.connected(link, now); }
  void on_flushed(Link link, Time /*now*/) override { relay_.flushed(link); }
  void on_end(Link link, bool /*is_orderly*/, Time now) override { relay_.ended(link, now); }

  std::size_t on_input(Link link, std::string_view input, Time now) override {
    const Framing& framing = relay_.framing_of(link);
    std::string_view rest = input;
    frames_.clear();
    Frame frame;
    for (; (frame = framing.find(rest)); rest.remove_prefix(frame.message.size())) {
      frames_.push_back(frame);
    }
    relay_.heard(link, frames_, now);
    if (frame.error) {
      log("closing a link on which the server broke the framing: {}", frame.error.message());
      links_.close(link);
      relay_.ended(link, now);
    }
    return input.size() - rest.size();
  }

  Steps& steps_;
  Links& links_;
  const BackendSettings& settings_;
  const Unsent unsent_;
  Relay relay_;
  std::unordered_map<Relay::Id, Held> held_;
  std::vector<Relay::Id> taken_;  // In this turn.
  bool has_cleared_ = false;
  std::vector<Frame> frames_;
  Duration roll_call_gap_ = kFirstRollCall;
  Time roll_call_at_;
};

}  // namespace

std::unique_ptr<Backend> make_tcp_backend(Steps& steps, Links& links, const Config& config) {
  return std::make_unique<TcpBackend>(steps, links, config);
}

}  // namespace holdfast::front
