// A header's verdict must not depend on how TCP has cut it, nor on what follows it.
#include <cstdint>
#include <cstdlib>
#include <string>

#include "holdfast/proxy_header.hpp"

namespace {

using holdfast::ProxyHeader;
using namespace std::string_literals;

void require(bool condition) {
  if (!condition) std::abort();
}

void check(const std::string& input) {
  const ProxyHeader whole = ProxyHeader::parse(input);
  require(whole.size <= input.size() && (whole.fault == nullptr || whole.size == 0));
  require(whole.size != 0 || !whole.source);
  bool was_refused = false;
  for (std::size_t size = 0; size < input.size(); size += 1 + (size / 128)) {
    // A copy, so that a read past its end is found.
    const ProxyHeader part = ProxyHeader::parse(input.substr(0, size));
    require(!was_refused || part.fault != nullptr);
    was_refused = part.fault != nullptr;
    if (whole.size != 0 && size >= whole.size) {
      require(part.size == whole.size && part.source == whole.source);
    } else {
      require(part.size == 0);
    }
  }
  require(!was_refused || whole.fault != nullptr);
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  for (const std::string& start : {""s, "PROXY "s, "PROXY TCP4 1.2.3.4 5.6.7.8 "s,
                                   "PROXY TCP6 ::1 "s, "\r\n\r\n\0\r\nQUIT\n"s}) {
    check(start + input);
  }
  return 0;
}
