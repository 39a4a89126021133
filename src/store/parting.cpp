#include "store/parting.hpp"

#include <unistd.h>

namespace holdfast::store {
namespace {

constexpr const char* kPartingName = "parted";

}  // namespace

std::vector<Ancestor> note_parting(const Lease& copy, const BatchHeader& found) try {
  const std::string bytes = read_file(copy.directory(), kPartingName);
  // A note that is ahead of the logs has outlived a restore of those.
  if (bytes.size() == sizeof(Ancestor) && load<Ancestor>(bytes).sequence <= found.sequence) {
    return {load<Ancestor>(bytes)};
  }
  forget_parting(copy);
  const Ancestor last{found.opening, found.sequence};
  copy.publish(kPartingName, std::array{bytes_of(last)});
  return {};
} catch (const std::system_error&) {
  unlinkat(copy.directory(), copy.draft().c_str(), 0);
  return {};
}

void forget_parting(const Lease& copy) {
  if (faccessat(copy.directory(), kPartingName, F_OK, 0) == 0)
    unlinkat(copy.directory(), kPartingName, 0);
}

}  // namespace holdfast::store
