// Keeps the stored lists of sent messages in step with the sessions'. A session's part is written
// whole with each change, so a long list's older parts move to rows.
#pragma once

#include <cstdint>
#include <list>
#include <string_view>
#include <unordered_map>

#include "host/own_rows.hpp"
#include "ports/journal.hpp"

namespace holdfast::host {

class SentLists {
 public:
  explicit SentLists(OwnRows& rows) : rows_(rows) {}

  // First each of a session's rows in order, and then its own part.
  void load_row(ports::StoredSession& session, std::uint64_t number, std::string_view bytes);
  void load(ports::StoredSession& session);

  void save(ports::StoredSession& session);
  // An acknowledgment does not count as a change, but its messages must leave the disk.
  void save_acknowledgments(store::Store& store);
  void forget(const ports::StoredSession& session);

 private:
  // Messages are counted from the first that the session had when it was loaded.
  struct Part {
    std::uint64_t number;
    std::uint64_t end;
  };
  struct List {
    ports::StoredSession* session = nullptr;
    std::uint64_t begin = 0;
    std::list<Part> parts;
  };

  // False if nothing of it is left.
  bool save(List& list);
  void write(const List& list, std::uint64_t begin, const Part& part);

  OwnRows& rows_;
  std::unordered_map<std::uint64_t, List> lists_;  // Those that the store has anything of.
};

}  // namespace holdfast::host
