#pragma once

#include <exception>

namespace holdfast::client {

// A framing function that throws this has failed, and the fault may be its own. Stream::message()
// then gives no message and blames no peer, and the Stream soon has an event for another try.
struct NoVerdict : std::exception {};

}  // namespace holdfast::client
