// Between errnos, error codes and exceptions.
#pragma once

#include <cerrno>
#include <system_error>

#include "holdfast/error.hpp"

namespace holdfast::client {

// An errno as an error code, with a full descriptor table as Errc::too_few_files.
inline std::error_code error_of_errno(int cause) {
  if (cause == EMFILE || cause == ENFILE) return Errc::too_few_files;
  return {cause, std::generic_category()};
}

// The same for the errno that `action` throws. No error if it returns.
template <typename Action>
std::error_code error_from(Action action) {
  try {
    action();
    return {};
  } catch (const std::system_error& failure) {
    return error_of_errno(failure.code().value());
  }
}

inline void throw_if(std::error_code error, const char* doing) {
  if (error) throw std::system_error(error, doing);
}

}  // namespace holdfast::client
