#include "engine/inbox.hpp"

#include <algorithm>
#include <utility>

#include "engine/invariant.hpp"

namespace holdfast::engine {

Inbox::Inbox(ports::Line& line, ports::StoredSession& stored, ports::Journal& journal, Load& load)
    : line_(line),
      stored_(stored),
      journal_(journal),
      load_(load),
      lacks_a_message_(stored.carried.size() != stored.progress.carried) {
  for (ports::Carried& each : std::exchange(stored.carried, {})) {
    count_in(each.bytes.size());
    const std::uint64_t sequence = each.sequence;
    stragglers().carried.emplace(sequence, std::move(each));
  }
  stop_awaiting();
  if (stored.progress.waiting_since != kNever) saved_waiting_end_ = rest_offset() + rest().size();
}

void Inbox::has_read(Time since) {
  // A message arrives with its last byte, so the reads of an unfinished one do not count.
  if (!rest_is_new_) arrivals_.forget_through(UINT64_MAX);
  arrivals_.keep(rest_offset() + rest().size(), since);
  rest_is_new_ = true;
}

void Inbox::take_rest(std::size_t size) {
  invariant(framed_count() == 0 && size <= rest().size(), "only unframed input is taken as bytes");
  if (size > 0) line_.consume(size);
  arrivals_.forget_through(line_.consumed());
  rest_is_new_ = size > 0 && !rest().empty();
  searched_ = 0;
}

std::error_code Inbox::frame(const Framing& framing) {
  const std::string_view bytes = rest();
  const Frame frame = framing.find(bytes, searched_);
  if (frame.error) return frame.error;
  searched_ = frame ? 0 : bytes.size();
  rest_is_new_ = frame && frame.message.size() < bytes.size();
  if (!frame) return {};
  const std::uint64_t end = rest_offset() + frame.message.size();
  framed_.push_back({.end = end,
                     .size = static_cast<std::uint32_t>(frame.message.size()),
                     .body_offset = static_cast<std::uint32_t>(frame.body.data() - bytes.data()),
                     .body_size = static_cast<std::uint32_t>(frame.body.size()),
                     .arrived = arrivals_.time_of(end)});
  arrivals_.forget_through(end);
  count_in(frame.message.size());
  return {};
}

void Inbox::peek(const Framing& framing) {
  peeked_at_ = rest_offset();
  const Frame frame = framing.find(rest(), searched_);
  if (frame || frame.error) return;
  peeked_at_ = UINT64_MAX;
  searched_ = rest().size();
  rest_is_new_ = false;
}

std::optional<Inbox::Message> Inbox::next() const {
  if (stragglers_ && !stragglers_->returned.empty()) return message(*stragglers_->returned.begin());
  return next_fresh();
}

std::optional<Inbox::Message> Inbox::next_fresh() const {
  if (stragglers_) {
    const auto found = stragglers_->carried.upper_bound(last_given_);
    if (found != stragglers_->carried.end()) return message(found->first);
  }
  const std::uint64_t settled = stored_.progress.settled;
  const std::uint64_t sequence = std::max(last_given_, settled) + 1;
  if (sequence > settled + framed_count()) return std::nullopt;
  return message(sequence);
}

void Inbox::give(std::uint64_t sequence) {
  if (sequence > last_given_) {
    last_given_ = sequence;
  } else {
    invariant(stragglers().returned.erase(sequence) == 1, "no message is out twice at a time");
  }
}

void Inbox::take_back(std::uint64_t sequence) { stragglers().returned.insert(sequence); }

void Inbox::finish(std::uint64_t sequence) {
  if (sequence <= stored_.progress.settled) {
    const auto entry = stragglers().carried.extract(sequence);
    invariant(!entry.empty(), "a message that has left the input is carried until it is done");
    count_out(sequence, entry.mapped().bytes.size());
    return journal_.drop_carried(stored_.streams.id, sequence);
  }
  Framed& framed = framed_[index_of(sequence)];
  framed.done = true;
  count_out(sequence, framed.size);
  while (framed_count() > 0 && framed_[first_].done) settle_first();
}

void Inbox::recall() {
  last_given_ = stored_.progress.settled;
  if (stragglers_) stragglers_->returned.clear();
  unframe();
}

void Inbox::unframe() {
  for (std::uint64_t last = stored_.progress.settled + framed_count();
       framed_count() > 0 && last > last_given_; --last) {
    count_out(last, framed_.back().size);
    framed_.pop_back();
    rest_is_new_ = true;
  }
  searched_ = 0;
}

Time Inbox::first_arrival() const {
  if (!stragglers_ || stragglers_->carried.empty()) return first_arrival_in_input();
  return stragglers_->carried.begin()->second.arrived;
}

Time Inbox::first_arrival_in_input() const {
  return framed_count() > 0 ? framed_[first_].arrived : arrivals_.time_of(line_.consumed() + 1);
}

void Inbox::stop_awaiting() {
  load_.awaited -= std::exchange(awaited_, 0);
  last_unawaited_ = stored_.progress.settled + framed_count();
}

void Inbox::carry_all() {
  while (framed_count() > 0) settle_first();
}

void Inbox::save() {
  ports::Progress& progress = stored_.progress;
  stop_awaiting();
  progress.carried = stragglers_ ? stragglers_->carried.size() : 0;
  // Nothing more is acknowledged once the session has ended.
  if (line_.phase() != ports::Line::Phase::ended && line_.phase() != ports::Line::Phase::loaded) {
    saved_waiting_end_ = rest_offset() + (rest_is_new_ ? rest().size() : 0);
  }
  progress.waiting_since = framed_count() > 0 || was_waiting() ? first_arrival_in_input() : kNever;
}

std::size_t Inbox::index_of(std::uint64_t sequence) const {
  const std::uint64_t index = first_ + (sequence - stored_.progress.settled - 1);
  invariant(index < framed_.size() && !framed_[index].done,
            "a message is in the inbox until it is done");
  return index;
}

Inbox::Message Inbox::message(std::uint64_t sequence) const {
  if (sequence <= stored_.progress.settled) {
    const ports::Carried& each = stragglers_->carried.at(sequence);
    const std::string_view bytes = each.bytes;
    return {sequence, bytes, bytes.substr(each.body_offset, each.body_size), each.arrived};
  }
  const Framed& each = framed_[index_of(sequence)];
  const std::string_view bytes =
      line_.input().substr(each.end - each.size - line_.consumed(), each.size);
  return {sequence, bytes, bytes.substr(each.body_offset, each.body_size), each.arrived};
}

Inbox::Stragglers& Inbox::stragglers() {
  if (!stragglers_) stragglers_ = std::make_unique<Stragglers>();
  return *stragglers_;
}

void Inbox::count_in(std::size_t size) {
  ++count_;
  ++awaited_;
  ++load_.awaited;
  bytes_ += size;
  load_.bytes += size;
}

void Inbox::count_out(std::uint64_t sequence, std::size_t size) {
  --count_;
  bytes_ -= size;
  load_.bytes -= size;
  if (sequence <= last_unawaited_) return;
  --awaited_;
  --load_.awaited;
}

void Inbox::settle_first() {
  const Framed first = framed_[first_++];
  const std::uint64_t sequence = ++stored_.progress.settled;
  if (!first.done) {
    ports::Carried& carried = stragglers().carried[sequence];
    carried = {sequence, std::string(line_.input().substr(0, first.size)), first.body_offset,
               first.body_size, first.arrived};
    journal_.carry(stored_.streams.id, carried);
  }
  line_.consume(first.size);
  if (2 * first_ < framed_.size()) return;
  framed_.erase(framed_.begin(), framed_.begin() + static_cast<std::ptrdiff_t>(first_));
  first_ = 0;
}

}  // namespace holdfast::engine
