// Calling the application's C functions.
#pragma once

#include <utility>

#include "base/process_failure.hpp"
#include "holdfast/holdfast.h"

namespace holdfast::capi {

// What holdfast_set_result() was last given on this thread.
ssize_t& given_result();

template <typename Function, typename... Arguments>
ssize_t call_back(Function function, void* context, Arguments... arguments) {
  given_result() = HOLDFAST_FRAMING_FAILED;
  ssize_t result = function(context, arguments...);
  if (context == holdfast_context_for_set_result()) {
    result = std::exchange(given_result(), HOLDFAST_FRAMING_FAILED);
  }
  if (result == HOLDFAST_FRAMING_FAILED) throw ProcessFailure("the process failed in a callback");
  return result;
}

}  // namespace holdfast::capi
