#include "server/steps/connection_notes.hpp"

#include <algorithm>
#include <cstring>

namespace holdfast::server {
namespace {

constexpr std::uint64_t kNeverSent = UINT64_MAX;
// The section is written whole with each change. So once it has doubled and grown by this much,
// the kernel is asked what has been acknowledged.
constexpr std::size_t kGrowthBeforeTrim = 1024;

}  // namespace

ConnectionNotes::ConnectionNotes(Link& link) : link_(link), section_(link.keep(*this)) {
  section_.resize(std::max(section_.size(), sizeof(Head)));
  acknowledged(link.saved().output.begin());
}

void ConnectionNotes::set_head(const Head& head) {
  std::memcpy(section_.data(), &head, sizeof head);
  link_.kept_section_changed();
}

std::uint64_t ConnectionNotes::next_sequence() {
  Head next = head();
  ++next.messages;
  ++next.uncommitted;
  set_head(next);
  return next.messages;
}

void ConnectionNotes::note_commit(Step::Kind kind) {
  Head next = head();
  if (kind == Step::Kind::message) --next.uncommitted;
  if (kind == Step::Kind::opened) next.milestones |= kOpened;
  if (kind == Step::Kind::ended) next.milestones |= kEnded;
  set_head(next);
}

void ConnectionNotes::reach(Milestone milestone) {
  Head next = head();
  next.milestones |= milestone;
  set_head(next);
}

void ConnectionNotes::send(std::string_view message) {
  if (message.empty()) return;
  if (section_.size() >= trim_at_) link_.trim();
  if (link_.saved().output.size() + message.size() > Connection::kMaxOutput) {
    link_.end(std::make_error_code(std::errc::no_buffer_space));
  }
  const auto size = static_cast<std::uint32_t>(message.size());
  Sent sent{kNeverSent, size, size};
  if (link_.can_send()) {
    link_.send(message);
    sent = {link_.output_end(), size, link_.core().encrypts() ? size : 0};
  }
  section_.append(store::bytes_of(sent)).append(message.substr(0, sent.copied));
  link_.kept_section_changed();
}

std::uint64_t ConnectionNotes::acknowledged(std::uint64_t offset) {
  std::size_t at = sizeof(Head);
  while (at + sizeof(Sent) <= section_.size()) {
    const auto sent = store::load<Sent>(section_, at);
    if (sent.end > offset) {
      // The closed step would list all of a message that the peer has a part of.
      if (sent.copied == 0) offset = std::min(offset, sent.end - sent.size);
      break;
    }
    at += sizeof sent + sent.copied;
  }
  section_.erase(sizeof(Head), at - sizeof(Head));
  trim_at_ = (2 * section_.size()) + kGrowthBeforeTrim;
  return offset;
}

std::vector<std::string> ConnectionNotes::unacknowledged() const {
  std::vector<std::string> messages;
  for (std::size_t at = sizeof(Head); at + sizeof(Sent) <= section_.size();) {
    const auto sent = store::load<Sent>(section_, at);
    const std::string_view bytes = sent.copied > 0
                                       ? std::string_view(section_).substr(at + sizeof sent)
                                       : link_.saved().output.from(sent.end - sent.size);
    messages.emplace_back(bytes.substr(0, sent.size));
    at += sizeof sent + sent.copied;
  }
  return messages;
}

}  // namespace holdfast::server
