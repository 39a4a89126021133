#pragma once

#include <functional>
#include <string_view>

#include "holdfast/tls.hpp"

namespace holdfast::tls {

struct Renewal {
  // Reads again those of its files that have changed. A bad file must not cost the stored sessions.
  // So an unusable certificate or key leaves the old pair in use, and unusable authorities give a
  // Tls that refuses every handshake. One that is only in doubt costs just its own peers.
  static Tls of(const Tls& old, const std::function<void(std::string_view)>& complain);
};

}  // namespace holdfast::tls
