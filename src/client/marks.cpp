#include "client/marks.hpp"

#include <fcntl.h>

#include <array>
#include <string_view>

#include "base/file.hpp"
#include "client/failure.hpp"
#include "client/record.hpp"
#include "control/mark_names.hpp"
#include "protocol/calls.hpp"

namespace holdfast::client {
namespace {

using Record = std::array<std::byte, 28>;
constexpr Field<std::uint64_t> kId{0};
constexpr Field<std::uint64_t> kInput{8};
constexpr Field<std::uint64_t> kOutput{16};

}  // namespace

bool Marks::vouch_for(const Position& position) const {
  return position.input >= input && position.input - input < 2 * protocol::kMarkStep &&
         position.output_end >= output;
}

std::error_code MarkFolder::list(std::unordered_set<std::uint64_t>& ids) const {
  return error_from([&] {
    for (const std::string& name : list_directory(fd())) {
      if (const auto id = control::parse_id(name)) ids.insert(*id);
    }
  });
}

std::error_code MarkFolder::load(std::uint64_t id, std::optional<Marks>& marks) const {
  marks.reset();
  const UniqueFd file(openat(fd(), control::format_id(id).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return errno == ENOENT ? std::error_code() : error_of_errno(errno);
  Record record{};
  if (read(file.get(), record.data(), record.size()) == std::ssize(record) && is_sealed(record) &&
      kId.get(record) == id) {
    marks = Marks{.input = kInput.get(record), .output = kOutput.get(record)};
  }
  return {};
}

std::error_code MarkFolder::save(std::uint64_t id, const Marks& marks) const {
  Record record{};
  kId.set(record, id);
  kInput.set(record, marks.input);
  kOutput.set(record, marks.output);
  seal(record);
  const std::string_view bytes(reinterpret_cast<const char*>(record.data()), record.size());
  return error_from([&] {
    publish_file(fd(), control::format_id(id), {&bytes, 1}, control::mark_draft_name(id));
  });
}

void MarkFolder::remove(std::uint64_t id) const {
  unlinkat(fd(), control::format_id(id).c_str(), 0);
  unlinkat(fd(), control::mark_draft_name(id).c_str(), 0);
}

}  // namespace holdfast::client
