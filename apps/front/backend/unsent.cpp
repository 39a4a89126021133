#include "backend/unsent.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "base/check.hpp"

namespace holdfast::front {

Unsent::Unsent(const std::filesystem::path& file)
    : file_(check(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open {}",
                  file.native())) {}

// Connections' numbers are random.
off_t Unsent::place_of(const Step& step) {
  constexpr std::uint64_t kPlaces = 1 << 18;
  return static_cast<off_t>(step.connection() % kPlaces * sizeof(Note));
}

bool Unsent::has(const Step& step, unsigned deliveries) const {
  Note found;
  check(pread(file_.get(), &found, sizeof found, place_of(step)), "read a note");
  return found == Note{step.connection(), step.sequence(), deliveries};
}

bool Unsent::may_have_been_sent(const Step& step) const {
  return step.may_repeat() || (step.deliveries() > 1 && !has(step, step.deliveries() - 1));
}

void Unsent::note(const Step& step) const {
  const Note note{step.connection(), step.sequence(), step.deliveries()};
  std::ignore = pwrite(file_.get(), &note, sizeof note, place_of(step));
}

void Unsent::clear(const Step& step) const {
  const Note none;
  if (!has(step, step.deliveries())) return;
  check(pwrite(file_.get(), &none, sizeof none, place_of(step)), "clear a note");
}

}  // namespace holdfast::front
