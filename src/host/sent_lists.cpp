#include "host/sent_lists.hpp"

#include <utility>

#include "host/session_format.hpp"

namespace holdfast::host {
namespace {

constexpr std::size_t kPartSize = std::size_t{8} << 10;

}  // namespace

void SentLists::load_row(ports::StoredSession& session, std::uint64_t number,
                         std::string_view bytes) {
  read_sent_list(bytes, session.sent);
  lists_[session.streams.id].parts.push_back({number, session.sent.size()});
  lists_[session.streams.id].session = &session;
}

void SentLists::load(ports::StoredSession& session) {
  read_sent_list(sent_list_of(session.streams), session.sent);
  if (!session.sent.empty()) lists_[session.streams.id].session = &session;
}

void SentLists::save(ports::StoredSession& session) {
  if (session.sent.empty() && session.dropped_sent == 0) return;
  List& list = lists_[session.streams.id];
  list.session = &session;
  if (!save(list)) lists_.erase(session.streams.id);
}

void SentLists::save_acknowledgments(store::Store& store) {
  for (auto at = lists_.begin(); at != lists_.end();) {
    List& list = at->second;
    const bool has_dropped = list.begin != list.session->dropped_sent;
    if (has_dropped) store.revised(list.session->streams);
    at = !has_dropped || save(list) ? std::next(at) : lists_.erase(at);
  }
}

void SentLists::forget(const ports::StoredSession& session) {
  const auto list = lists_.extract(session.streams.id);
  if (!list) return;
  for (const Part& part : list.mapped().parts) {
    rows_.erase({KeySpace::sent, session.streams.id, part.number});
  }
}

bool SentLists::save(List& list) {
  ports::StoredSession& session = *list.session;
  std::list<Part>& parts = list.parts;
  const bool has_dropped = std::exchange(list.begin, session.dropped_sent) != session.dropped_sent;
  for (; !parts.empty() && parts.front().end <= list.begin; parts.pop_front()) {
    rows_.erase({KeySpace::sent, session.streams.id, parts.front().number});
  }
  if (has_dropped && !parts.empty()) write(list, list.begin, parts.front());

  const std::span<const ports::Sent> all = session.unacknowledged();
  std::size_t in_rows = parts.empty() ? 0 : parts.back().end - list.begin;
  for (std::size_t end = in_rows, size = 0; end < all.size();) {
    size += stored_size(all[end++]);
    if (size < kPartSize) continue;
    parts.push_back({parts.empty() ? 0 : parts.back().number + 1, list.begin + end});
    write(list, list.begin + std::exchange(in_rows, end), parts.back());
    size = 0;
  }
  if (in_rows < all.size() || !sent_list_of(session.streams).empty()) {
    set_sent_list(session.streams, all.subspan(in_rows));
  }
  return !all.empty();
}

void SentLists::write(const List& list, std::uint64_t begin, const Part& part) {
  std::string bytes;
  append_sent_list(bytes,
                   list.session->unacknowledged().subspan(begin - list.begin, part.end - begin));
  rows_.put({KeySpace::sent, list.session->streams.id, part.number}, bytes);
}

}  // namespace holdfast::host
