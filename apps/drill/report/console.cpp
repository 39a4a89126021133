#include "report/console.hpp"

#include <unistd.h>

#include <cmath>
#include <cstdint>
#include <cstdio>

namespace drill {

void say(std::string_view line, fmt::text_style style) {
  const std::string text =
      fmt::format(isatty(STDOUT_FILENO) != 0 ? style : fmt::text_style(), "{}", line) + '\n';
  std::fputs(text.c_str(), stdout);
  std::fflush(stdout);
}

std::string with_commas(double number) {
  return fmt::format("{}", fmt::group_digits(static_cast<std::uint64_t>(std::llround(number))));
}

}  // namespace drill
