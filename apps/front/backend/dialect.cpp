#include "backend/dialect.hpp"

#include <algorithm>
#include <cstdint>
#include <stdexcept>

namespace holdfast::front {
namespace {

char folded(char byte) { return byte >= 'a' && byte <= 'z' ? byte - 'a' + 'A' : byte; }

constexpr Bonds kBegun = 1;

// The oldest of the same sort makes room, so that one sort cannot push out another. It is best if
// no other sort has followed it, since that may have needed it.
std::size_t to_drop(const std::vector<std::optional<std::size_t>>& sorts) {
  for (std::size_t index = 0; index + 1 < sorts.size(); ++index) {
    if (sorts[index] == sorts.back() && sorts[index + 1] == sorts.back()) return index;
  }
  const std::size_t oldest = std::ranges::find(sorts, sorts.back()) - sorts.begin();
  return oldest + 1 < sorts.size() ? oldest : 0;
}

}  // namespace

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

std::optional<std::size_t> Patterns::find(std::string_view body) const {
  for (std::size_t index = 0; index < each.size(); ++index) {
    if (matches(each[index], body)) return index;
  }
  return std::nullopt;
}

std::string_view Dialect::text_of(std::string_view body, std::string& room) const {
  return is_redis ? room = redis::words_of(body) : body;
}

Dialect::Sort Dialect::sort_of(std::string_view body, Bonds bonds) const {
  std::string room;
  const std::string_view text = text_of(body, room);
  return {.wants_reply = !no_reply.match(text) && (!is_redis || redis::is_answered(text, bonds)),
          .signs_on = sign_on.match(text),
          .binds = begins.match(text) || (is_redis && redis::bonds_after(text, {}, 0, false) != 0)};
}

bool Dialect::is_push(std::string_view body) const {
  return pushes.match(body) && !(is_redis && redis::is_confirmation(body));
}

bool Dialect::update(Standing& standing, const Frame& message, std::string_view reply,
                     const Framing& framing) const {
  std::string room;
  const std::string_view text = text_of(message.body, room);
  const Bonds before = standing.bonds;
  const bool is_begun = (before & kBegun) != 0 ? !ends.match(text) : begins.match(text);
  const bool signs_on = sign_on.match(text);
  const Bonds others = is_redis ? redis::bonds_after(text, reply, before, signs_on) : 0;
  standing.bonds = (others & ~kBegun) | (is_begun ? kBegun : 0);
  const bool signs_off = sign_off.match(text);
  if ((!signs_on && !signs_off) || (!reply.empty() && refusals.match(reply))) {
    return standing.bonds != before;
  }
  standing.sign_ons = signs_off ? "" : sign_ons_with(standing.sign_ons, message, framing);
  return true;
}

// Of equal ones the first stays, since others may have needed it, and the last, which counts.
std::string Dialect::sign_ons_with(std::string_view sign_ons, const Frame& message,
                                   const Framing& framing) const {
  if (message.message.size() > kMostSignOnBytes / 2) return std::string(sign_ons);
  std::vector<Frame> kept;
  std::size_t equals = 0;
  while (const Frame each = framing.find(sign_ons)) {
    sign_ons.remove_prefix(each.message.size());
    if (each.message != message.message || ++equals == 1) kept.push_back(each);
  }
  if (kept.empty() || kept.back().message != message.message) kept.push_back(message);
  for (std::string room;;) {
    std::string all;
    for (const Frame& each : kept) all += each.message;
    if (kept.size() <= kMostSignOns && all.size() <= kMostSignOnBytes) return all;
    std::vector<std::optional<std::size_t>> sorts;
    sorts.reserve(kept.size());
    for (const Frame& each : kept) sorts.push_back(sign_on.find(text_of(each.body, room)));
    kept.erase(kept.begin() + static_cast<std::ptrdiff_t>(to_drop(sorts)));
  }
}

std::string Dialect::fallback_for(std::string_view request) const {
  std::string reply = fallback_reply;
  request.copy(reply.data(), std::min(echoed, reply.size()));
  return reply;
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
  // Field 70, which usually ends a network management request, says what that is for. An empty
  // message is a keep-alive, from either side.
  if (name == "iso8583") {
    return {Framing::length({.width = 2}),
            {.sign_on = {{"?80?*001"}},
             .sign_off = {{"?80?*002"}},
             .no_reply = {{"??1*", "??3*", "??5*", ""}},
             .pushes = {{"??0*", "??2*", "??4*", ""}}}};
  }
  // The MBAP header has a transaction's number and the protocol's, and then the length.
  if (name == "modbus") {
    return {Framing::length({.width = 2, .offset = 4, .reserved = true}, 260), {.echoed = 4}};
  }
  if (name == "redis") {
    return {Framing::function(redis::measure),
            {.sign_on = {{"AUTH *", "HELLO *", "SELECT *"}},
             .sign_off = {{"RESET"}},
             .pushes = {{">*"}},
             .refusals = {{"-*", "+QUEUED\r\n"}},
             .fallback_reply = "-INDOUBT the server may or may not have run this command\r\n",
             .is_redis = true}};
  }
  throw std::invalid_argument("the protocols are iso8583, lines, modbus and redis");
}

}  // namespace holdfast::front
