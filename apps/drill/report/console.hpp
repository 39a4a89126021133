#pragma once

#include <fmt/color.h>

#include <string>
#include <string_view>

namespace drill {

// Prints a line at once, in colour if the output is a terminal. A closed output is no error.
void say(std::string_view line, fmt::text_style style = {});
// Like 60,000.
std::string with_commas(double number);

}  // namespace drill
