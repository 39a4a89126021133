#include "store/copies.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/file.hpp"
#include "store/directory.hpp"
#include "store/lease.hpp"
#include "store/survey.hpp"

namespace holdfast::store {
namespace {

std::vector<std::filesystem::path> paths_of(const Places& places) {
  std::vector paths{places.directory};
  if (!places.mirror.empty()) paths.push_back(places.mirror);
  const std::filesystem::path inner = places.directory / kInnerMirror;
  std::error_code missing;
  if (is_directory(inner, missing) && !equivalent(inner, places.mirror, missing)) {
    paths.push_back(inner);
  }
  return paths;
}

void look_at(Copy& copy) {
  if (!exists(copy.path)) return;
  copy.directory = open_directory(copy.path);
  copy.note = Lease::read_note(copy.directory.get());
  copy.half_made = static_cast<bool>(open_if_present(copy.directory.get(), kHalfMadeName));
  copy.heads = read_heads(copy.directory.get());
  if (copy.heads.store_id && copy.heads.store_id != copy.note.store_id) copy.note = {};
}

}  // namespace

Copies::Copies(const Places& places, const Keys& keys) {
  for (std::filesystem::path& path : paths_of(places)) all.push_back({.path = std::move(path)});
  const Copy* named_by = nullptr;
  for (Copy& copy : all) {
    attempt(copy, [&] { look_at(copy); });
    if (!copy.heads.store_id) continue;
    if (named_by == nullptr || (copy.heads.used && !named_by->heads.used)) {
      named_by = &copy;
      store_id = copy.heads.store_id;
    } else if (copy.heads.used && copy.heads.store_id != store_id) {
      throw WrongMirror(fmt::format(
          "{} and {} hold different stores, so neither is the other's mirror. Give each store a "
          "mirror of its own, or move away the one that is not wanted",
          named_by->path.string(), copy.path.string()));
    }
  }
  // A copy that has lost its id can still be read by its twin's.
  for (Copy& copy : all) {
    const bool borrows_id = !copy.heads.store_id && named_by != nullptr && named_by->heads.used;
    if (!copy.directory || copy.failure || borrows_id) continue;
    attempt(copy, [&] { require_usable(copy.directory.get(), copy.heads, keys); });
  }
  require_cover();
}

void Copies::attempt(Copy& copy, const std::function<void()>& read) try {
  read();
} catch (const WrongKey&) {
  copy.lacked_key = std::current_exception();
} catch (const std::system_error&) {
  copy.failure = std::current_exception();
}

void Copies::require_cover() const {
  std::optional<std::uint64_t> covered;
  for (const Copy& copy : all) {
    if (!copy.is_readable() || copy.half_made) continue;
    covered = std::max(covered.value_or(0), copy.reach());
  }
  for (const Copy& copy : all) {
    // One that was left behind before a change of key is about to be overwritten.
    if (copy.lacked_key && covered <= copy.reach()) std::rethrow_exception(copy.lacked_key);
    if (copy.failure && covered < copy.note.sequence) std::rethrow_exception(copy.failure);
  }
}

std::optional<std::uint64_t> read_store_id(const Places& places, const Keys& keys) {
  return Copies(places, keys).store_id;
}

Recovered read_best(const Places& places, std::uint64_t store_id, const Keys& keys,
                    const Assessor& assess) {
  Copies copies(places, keys);
  return survey(copies, store_id, keys, assess).found;
}

void sync_copies(const Places& places, const Keys& keys) {
  Copies copies(places, keys);
  for (Copy& copy : copies.all) {
    if (copy.is_readable()) Copies::attempt(copy, [&] { sync_directory(copy.directory.get()); });
  }
  copies.require_cover();
}

}  // namespace holdfast::store
