#pragma once

#include <cstring>
#include <optional>

#include "capi/boundary.hpp"
#include "holdfast/holdfast.h"
#include "holdfast/tls.hpp"

namespace holdfast::capi {

// As holdfast_conn_client_certificate() describes.
inline ssize_t give_certificate(const std::optional<ClientCertificate>& certificate,
                                char* fingerprint, char* subject, std::size_t room) {
  if (!certificate) return 0;
  const std::size_t size = certificate->subject.size() + 1;
  if (fingerprint != nullptr) {
    std::memcpy(fingerprint, certificate->fingerprint.c_str(), HOLDFAST_FINGERPRINT_SIZE);
  }
  // A part of a subject could be the whole of another client's.
  if (room >= size) {
    std::memcpy(&need(subject), certificate->subject.c_str(), size);
  } else if (room > 0) {
    need(subject) = 0;
  }
  return static_cast<ssize_t>(size);
}

}  // namespace holdfast::capi
