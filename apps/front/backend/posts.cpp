#include "backend/posts.hpp"

#include <utility>

namespace holdfast::front {

Posts::Failure Posts::failure_of(unsigned status) {
  switch (status) {
    case 400:
    case 413:
    case 422:
      return Failure::rejected;
    case 408:
    case 409:  // An earlier try with this key is still being handled.
    case 425:
    case 429:
    case 502:
    case 503:
    case 504:
      return Failure::busy;
    default:
      return Failure::error;
  }
}

// One request is enough to find out when an absent server is back. The rest stay in the store.
std::size_t Posts::room() const {
  if (dialler_.is_absent() && !ready_.empty()) return 0;
  const std::size_t most = kJobsForALink * limits_.in_flight;
  const std::size_t taken = std::min(ready_.size() + posted_.size(), most);
  if (taken == most || resting_.size() >= kMostResting) return 0;
  return dialler_.is_absent() ? 1 : most - taken;
}

bool Posts::wants_a_link() const {
  return !is_held_ && dialler_.count() < ready_.size() &&
         dialler_.count() + posted_.size() + idle_.size() < limits_.in_flight;
}

Time Posts::due() const {
  return std::min({dialler_.due(), wants_a_link() ? dialler_.next_dial() : kNever,
                   resting_.empty() ? kNever : resting_.begin()->first,
                   deadlines_.empty() ? kNever : deadlines_.begin()->first});
}

void Posts::add(Job job) {
  jobs_[job].successes_seen = successes_;
  ready_.push_back(job);
}

void Posts::post(Link link, Time now) {
  const Posted& posted = posted_[link] = {ready_.front(), now + limits_.timeout};
  ready_.pop_front();
  deadlines_.emplace(posted.deadline, link);
  world_.post(link, posted.job);
}

Posts::Job Posts::take_back(Link link) {
  const Posted posted = posted_.extract(link).mapped();
  deadlines_.erase({posted.deadline, link});
  return posted.job;
}

// Those that have been through two deaths would otherwise all meet again.
void Posts::spread_out(Time now) {
  for (const Job job : std::exchange(ready_, {})) {
    const unsigned breaks = jobs_.at(job).breaks;
    if (breaks < 2) {
      ready_.push_back(job);
    } else {
      resting_.emplace(now + pauses_.after(breaks), job);
    }
  }
}

void Posts::connected(Link link, Time now) {
  if (dialler_.is_absent()) spread_out(now);
  dialler_.connected(link, now);
  // A server that serves one connection at a time would wait for this one's first request.
  if (ready_.empty() || is_held_) return world_.close(link);
  post(link, now);
}

void Posts::ended(Link link, Time now) {
  if (dialler_.is_dialling(link)) return dialler_.refused(link, now);
  if (posted_.contains(link)) return fail(take_back(link), Failure::broken, 0, now);
  std::erase(idle_, link);
}

std::optional<Posts::Job> Posts::responded(Link link, unsigned status, bool keeps_alive, Time now) {
  const Job job = take_back(link);
  keeps_alive ? idle_.push_back(link) : world_.close(link);
  if (status / 100 != 2) {
    fail(job, failure_of(status), status, now);
    return std::nullopt;
  }
  ++successes_;
  jobs_.erase(job);
  return job;
}

void Posts::fail(Job job, Failure failure, unsigned status, Time now) {
  Tries& tries = jobs_.at(job);
  const bool others_succeed = std::exchange(tries.successes_seen, successes_) != successes_;
  ++tries.failures;
  if (failure == Failure::broken) ++tries.breaks;
  if (failure == Failure::broken || others_succeed) ++tries.counted;
  if (failure == Failure::error) tries.first_error = std::min(tries.first_error, now);
  const bool has_lasted = failure == Failure::error && now - tries.first_error >= kPatience;
  if (failure == Failure::rejected || tries.counted >= limits_.tries || has_lasted) {
    jobs_.erase(job);
    return world_.give_up(job, status);
  }
  resting_.emplace(now + pauses_.after(tries.failures), job);
}

void Posts::advance(Time now) {
  dialler_.expire(now);
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    const Link link = deadlines_.begin()->second;
    world_.close(link);
    fail(take_back(link), Failure::busy, 0, now);
  }
  for (; !resting_.empty() && resting_.begin()->first <= now; resting_.erase(resting_.begin())) {
    ready_.push_front(resting_.begin()->second);
  }
  for (; !is_held_ && !ready_.empty() && !idle_.empty(); idle_.pop_back()) post(idle_.back(), now);
  while (wants_a_link() && dialler_.next_dial() <= now) dialler_.dial(now);
}

}  // namespace holdfast::front
