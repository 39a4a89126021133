// Passes each message on as it is, and commits its step with the reply. Relay has the rules.
#include <unistd.h>

#include <array>
#include <deque>
#include <map>
#include <unordered_set>

#include "backend/backend.hpp"
#include "backend/relay.hpp"
#include "backend/sent_log.hpp"
#include "backend/server_life.hpp"
#include "base/random.hpp"
#include "holdfast/steps_layer.hpp"
#include "log.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;

constexpr std::array kRowNames{"", "doubtful", "repeated", "unsent"};  // By Relay::Kept.
// The library lists a stored connection only once it has found that one's state current. It has to
// load every idle one for that, which can wait until a recovery's requests are answered.
constexpr Duration kFirstRollCall = 250ms;
constexpr Duration kAfterManyDials = 500ms;
constexpr Duration kLongestRecovery = 3s;
// Of those that it lists, so many are taken up at a time, which is faster than they are dialled.
constexpr std::size_t kResumedAtOnce = 32;
constexpr Duration kBetweenResumes = 10ms;
constexpr Duration kLongestRollCall = 10s;
// The library is asked whether a terminal keeps up after so many bytes from its link, and then so
// often until it does.
constexpr std::size_t kBytesBetweenLooks = std::size_t{64} << 10;
constexpr Duration kLookForRoom = 5ms;

class TcpBackend final : public Backend, Links::Owner, Relay::World {
 public:
  TcpBackend(Counter& counter, Links& links, const Config& config)
      : counter_(counter),
        links_(links),
        settings_(config.backend.value()),
        sent_(config.sent_log, {.boot = SentLog::this_boot(),
                                .is_new_store = config.is_new_store,
                                .now = Clock::now(),
                                .changed_at = SentLog::changed_at(config.sent_log),
                                .mark = StepsLayer(counter.steps()).mark()}),
        relay_(*this, settings_, random_id()) {
    StepsLayer(counter.steps()).set_mark(sent_.mark());
  }

  [[nodiscard]] std::size_t room() const override { return relay_.room(); }
  [[nodiscard]] std::size_t in_flight() const override { return relay_.in_flight(); }
  [[nodiscard]] bool is_server_absent() const override { return relay_.is_server_absent(); }
  [[nodiscard]] Time due() const override {
    return std::min({relay_.due(), roll_call_at_, unread_.empty() ? kNever : look_for_room_at_});
  }

  void take(Counter::Fetched fetched) override {
    Step& step = fetched.step;
    const Relay::Id id = step.connection();
    if (step.kind() == Step::Kind::closed) {
      relay_.leave(id);
      unlooked_.erase(id);
      unresumed_.erase(id);
      counter_.commit_soon(std::move(step));
      return;
    }
    if (step.kind() == Step::Kind::opened) {
      const Step& held = held_[id] = std::move(step);
      return relay_.open(id, settings_.framing_of(held.endpoint()));
    }
    if (!relay_.knows(id)) resume(step);
    const bool in_doubt = step.may_repeat() || sent_.may_have(id, step.sequence(), fetched.arrived);
    if (!held_.contains(id) && !queued_.contains(id)) return offer({std::move(step), in_doubt});
    queued_[id].push_back({std::move(step), in_doubt});
    to_review_.push_back(id);
  }

  void advance(Time now, bool is_held) override {
    relay_.hold(is_held);
    do {
      for (const Relay::Id id : std::exchange(to_review_, {})) review_queue(id);
      relay_.advance(now);
    } while (!to_review_.empty());
    if (now >= look_for_room_at_) read_on_if_there_is_room(now);
    // A successor may have read the log before this write. It has then fenced this front, so
    // set_mark() throws, and the requests are never flushed.
    if (sent_.write(Clock::now())) StepsLayer(counter_.steps()).set_mark(sent_.mark());
    if (relay_.has_many_dials() && now < started_at_ + kLongestRecovery) {
      roll_call_at_ = now + kAfterManyDials;
    }
    if (now >= roll_call_at_) call_roll(now);
  }

  void leave() override { relay_.let_go_of_unconfirmed(); }

 private:
  struct Message {
    Step step;
    bool in_doubt = false;
  };

  void offer(Message message) {
    const Relay::Id id = message.step.connection();
    const Step& held = held_[id] = std::move(message.step);
    relay_.request(id, {held.bytes(), held.body()}, message.in_doubt);
  }

  void review_later(Relay::Id id) {
    if (queued_.contains(id)) to_review_.push_back(id);
  }

  void review_queue(Relay::Id id) {
    const auto queue = queued_.find(id);
    if (queue == queued_.end()) return;
    const bool is_next = !held_.contains(id);
    const auto& [step, in_doubt] = queue->second.front();
    if (!is_next && (in_doubt || !relay_.pass_answer(id, {step.bytes(), step.body()}))) return;
    Message message = std::move(queue->second.front());
    queue->second.pop_front();
    if (queue->second.empty()) queued_.erase(queue);
    if (is_next) return offer(std::move(message));
    sent_.add(id, message.step.sequence());
    counter_.commit_soon(std::move(message.step));
  }

  void keep_queued(Relay::Id id) {
    auto queue = queued_.extract(id);
    if (!queue) return;
    for (auto& [step, in_doubt] : queue.mapped()) {
      keep(step, in_doubt ? "doubtful" : "unsent", step.bytes());
      counter_.commit_soon(std::move(step));
    }
  }

  // A terminal that does not read must close the server's window, and not fill the store. Its
  // requests wait by themselves then, and so do their replies.
  void note_push(Link link, std::size_t bytes) {
    const Relay::Id id = relay_.owner_of(link);
    if ((unlooked_[id] += bytes) < kBytesBetweenLooks) return;
    unlooked_.erase(id);
    counter_.commit_finished();
    if (counter_.steps().has_room(id)) return;
    links_.set_reading(link, false);
    unread_[link] = id;
  }

  void read_on_if_there_is_room(Time now) {
    look_for_room_at_ = now + kLookForRoom;
    std::erase_if(unread_, [this](const auto& each) {
      const bool has_room = counter_.steps().has_room(each.second);
      if (has_room) links_.set_reading(each.first, true);
      return has_room;
    });
  }

  void resume(const Step& step) {
    relay_.resume(step.connection(), settings_.framing_of(step.endpoint()), step.state());
  }

  // An idle terminal has no step, and still needs a link for the server's pushes.
  void call_roll(Time now) {
    if (unresumed_.empty()) {
      counter_.commit_finished();  // A terminal that has left must not be listed.
      for (const Relay::Id id : counter_.steps().connections()) {
        if (!relay_.knows(id)) unresumed_.insert(id);
      }
      roll_call_gap_ = std::min(2 * roll_call_gap_, kLongestRollCall);
    }
    for (std::size_t count = 0; count < kResumedAtOnce && !unresumed_.empty(); ++count) {
      const Relay::Id id = unresumed_.extract(unresumed_.begin()).value();
      if (!relay_.knows(id)) resume(counter_.steps().begin(id));
    }
    roll_call_at_ = now + (unresumed_.empty() ? roll_call_gap_ : kBetweenResumes);
  }

  Link dial() override { return links_.dial(*this); }
  void close(Link link) override { links_.close(link); }
  void let_go(Link link) override { links_.finish(link, Clock::now() + settings_.limits.timeout); }
  void write(Link link, std::string_view bytes) override { links_.write(link, bytes); }

  Relay::Life server_life() override {
    if (settings_.pidfile.empty()) return 0;
    const Relay::Life life = life_of_server(settings_.pidfile);
    const bool is_barred =
        life == 0 && access(settings_.pidfile.c_str(), R_OK) != 0 && errno == EACCES;
    if (is_barred && !std::exchange(has_told_of_pidfile_, true)) {
      log("warning: this user cannot read {}, so the server's hang-ups reach no terminal",
          settings_.pidfile.native());
    }
    return life;
  }

  void send_request(Relay::Id id, Link link, bool reports_flush) override {
    const Step& step = held_.at(id);
    sent_.add(id, step.sequence());
    links_.write(link, step.bytes(), reports_flush);
    review_later(id);
  }

  void finish(Relay::Id id, const Relay::Outcome& outcome) override {
    Step step = std::move(held_.extract(id).mapped());
    if (outcome.kept != Relay::Kept::no) {
      const char* const what = kRowNames.at(static_cast<std::size_t>(outcome.kept));
      keep(step, what, step.bytes());
      log("keeping message {} of connection {} for the operator, as {}", step.sequence(), id, what);
    }
    const bool falls_back = outcome.kept == Relay::Kept::doubtful && !outcome.output.empty();
    Counter::Ending ending{
        falls_back ? settings_.dialect.fallback_for(step.bytes()) : std::string(outcome.output),
        outcome.hangs_up};
    // This step may have been given out before the last change, which would fail its commit.
    Step change;
    if (outcome.state) {
      counter_.commit_finished();
      change = counter_.steps().begin(id);
      change.set_state(*outcome.state);
    }
    counter_.commit_soon(std::move(step), std::move(ending));
    if (change) counter_.commit_soon(std::move(change));
    outcome.hangs_up ? keep_queued(id) : review_later(id);
  }

  void push(Relay::Id id, const Relay::Outcome& outcome) override {
    pushed_ += outcome.output.size();
    Step step = counter_.steps().begin();
    outcome.hangs_up ? step.close(id) : void(step.send(id, outcome.output));
    counter_.commit_soon(std::move(step));
    review_later(id);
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
    if (pushed_ > 0) note_push(link, std::exchange(pushed_, 0));
    if (frame.error) {
      log("closing a link on which the server broke the framing: {}", frame.error.message());
      links_.close(link);
      relay_.ended(link, now);
    }
    return input.size() - rest.size();
  }

  Counter& counter_;
  Links& links_;
  const BackendSettings& settings_;
  SentLog sent_;
  Relay relay_;
  std::unordered_map<Relay::Id, Step> held_;
  std::unordered_map<Relay::Id, std::deque<Message>> queued_;  // Behind those. None is empty.
  std::vector<Relay::Id> to_review_;
  std::unordered_map<Relay::Id, std::size_t> unlooked_;
  std::size_t pushed_ = 0;  // By the input that is being heard.
  std::map<Link, Relay::Id> unread_;
  Time look_for_room_at_;
  bool has_told_of_pidfile_ = false;
  std::vector<Frame> frames_;
  std::unordered_set<Relay::Id> unresumed_;
  Duration roll_call_gap_ = kFirstRollCall;
  const Time started_at_ = Clock::now();
  Time roll_call_at_ = started_at_ + kFirstRollCall;
};

}  // namespace

std::unique_ptr<Backend> make_tcp_backend(Counter& counter, Links& links, const Config& config) {
  return std::make_unique<TcpBackend>(counter, links, config);
}

}  // namespace holdfast::front
