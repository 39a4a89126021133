// Finding the step that ends the process.
//
// Whatever else is out dies with that step, and becomes a suspect too. So suspects go one at a
// time, and near the limit with no other step at all, since that may be another guilty one.
#include <algorithm>

#include "server/steps/step_queue.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;

// The application may need another step to finish this one, or one that is out.
constexpr auto kLongestIsolation = 5s;
// A step is tried again after this long, though its failure would then prove nothing.
constexpr auto kLongestParking = 1min;

unsigned deaths_of(const Step::Impl& step) { return step.note != nullptr ? step.note->deaths : 0; }

}  // namespace

bool StepQueue::awaits_evidence(const Step::Impl& step) {
  return deaths_of(step) + 1 == DeliveryNote::kDeathsToGiveUp &&
         step.note->marks == DeliveryNote::kThrows;
}

void StepQueue::offer(StepList& from, Step::Impl& step) {
  if (!awaits_evidence(step)) return offer_now(from, step);
  step.since = Clock::now() + kLongestParking;
  move(from, step, parked_);
}

void StepQueue::offer_now(StepList& from, Step::Impl& step) {
  if (deaths_of(step) >= DeliveryNote::kDeathsToSuspect) {
    if (suspect_ != nullptr) return move(from, step, suspects_);
    suspect_ = step.note;
  }
  // One that has been rolled back has shown that it need not end the process.
  if (deaths_of(step) >= DeliveryNote::kDeathsToIsolate && step.roll_backs == 0) {
    isolated_until_ = Clock::now() + kLongestIsolation;
    return move(from, step, isolated_);
  }
  move(from, step, step.upstream >= 0 ? ready_from_upstreams_ : ready_);
}

void StepQueue::end_suspicion(const DeliveryNote* note) {
  if (note != suspect_) return;
  suspect_ = nullptr;
  isolated_until_ = kAtOnce;
  if (!suspects_.empty()) offer_now(suspects_, suspects_.front());
}

bool StepQueue::keeps_others_back(Clock::time_point now) const {
  if (now >= isolated_until_) return false;
  const auto is_begun = [](const Step::Impl& step) { return step.is(Step::Kind::begun); };
  return isolated_.empty() || !std::ranges::all_of(out_, is_begun);
}

void StepQueue::note_success(const Step::Impl& step) {
  for (auto next = parked_.begin(); next != parked_.end();) {
    Step::Impl& parked = *next++;
    if (parked.kind != step.kind || (parked.peer != nullptr && parked.peer == step.peer)) continue;
    parked.note->marks |= DeliveryNote::kLastTry;
    offer_now(parked_, parked);
  }
}

void StepQueue::retry_parked(Clock::time_point now) {
  while (!parked_.empty() && parked_.front().since <= now) offer_now(parked_, parked_.front());
}

void StepQueue::note_left(DeliveryNote& note) {
  note_return();
  note.marks |= DeliveryNote::kLeft;
  left_[std::this_thread::get_id()] = &note;
}

// Whatever made this thread roll its last step back has not ended it.
void StepQueue::note_return() {
  if (left_.empty() || !serving()) return;
  if (const auto left = left_.extract(std::this_thread::get_id())) left.mapped()->marks = 0;
}

}  // namespace holdfast::server
