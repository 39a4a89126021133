#include "host/prober.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "host/line.hpp"

namespace holdfast::host {
namespace {

using namespace std::chrono_literals;

// A round of 20,000 sessions takes 3 s, and holds up no request by more than 0.2 ms.
constexpr int kLooksInAStep = 64;
constexpr auto kRest = 10ms;
constexpr auto kBetweenRounds = 20s;
// The looks keep out of a recovery's way.
constexpr auto kAfterResume = 2s;
// The least TCP_KEEPIDLE, and a time by which that has caused a probe.
constexpr int kLeastIdleSeconds = 1;
constexpr auto kTimeToProbe = 2s;

int idle_seconds_of(int socket) {
  int seconds = 0;
  socklen_t length = sizeof seconds;
  getsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, &length);
  return seconds;
}

// The kernel counts it from the last segment that it received.
void set_idle_seconds(int socket, int seconds) {
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, sizeof seconds);
}

bool has_unanswered_probe(int socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length);
  return info.tcpi_probes > 0;
}

}  // namespace

void Prober::note_resumed(std::uint64_t session, Time now) {
  looks_.push({now + kAfterResume, session, Step::probe_if_overdue});
}

Time Prober::due() const {
  const Time next_look = looks_.empty() ? kNever : std::max(rest_until_, looks_.top().at);
  return std::min(next_look, is_full_ ? next_round_ : kNever);
}

void Prober::step(Exchange& exchange) {
  const Time now = exchange.now;
  if (now < due()) return;
  if (is_full_ && now >= next_round_) {
    next_round_ = now + kBetweenRounds;
    for (const auto& [id, line] : exchange.lines) {
      if (!line->is_upstream()) looks_.push({now, id, Step::probe});
    }
  }
  for (int left = kLooksInAStep; left > 0 && !looks_.empty() && looks_.top().at <= now; --left) {
    const Look look = looks_.top();
    looks_.pop();
    take(look, exchange);
  }
  probe_the_overdue(exchange);
  rest_until_ = now + kRest;
}

void Prober::take(const Look& look, Exchange& exchange) {
  const Time now = exchange.now;
  Line* const line = exchange.find(look.session);
  const int socket = line != nullptr ? line->socket() : -1;
  if (socket < 0) {
    lowered_.erase(look.session);
  } else if (look.step == Step::probe) {
    probe(look.session, socket, now);
  } else if (look.step == Step::probe_if_overdue) {
    resumed_.push_back(line->name());
  } else if (has_unanswered_probe(socket)) {
    looks_.push({now + kBetweenRounds, look.session, look.step});
  } else if (const auto own = lowered_.extract(look.session)) {
    set_idle_seconds(socket, own.mapped());
  }
}

void Prober::probe_the_overdue(Exchange& exchange) {
  std::vector<std::optional<WaitingInput::Status>> answers;
  WaitingInput(exchange.owner).look(resumed_, answers);
  for (std::size_t i = 0; i < resumed_.size(); ++i) {
    Line& line = *exchange.find(resumed_[i].id);
    const Time since = answers[i] ? line.silent_since_before_resume(*answers[i]) : kNever;
    if (since == kNever || line.socket() < 0) continue;
    const Time due = since + std::chrono::seconds(idle_seconds_of(line.socket()));
    due <= exchange.now ? probe(line.id(), line.socket(), exchange.now)
                        : looks_.push({due, line.id(), Step::probe_if_overdue});
  }
  resumed_.clear();
}

void Prober::probe(std::uint64_t session, int socket, Time now) {
  if (!lowered_.emplace(session, idle_seconds_of(socket)).second) return;
  set_idle_seconds(socket, kLeastIdleSeconds);
  looks_.push({now + kTimeToProbe, session, Step::restore});
}

}  // namespace holdfast::host
