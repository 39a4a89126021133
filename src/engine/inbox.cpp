#include "engine/inbox.hpp"

#include <algorithm>

#include "engine/invariant.hpp"

namespace holdfast::engine {

Inbox::Inbox(ports::Line& line, ports::Progress& progress, const Framing& framing)
    : line_(line), progress_(progress), framing_(framing) {
  if (!line.input().empty()) reads_.push_back({line.input().size(), progress.waiting_since});
  // By their stored sizes, since this release may frame them otherwise.
  for (const auto& [size, done] : progress.ahead) add(size, done ? State::done : State::returned);
  look_ahead();
}

void Inbox::has_read(Time since) {
  const std::uint64_t end = consumed_ + line_.input().size();
  // A message arrives with its last byte, so the reads of an unfinished one do not count.
  if (searched_ > 0) reads_.clear();
  if (end > framed_end()) reads_.push_back({end, since});
  look_ahead();
}

std::optional<Inbox::Message> Inbox::next() const {
  std::uint64_t sequence = progress_.settled;
  for (const auto& [end, size, state, arrived] : framed_) {
    ++sequence;
    if (state == State::fresh || state == State::returned) {
      return Message{sequence, line_.input().substr(end - size - consumed_, size), arrived};
    }
  }
  return std::nullopt;
}

void Inbox::give(std::uint64_t sequence) {
  at(sequence).state = State::out;
  look_ahead();
}

void Inbox::take_back(std::uint64_t sequence) { at(sequence).state = State::returned; }

void Inbox::finish(std::uint64_t sequence) {
  at(sequence).state = State::done;
  auto first = framed_.begin();
  for (; first != framed_.end() && first->state == State::done; ++first) {
    consume(first->size);
    ++progress_.settled;
  }
  framed_.erase(framed_.begin(), first);
  look_ahead();
}

void Inbox::close() {
  // After a restart, the messages that an earlier close spared look as if they were never out.
  if (progress_.last_wanted != ports::Progress::kAll) return;
  if (!empty() && framed_.back().state == State::fresh) framed_.pop_back();
  progress_.last_wanted = progress_.settled + framed_.size();
  look_ahead();
}

std::string_view Inbox::unframed() const {
  return wants_more() ? line_.input().substr(framed_end() - consumed_) : std::string_view();
}

void Inbox::save() {
  progress_.waiting_since = empty() && !reads_.empty() ? reads_.front().since : waiting_since();
  std::size_t count = framed_.size();
  while (count > 0 && framed_[count - 1].state != State::done) --count;
  progress_.ahead.clear();
  for (const Framed& each : std::span(framed_).first(count)) {
    progress_.ahead.push_back({each.size, each.state == State::done});
  }
}

Inbox::Framed& Inbox::at(std::uint64_t sequence) {
  const std::uint64_t index = sequence - progress_.settled - 1;
  invariant(index < framed_.size() && framed_[index].state != State::done,
            "a message is in the inbox until it is done");
  return framed_[index];
}

void Inbox::add(std::uint32_t size, State state) {
  const std::uint64_t end = framed_end() + size;
  const auto last = std::ranges::lower_bound(reads_, end, {}, &Read::end);
  invariant(last != reads_.end(), "a message lies within the input");
  framed_.push_back({end, size, state, last->since});
  reads_.erase(reads_.begin(), last + (last->end == end ? 1 : 0));
}

void Inbox::consume(std::size_t size) {
  line_.consume(size);
  consumed_ += size;
}

// One message ahead is enough to know whether any waits, and since when.
void Inbox::look_ahead() {
  if (!wants_more()) {
    reads_.clear();
    if (empty()) consume(line_.input().size());
    return;
  }
  if (malformed_ || (!empty() && framed_.back().state == State::fresh)) return;
  const std::string_view rest = unframed();
  if (rest.size() == searched_) return;
  const Frame frame = framing_.find(rest, searched_);
  malformed_ = static_cast<bool>(frame.error);
  searched_ = frame ? 0 : rest.size();
  if (frame) add(static_cast<std::uint32_t>(frame.message.size()), State::fresh);
}

}  // namespace holdfast::engine
