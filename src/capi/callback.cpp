#include "capi/callback.hpp"

ssize_t& holdfast::capi::given_result() {
  thread_local ssize_t result = HOLDFAST_FRAMING_FAILED;
  return result;
}

void* holdfast_context_for_set_result(void) {
  static char context = 0;
  return &context;
}

void holdfast_set_result(ssize_t result) { holdfast::capi::given_result() = result; }
