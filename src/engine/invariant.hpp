#pragma once

#include <stdexcept>

namespace holdfast::engine {

// The engine has a bug. It must not be used again, so that its sessions stay held for a successor.
class BrokenInvariant : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

// It stays on in a release. What a peer or the application can cause is an error instead.
inline void invariant(bool holds, const char* claim) {
  if (!holds) throw BrokenInvariant(claim);
}

}  // namespace holdfast::engine
