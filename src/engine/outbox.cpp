#include "engine/outbox.hpp"

#include <algorithm>

namespace holdfast::engine {
namespace {

// The kernel is asked once the list has doubled, and grown by this much.
constexpr std::size_t kGrowthBeforeTrim = 1024;

std::size_t weight_of(const ports::Sent& sent) {
  return sizeof sent.end + sizeof sent.size + sent.copy.size();
}

}  // namespace

void Outbox::add(std::string_view message, ports::Line& line, bool was_sent) {
  const bool output_has_it = was_sent && !line.encrypts();
  stored_.sent.push_back({was_sent ? line.output_end() : ports::Line::kNowhere,
                          static_cast<std::uint32_t>(message.size()),
                          std::string(output_has_it ? std::string_view() : message)});
  weight_ += weight_of(stored_.sent.back());
  if (!was_sent) unsent_ += weight_of(stored_.sent.back());
}

std::uint64_t Outbox::acknowledged(std::uint64_t offset) {
  peer_has_ = offset;
  std::vector<ports::Sent>& list = stored_.sent;
  std::size_t& first = stored_.first_sent;
  for (; first < list.size() && list[first].end <= offset; ++first, ++stored_.dropped_sent) {
    weight_ -= std::min(weight_, weight_of(list[first]));
  }
  // The closed event would list all of a message that the peer has a part of.
  if (first < list.size() && list[first].copy.empty()) {
    offset = std::min(offset, list[first].end - list[first].size);
  }
  if (2 * first >= list.size()) {
    list.erase(list.begin(), list.begin() + static_cast<std::ptrdiff_t>(first));
    first = 0;
  }
  trim_at_ = (2 * weight_) + kGrowthBeforeTrim;
  return offset;
}

std::vector<std::string> Outbox::list() const {
  const StreamWindow& output = stored_.streams.output;
  std::vector<std::string> messages;
  for (const ports::Sent& sent : stored_.unacknowledged()) {
    // Release 0.3.0 may have dropped the beginning of a message in a long list.
    const std::uint64_t begin = std::max(sent.end - sent.size, output.begin());
    messages.emplace_back(sent.copy.empty() ? output.from(begin).substr(0, sent.end - begin)
                                            : std::string_view(sent.copy));
  }
  return messages;
}

}  // namespace holdfast::engine
