// What patterns cannot say about Redis's protocol.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace holdfast::front {

// What a server knows of one link and cannot be told on another. The lowest bit is for a dialect's
// `begins`, and the others are Redis's.
using Bonds = std::uint16_t;

namespace redis {

// For Framing::function(): one value of version 2 or 3, or an inline command.
std::ptrdiff_t measure(std::string_view input);
// A command's words with one blank between them, however it was written. A long one is cut short.
std::string words_of(std::string_view command);

// These take a command's words.
bool is_answered(std::string_view words, Bonds bonds);
// `reply` is the last message that has answered it, or is empty.
Bonds bonds_after(std::string_view words, std::string_view reply, Bonds bonds, bool is_sign_on);

// Version 3 answers the commands that subscribe with what looks like a push.
bool is_confirmation(std::string_view message);

}  // namespace redis
}  // namespace holdfast::front
