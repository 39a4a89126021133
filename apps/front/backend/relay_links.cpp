// Each terminal's link to the server, and what its end means.
#include <utility>

#include "backend/relay.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;

// Idle terminals get their links so many at a time, which leaves a server that has just started
// free to answer the others.
constexpr Duration kIdleDialGap = 1ms;
constexpr Duration kIdleDialBurst = 10ms;

}  // namespace

Relay::Terminal* Relay::find(Id id) {
  const auto found = terminals_.find(id);
  return found == terminals_.end() ? nullptr : &found->second;
}

Relay::Life Relay::life(Time now) {
  if (std::exchange(life_seen_at_, now) != now) life_ = world_.server_life();
  return life_;
}

void Relay::set_timer(Terminal& terminal, Time time) {
  if (terminal.timer != kNever) timers_.erase({terminal.timer, terminal.id});
  terminal.timer = time;
  if (time != kNever) timers_.emplace(time, terminal.id);
}

void Relay::set_stage(Terminal& terminal, Stage stage) {
  if (terminal.stage == Stage::signing_on) --signing_on_;
  if (terminal.stage == Stage::cut_off) cut_off_.erase(terminal.id);
  terminal.stage = stage;
  if (stage == Stage::signing_on) ++signing_on_;
  if (stage == Stage::cut_off) cut_off_.insert(terminal.id);
  set_timer(terminal, kNever);
}

void Relay::want_link(const Terminal& terminal) {
  (terminal.request ? to_dial_now_ : to_dial_later_).push_back(terminal.id);
}

void Relay::unlink(Terminal& terminal, Stage stage) {
  dialler_.forget(terminal.link);
  owners_.erase(std::exchange(terminal.link, 0));
  set_stage(terminal, stage);
  if (terminal.request && terminal.request->is_sent) doubt(terminal);
}

void Relay::redial(Terminal& terminal) {
  if (terminal.link != 0) world_.close(terminal.link);
  unlink(terminal, Stage::unlinked);
  want_link(terminal);
}

void Relay::dial(Terminal& terminal, Time now) {
  set_stage(terminal, Stage::dialling);
  terminal.life = life(now);
  terminal.dialled_at = now;
  terminal.greetings_left = settings_.dialect.greeting;
  terminal.greeting.clear();
  terminal.replayed = 0;
  terminal.pushes = 0;
  terminal.owes_reply = terminal.is_refused = terminal.is_unconfirmed = false;
  terminal.link = dialler_.dial(now);
  owners_[terminal.link] = terminal.id;
}

void Relay::connected(Link link, Time now) {
  dialler_.connected(link, now);
  if (link == probe_) {
    world_.close(std::exchange(probe_, 0));
    return pass_verdicts(now);
  }
  Terminal& terminal = terminals_.at(owners_.at(link));
  set_stage(terminal, Stage::signing_on);
  set_timer(terminal, now + settings_.limits.timeout);
  if (terminal.greetings_left == 0) sign_on_next(terminal, now);
}

void Relay::ended(Link link, Time now) {
  const bool was_dialling = dialler_.is_dialling(link);
  if (was_dialling) dialler_.refused(link, now);
  if (link == probe_) {
    probe_ = 0;
    probed_.clear();
    review_at_ = now;
    return review_cut_offs(now);
  }
  Terminal& terminal = terminals_.at(owners_.at(link));
  if (!was_dialling && terminal.life != 0 && terminal.life == life(now)) {
    unlink(terminal, Stage::cut_off);
    return set_timer(terminal, now + settings_.hang_up_wait);
  }
  unlink(terminal, Stage::unlinked);
  if (was_dialling) return want_link(terminal);
  // A server that ends each link at once must not be dialled without a pause.
  terminal.short_links =
      now - terminal.dialled_at > Pauses::kLongest ? 0 : terminal.short_links + 1;
  set_timer(terminal, now + pauses_.after(terminal.request ? std::min(terminal.short_links, 2U)
                                                           : terminal.short_links));
}

// A server that is shutting down may close its connections long before it exits. It has closed its
// listener too, or a successor has replaced its pidfile.
void Relay::review_cut_offs(Time now) {
  if (cut_off_.empty() || now < review_at_) return;
  review_at_ = now + Dialler::kRedial;
  for (auto each = cut_off_.begin(); each != cut_off_.end();) {
    Terminal& terminal = terminals_.at(*each++);
    if (dialler_.is_absent() || terminal.life != life(now)) redial(terminal);
  }
}

// The process that ended these links has lived on, and has just accepted a connection.
void Relay::pass_verdicts(Time now) {
  for (const Id id : std::exchange(probed_, {})) {
    Terminal* const terminal = find(id);
    if (terminal == nullptr || terminal->stage != Stage::cut_off) continue;
    if (terminal->timer != kNever || terminal->life != life(now)) continue;
    dismiss(*terminal);
  }
}

void Relay::dismiss(Terminal& terminal) {
  set_stage(terminal, Stage::dismissed);
  if (!terminal.request) return world_.push(terminal.id, {.hangs_up = true});
  const Request& request = *terminal.request;
  const Kept kept = request.doubts > 0 ? Kept::doubtful : Kept::unsent;
  finish(terminal, {.kept = request.message ? kept : Kept::no, .hangs_up = true});
}

void Relay::on_timer(Terminal& terminal) {
  set_timer(terminal, kNever);
  if (terminal.stage == Stage::unlinked) return want_link(terminal);
  if (terminal.stage == Stage::signing_on) {
    if (!terminal.is_refused) return redial(terminal);
    world_.close(terminal.link);
    unlink(terminal, Stage::dismissed);
    return dismiss(terminal);
  }
  if (terminal.stage == Stage::cut_off) return to_probe_.push_back(terminal.id);
  if (!terminal.request->is_sent) return to_send_.push_back(terminal.id);
  // A sign-on that a late reply accepted would be missing from the later links.
  if (terminal.request->is_sign_on) return redial(terminal);
  // The link stays for a late reply, unless the terminal has been given another in its place.
  const bool wants_reply = terminal.request->wants_reply;
  const std::string_view fallback =
      wants_reply ? settings_.dialect.fallback_reply : std::string_view();
  finish(terminal, {.output = fallback, .kept = Kept::doubtful});
  terminal.owes_reply = true;
  if (!wants_reply || !fallback.empty()) redial(terminal);
}

Relay::Terminal* Relay::next_to_dial(Time now) {
  for (;;) {
    const bool is_idle = to_dial_now_.empty();
    if (is_idle && next_idle_dial() > now) return nullptr;
    std::deque<Id>& queue = is_idle ? to_dial_later_ : to_dial_now_;
    Terminal* const terminal = find(queue.front());
    queue.pop_front();
    if (terminal == nullptr || terminal->stage != Stage::unlinked || terminal->timer != kNever) {
      continue;
    }
    if (is_idle) dial_later_at_ = std::max(dial_later_at_, now - kIdleDialBurst) + kIdleDialGap;
    return terminal;
  }
}

Time Relay::next_idle_dial() const {
  const bool waits = to_dial_later_.empty() || signing_on_ >= Dialler::kMostAtOnce;
  return waits ? kNever : dial_later_at_;
}

Time Relay::due() const {
  const bool wants_probe = probe_ == 0 && !to_probe_.empty();
  const Time wanted = wants_probe || !to_dial_now_.empty() ? Time() : next_idle_dial();
  return std::min({dialler_.due(), std::max(wanted, dialler_.next_dial()),
                   timers_.empty() ? kNever : timers_.begin()->first,
                   cut_off_.empty() ? kNever : review_at_});
}

void Relay::advance(Time now) {
  for (const Link link : dialler_.expire(now)) {
    if (link == probe_) {
      probe_ = 0;
      to_probe_.insert(to_probe_.end(), probed_.begin(), probed_.end());
      continue;
    }
    Terminal& terminal = terminals_.at(owners_.at(link));
    unlink(terminal, Stage::unlinked);
    want_link(terminal);
  }
  while (!timers_.empty() && timers_.begin()->first <= now) {
    on_timer(terminals_.at(timers_.begin()->second));
  }
  review_cut_offs(now);
  for (; !is_held_ && !to_send_.empty(); to_send_.pop_front()) {
    Terminal* const terminal = find(to_send_.front());
    if (terminal == nullptr || terminal->stage != Stage::linked) continue;
    if (terminal->request && terminal->timer == kNever) send(*terminal, now);
  }
  if (probe_ == 0 && !to_probe_.empty() && dialler_.next_dial() <= now) {
    probed_ = std::exchange(to_probe_, {});
    probe_ = dialler_.dial(now);
  }
  while (dialler_.next_dial() <= now) {
    Terminal* const terminal = next_to_dial(now);
    if (terminal == nullptr) break;
    // The rest of a transaction would run without its start.
    terminal->standing.bonds != 0 ? dismiss(*terminal) : dial(*terminal, now);
  }
}

}  // namespace holdfast::front
