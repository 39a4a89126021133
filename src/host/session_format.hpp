// What the engine keeps of a session, as a store holds it. docs/store-format.md has each field.
// Release 0.4.0 wrote the same, and reads it.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "host/boot.hpp"
#include "ports/journal.hpp"

namespace holdfast::host {

// How a session is read and written.
struct SessionFormat {
  [[nodiscard]] ports::Progress progress_of(const store::SavedSession& saved) const;
  // It leaves the session's list of sent messages as it is.
  void save(const ports::Progress& progress, store::SavedSession& saved) const;

  // Throws store::Unusable.
  [[nodiscard]] ports::Carried carried_of(const store::SavedSession& row,
                                          std::uint64_t sequence) const;
  static std::string value_of(const ports::Carried& message);
  void set_arrival(store::SavedSession& saved, ports::Time arrived) const;

  Boot boot;
  ports::Time opened_at;  // Stands for any time of arrival that an earlier release did not store.
  bool steps = false;     // Steps that take over a handler's session are told that it is open.
};

// Some of its messages have left its input, and are not done.
bool carries_messages(const store::SavedSession& saved);
bool has_handlers_timer(const store::SavedSession& saved);

// The newest part of a session's list of sent messages is in the session, and any others are rows.
std::string_view sent_list_of(const store::SavedSession& saved);
// REQUIRES: SessionFormat::save() has been called for steps, or the session has had a list.
void set_sent_list(store::SavedSession& saved, std::span<const ports::Sent> list);
std::size_t stored_size(const ports::Sent& sent);
void append_sent_list(std::string& out, std::span<const ports::Sent> list);
void read_sent_list(std::string_view bytes, std::vector<ports::Sent>& list);

}  // namespace holdfast::host
