#include "backend/dialect.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <stdexcept>

namespace holdfast::front {
namespace {

char folded(char byte) { return byte >= 'a' && byte <= 'z' ? byte - 'a' + 'A' : byte; }

// fnmatch(3) would stop at a body's first zero byte.
bool matches(std::string_view pattern, std::string_view body) {
  std::optional<std::pair<std::size_t, std::size_t>> last_star;
  std::size_t place = 0;
  for (std::size_t at = 0; at < body.size();) {
    const std::string_view rest = pattern.substr(place);
    const std::size_t width = rest.size() > 1 && rest.front() == '\\' ? 2 : 1;
    if (rest == "*") return true;
    if (rest.starts_with('*')) {
      last_star = {++place, at};
    } else if (!rest.empty() && (rest[0] == '?' || folded(rest[width - 1]) == folded(body[at]))) {
      place += width;
      ++at;
    } else if (last_star) {
      place = last_star->first;
      at = ++last_star->second;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*', place) == std::string_view::npos;
}

// One value of Redis's protocol, in its version 2 or 3, or an inline command.
std::ptrdiff_t measure_redis(std::string_view input) {
  std::size_t size = 0;
  for (std::int64_t values = 1; values > 0; --values) {
    const std::size_t line_end = input.find('\n', size);
    if (line_end == std::string_view::npos) return 0;
    const char type = input[size];
    const bool is_text = std::string_view("$=!").find(type) != std::string_view::npos;
    const bool is_list = std::string_view("*~>%|").find(type) != std::string_view::npos;
    std::int32_t count = 0;
    if ((is_text || is_list) &&
        std::from_chars(&input[size] + 1, &input[line_end], count).ec != std::errc()) {
      return -1;
    }
    size = line_end + 1;
    if (count < 0) continue;
    if (is_text) size += count + std::size_t{2};
    if (is_list) values += std::int64_t{count} * (type == '%' || type == '|' ? 2 : 1);
    if (type == '|') ++values;  // Attributes come ahead of the value that they describe.
  }
  return static_cast<std::ptrdiff_t>(size);
}

Patterns redis_commands(std::initializer_list<std::string> names) {
  Patterns patterns;
  for (const std::string& name : names) {
    for (const char* const count : {"?", "??", "???"}) {
      patterns.each.push_back(fmt::format("\\*{}\r\n${}\r\n{}\r\n*", count, name.size(), name));
    }
    for (const char* const rest : {" *", "\r\n", "\n"}) patterns.each.push_back(name + rest);
  }
  return patterns;
}

}  // namespace

std::optional<std::size_t> Patterns::find(std::string_view body) const {
  for (std::size_t index = 0; index < each.size(); ++index) {
    if (matches(each[index], body)) return index;
  }
  return std::nullopt;
}

std::string Dialect::sign_ons_after(std::string_view sign_ons, const Frame& message,
                                    const Framing& framing) const {
  if (sign_off.match(message.body)) return {};
  const auto sort = sign_on.find(message.body);
  if (!sort || message.message.size() > kMostSignOnBytes / 2) return std::string(sign_ons);
  std::vector<Frame> kept;
  while (const Frame each = framing.find(sign_ons)) {
    sign_ons.remove_prefix(each.message.size());
    if (each.message != message.message) kept.push_back(each);
  }
  // The oldest of the same sort makes room, so that one sort cannot push out another.
  for (;;) {
    std::string all;
    for (const Frame& each : kept) all += each.message;
    all += message.message;
    if (kept.size() < kMostSignOns && all.size() <= kMostSignOnBytes) return all;
    const auto like =
        std::ranges::find(kept, sort, [&](auto& it) { return sign_on.find(it.body); });
    kept.erase(like != kept.end() ? like : kept.begin());
  }
}

std::string Dialect::frame_reply(std::string_view request, std::string_view body,
                                 const Framing& framing) const {
  std::string reply;
  framing.append_message(reply, body);
  request.copy(reply.data(), std::min(echoed, reply.size() - body.size()));
  return reply;
}

Preset preset_named(std::string_view name) {
  if (name == "lines") return {Framing::delimiter("\n"), {}};
  // The third digit of a message's type is even in a request or an advice, and odd in a response.
  // Field 70, which usually ends a network management request, says what that is for.
  if (name == "iso8583") {
    return {Framing::length({.width = 2}),
            {.sign_on = {{"?80?*001"}},
             .sign_off = {{"?80?*002"}},
             .no_reply = {{"??1*", "??3*", "??5*"}},
             .pushes = {{"??0*", "??2*", "??4*"}}}};
  }
  // The MBAP header has a transaction's number and the protocol's, and then the length.
  if (name == "modbus") {
    return {Framing::length({.width = 2, .offset = 4, .reserved = true}, 260), {.echoed = 4}};
  }
  if (name == "redis") {
    return {Framing::function(measure_redis),
            {.sign_on = redis_commands({"AUTH", "HELLO", "SELECT"}),
             .sign_off = redis_commands({"RESET"}),
             .begins = redis_commands({"MULTI", "WATCH", "SUBSCRIBE", "PSUBSCRIBE", "MONITOR"}),
             .ends = redis_commands({"EXEC", "DISCARD", "RESET"}),
             .pushes = {{">*"}},
             .fallback_reply = "-INDOUBT the server may or may not have run this command\r\n"}};
  }
  throw std::invalid_argument("the protocols are iso8583, lines, modbus and redis");
}

}  // namespace holdfast::front
