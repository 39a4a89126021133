#pragma once

#include <cstdint>

#include "tls/credentials.hpp"

namespace holdfast::tls {

// Takes all parts of one bundle and moves `der` past it, or returns false if none begins there.
// PKCS12_parse() would pass over revocation lists. Throws std::runtime_error with the reason if any
// part cannot be read.
bool take_pkcs12(Credentials& found, const std::uint8_t** der, long size);

}  // namespace holdfast::tls
