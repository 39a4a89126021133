#include "filter/object.hpp"

asm(".pushsection .rodata\n"
    ".balign 16\n"
    "holdfast_filter_begin:\n"
    ".incbin \"" HOLDFAST_FILTER_FILE
    "\"\n"
    "holdfast_filter_end:\n"
    ".popsection");

// Unless they are hidden, the two get the same address on arm64.
extern "C" [[gnu::visibility("hidden")]] const std::byte holdfast_filter_begin[];
extern "C" [[gnu::visibility("hidden")]] const std::byte holdfast_filter_end[];

namespace holdfast::filter {

std::span<const std::byte> object() { return {holdfast_filter_begin, holdfast_filter_end}; }

}  // namespace holdfast::filter
