#include "backend/redis.hpp"

#include <algorithm>
#include <charconv>

#include "backend/dialect.hpp"

namespace holdfast::front::redis {
namespace {

constexpr std::size_t kLongestWords = 1024;

constexpr Bonds kMulti = 1 << 1;
constexpr Bonds kQueuedSignOn = 1 << 2;
constexpr Bonds kWatch = 1 << 3;
constexpr Bonds kChannels = 1 << 4;
constexpr Bonds kShardChannels = 1 << 5;
constexpr Bonds kTracking = 1 << 6;
constexpr Bonds kMuted = 1 << 7;
constexpr Bonds kSkipsNext = 1 << 8;
constexpr Bonds kUntilReset = 1 << 9;
constexpr Bonds kTransaction = kMulti | kQueuedSignOn | kWatch;

// Takes a line that has a type and a count.
std::int32_t take_count(std::string_view& rest) {
  const std::size_t end = std::min(rest.find('\n'), rest.size());
  std::int32_t count = 0;
  if (end > 0) std::from_chars(rest.data() + 1, rest.data() + end, count);
  rest.remove_prefix(std::min(end + 1, rest.size()));
  return count;
}

std::string_view take_text(std::string_view& rest) {
  const std::size_t size = std::max(take_count(rest), 0);
  const std::string_view text = rest.substr(0, size);
  rest.remove_prefix(std::min(size + 2, rest.size()));
  return text;
}

Bonds with(Bonds bonds, Bonds which, bool is_set) {
  return is_set ? bonds | which : bonds & ~which;
}

// A confirmation ends with how many subscriptions are left.
Bonds subscriptions_after(std::string_view words, std::string_view reply, Bonds bonds) {
  const std::string_view name = words.substr(0, words.find(' '));
  if (!matches("*SUBSCRIBE", name)) return bonds;
  const bool is_sharded = matches("SSUBSCRIBE", name) || matches("SUNSUBSCRIBE", name);
  const bool ends = matches("*UNSUBSCRIBE", name);
  if (ends && !(is_confirmation(reply) && reply.ends_with("\n:0\r\n"))) return bonds;
  return with(bonds, is_sharded ? kShardChannels : kChannels, !ends);
}

}  // namespace

std::ptrdiff_t measure(std::string_view input) {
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

std::string words_of(std::string_view command) {
  constexpr std::string_view kBlanks = " \t\r\n\v\f";
  std::string words;
  const auto add = [&](std::string_view word) {
    if (!words.empty()) words += ' ';
    words += word.empty() ? "\"\"" : word.substr(0, kLongestWords);
  };
  if (command.starts_with('*')) {
    for (auto left = take_count(command); left > 0 && words.size() < kLongestWords; --left) {
      add(take_text(command));
    }
    return words;
  }
  for (std::size_t start = 0;
       (start = command.find_first_not_of(kBlanks)) != std::string_view::npos &&
       words.size() < kLongestWords;) {
    std::string word(command.substr(start, command.find_first_of(kBlanks, start) - start));
    command.remove_prefix(start + word.size());
    std::erase_if(word, [](char byte) { return byte == '"' || byte == '\''; });
    add(word);
  }
  return words;
}

bool is_answered(std::string_view words, Bonds bonds) {
  if (words.empty()) return false;
  if ((bonds & kMulti) != 0 && (bonds & (kMuted | kSkipsNext)) == 0) return true;
  if (matches("CLIENT REPLY ON", words)) return true;
  if (matches("RESET", words)) return (bonds & kSkipsNext) == 0;
  return (bonds & (kMuted | kSkipsNext)) == 0 && !matches("CLIENT REPLY OFF", words) &&
         !matches("CLIENT REPLY SKIP", words);
}

Bonds bonds_after(std::string_view words, std::string_view reply, Bonds bonds, bool is_sign_on) {
  bonds = with(bonds, kSkipsNext, false);
  if (reply.starts_with("-EXECABORT")) return with(bonds, kTransaction, false);
  if (reply.starts_with('-')) return bonds;
  if (matches("RESET", words)) return 0;
  if ((bonds & kMulti) != 0) {
    const bool runs = matches("EXEC", words);
    if (runs && (bonds & kQueuedSignOn) != 0) bonds |= kUntilReset;
    if (runs || matches("DISCARD", words)) return with(bonds, kTransaction, false);
    const bool binds = is_sign_on || bonds_after(words, {}, 0, false) != 0;
    return binds ? bonds | kQueuedSignOn : bonds;
  }
  if (matches("MULTI", words)) return bonds | kMulti;
  if (matches("WATCH *", words)) return bonds | kWatch;
  if (matches("UNWATCH", words)) return with(bonds, kWatch, false);
  if (matches("MONITOR", words)) return bonds | kUntilReset;
  if (matches("CLIENT TRACKING ON*", words)) return bonds | kTracking;
  if (matches("CLIENT TRACKING OFF*", words)) return with(bonds, kTracking, false);
  if (matches("CLIENT REPLY SKIP", words)) return bonds | kSkipsNext;
  if (matches("CLIENT REPLY OFF", words)) return bonds | kMuted;
  if (matches("CLIENT REPLY ON", words)) return with(bonds, kMuted, false);
  return subscriptions_after(words, reply, bonds);
}

bool is_confirmation(std::string_view message) {
  return take_count(message) == 3 && take_text(message).ends_with("subscribe");
}

}  // namespace holdfast::front::redis
