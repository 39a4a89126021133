// How the library names the files of a marks folder, which the daemon clears out.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace holdfast::control {

constexpr std::size_t kIdDigits = 16;
constexpr std::string_view kMarkDraftSuffix = ".new";

// A mark's name is its session's id in this form.
inline std::string format_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

inline std::optional<std::uint64_t> parse_id(std::string_view text) {
  std::uint64_t id = 0;
  const char* const end = std::from_chars(text.begin(), text.end(), id, 16).ptr;
  if (text.size() != kIdDigits || end != text.end() || id == 0) return std::nullopt;
  return id;
}

inline std::string mark_draft_name(std::uint64_t id) {
  return format_id(id).append(kMarkDraftSuffix);
}

// The session of a mark, or of its draft.
inline std::optional<std::uint64_t> session_of_mark(std::string_view name) {
  if (name.ends_with(kMarkDraftSuffix)) name.remove_suffix(kMarkDraftSuffix.size());
  return parse_id(name);
}

}  // namespace holdfast::control
