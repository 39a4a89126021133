// What a client knows of its server's verdict on the certificate that the server has asked for.
//
// Neither version of TLS has a message of acceptance. A server may finish its handshake, send its
// tickets and only then refuse us, as nginx does. So only its data shows acceptance, and only data
// that follows a sign that it has read our certificate. See journal/bugs/GR1-*.md.
#pragma once

#include <cstdint>

namespace holdfast::tls {

// The numbers are stored, and release 0.6.0 takes any but zero for a verdict that is awaited.
enum class Verdict : std::uint8_t {
  none_due = 0,  // It has accepted us, or has asked for no certificate.
  // In TLS 1.3 it may send data before it has read our last flight (RFC 8446, section 4.4.4), but
  // no ticket (section 4.6.1).
  flight_unread = 1,
  // It has sent data before our flight left, and no ticket. So we ask it for a KeyUpdate, which it
  // can answer only once it has read that flight.
  talks_early = 2,
  awaits_data = 3,  // It has read our flight.
  talks = 4,        // As talks_early, but its data may be an answer.
};

}  // namespace holdfast::tls
