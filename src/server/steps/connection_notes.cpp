#include "server/steps/connection_notes.hpp"

#include <algorithm>
#include <cstring>

namespace holdfast::server {
namespace {

constexpr std::uint64_t kNeverSent = UINT64_MAX;
// The section is written whole with each change. So once it has doubled and grown by this much,
// the kernel is asked what has been acknowledged.
constexpr std::size_t kGrowthBeforeTrim = 1024;
constexpr std::size_t kPartSize = std::size_t{8} << 10;

// A part's key is this, and then its number. Both are big-endian, so that the rows are in order.
std::string prefix_of(std::uint64_t connection) {
  return stored_key(KeySpace::sent, store::bytes_of(htobe64(connection)));
}

}  // namespace

ConnectionNotes::ConnectionNotes(Link& link, const RowTable& table)
    : link_(link), section_(link.keep(*this)) {
  section_.resize(std::max(section_.size(), sizeof(Head)));
  for (const StoredRow* row : table.list(prefix_of(link.id()))) {
    parts_.push_back(
        {stored_key(KeySpace::sent, row->key()), std::string(row->value()), row->value().size()});
    next_part_ = be64toh(store::load<std::uint64_t>(row->key(), sizeof link.id())) + 1;
  }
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

// Lowers the offset to what may be dropped of the output.
bool ConnectionNotes::drop_entries(std::string& entries, std::size_t from, std::uint64_t& offset) {
  std::size_t at = from;
  while (at + sizeof(Sent) <= entries.size()) {
    const auto sent = store::load<Sent>(entries, at);
    if (sent.end > offset) {
      // The closed step would list all of a message that the peer has a part of.
      if (sent.copied == 0) offset = std::min(offset, sent.end - sent.size);
      break;
    }
    at += sizeof sent + sent.copied;
  }
  entries.erase(from, at - from);
  return entries.size() == from;
}

std::uint64_t ConnectionNotes::acknowledged(std::uint64_t offset) {
  const auto is_emptied = [&](Part& part) { return drop_entries(part.entries, 0, offset); };
  if (std::ranges::all_of(parts_, is_emptied)) drop_entries(section_, sizeof(Head), offset);
  trim_at_ = (2 * section_.size()) + kGrowthBeforeTrim;
  return offset;
}

void ConnectionNotes::list(std::string_view entries, std::vector<std::string>& messages) const {
  const StreamWindow& output = link_.saved().output;
  for (std::size_t at = 0; at + sizeof(Sent) <= entries.size();) {
    const auto sent = store::load<Sent>(entries, at);
    if (sent.copied > 0) {
      messages.emplace_back(entries.substr(at + sizeof sent, sent.size));
    } else {
      // Release 0.3.0 does not read the rows, and may have dropped the message's beginning.
      const std::uint64_t begin = std::max(sent.end - sent.size, output.begin());
      messages.emplace_back(output.from(begin).substr(0, sent.end - begin));
    }
    at += sizeof sent + sent.copied;
  }
}

std::vector<std::string> ConnectionNotes::unacknowledged() const {
  std::vector<std::string> messages;
  for (const Part& part : parts_) list(part.entries, messages);
  list(std::string_view(section_).substr(sizeof(Head)), messages);
  return messages;
}

bool ConnectionNotes::needs_rows() const { return !parts_.empty() || section_.size() > kPartSize; }

void ConnectionNotes::save_rows(RowTable& table) {
  for (; !parts_.empty() && parts_.front().entries.empty(); parts_.pop_front()) {
    table.erase(parts_.front().key);
  }
  const auto save = [&](Part& part) {
    if (std::exchange(part.saved_size, part.entries.size()) != part.entries.size()) {
      table.insert(part.key, part.entries);
    }
  };
  if (!parts_.empty()) save(parts_.front());
  if (section_.size() <= kPartSize) return;
  for (std::size_t begin = sizeof(Head), end = begin; begin < section_.size(); begin = end) {
    while (end < section_.size() && end - begin < kPartSize) {
      end += sizeof(Sent) + store::load<Sent>(section_, end).copied;
    }
    save(parts_.emplace_back(
        Part{prefix_of(link_.id()).append(store::bytes_of(htobe64(next_part_++))),
             section_.substr(begin, end - begin)}));
  }
  section_.resize(sizeof(Head));
  link_.kept_section_changed();
}

void ConnectionNotes::erase_rows(RowTable& table) {
  for (const Part& part : std::exchange(parts_, {})) table.erase(part.key);
}

void ConnectionNotes::erase_orphans(Context& context) {
  for (const StoredRow* row : context.table.list(stored_key(KeySpace::sent))) {
    if (context.find(be64toh(store::load<std::uint64_t>(row->key()))) != nullptr) continue;
    context.table.erase(stored_key(KeySpace::sent, row->key()));
  }
}

}  // namespace holdfast::server
