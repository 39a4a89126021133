#pragma once

#include <stdexcept>

namespace holdfast::tls {

// A failure whose exact moment could tell the peer something about a secret, as with CBC padding.
struct LeakyFailure : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace holdfast::tls
