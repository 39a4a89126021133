#include "host/lookups.hpp"

#include <algorithm>

#include "host/line.hpp"

namespace holdfast::host {
namespace {

using Status = WaitingInput::Status;

// They fill one datagram, and take about a millisecond to read.
constexpr std::size_t kBatch = 64;

}  // namespace

void Lookups::expect(std::uint64_t id, const Exchange& exchange) {
  // A connection may close with no input, and so with no question.
  if (expected_.size() > exchange.lines.size()) {
    std::erase_if(expected_, [&](std::uint64_t each) {
      const Line* const line = exchange.find(each);
      return line == nullptr || !line->awaits_lookup();
    });
  }
  expected_.push_back(id);
}

void Lookups::fill_batch(const WaitingInput::Name& first, const Exchange& exchange) {
  batch_.assign(1, first);
  for (; !expected_.empty() && batch_.size() < kBatch; expected_.pop_front()) {
    Line* const line = exchange.find(expected_.front());
    if (line != nullptr && line->join_lookup()) batch_.push_back(line->name());
  }
  asked_at_ = kAtOnce;
}

Lookups::Answer Lookups::take(const WaitingInput::Name& session, std::uint64_t read_end,
                              bool was_expected, Exchange& exchange) {
  const WaitingInput filter(exchange.owner);
  const Time now = Clock::now();
  if (was_expected) fill_batch(session, exchange);
  const auto place = std::ranges::find(batch_, session.id, &WaitingInput::Name::id);
  if (place == batch_.end()) return {filter.look(session), now};
  const bool is_stale = asked_at_ < std::max(exchange.now, now - order::Arrivals::kPrecision);
  if (is_stale) {
    filter.look(batch_, answers_);
    asked_at_ = now;
  }
  auto& answer = answers_[place - batch_.begin()];
  const Answer taken{std::exchange(answer, answers_.back()), asked_at_};
  answers_.pop_back();
  *place = batch_.back();
  batch_.pop_back();
  const auto& status = taken.status;
  const bool covers = status && status->arrived >= read_end && status->arrived != Status::kUnknown;
  return is_stale || covers ? taken : Answer{filter.look(session), now};
}

}  // namespace holdfast::host
