#include "base/subnet.hpp"

#include <fmt/format.h>

#include <charconv>
#include <stdexcept>

namespace holdfast {
namespace {

constexpr unsigned kBits = 128;
constexpr unsigned kMappedPrefixBytes = 12;

Address masked(Address address, unsigned bits) {
  for (auto& byte : address.ip) {
    const unsigned kept = std::min(bits, 8U);
    byte &= static_cast<std::uint8_t>(0xff00U >> kept);
    bits -= kept;
  }
  address.port = 0;
  return address;
}

}  // namespace

Address parse_ip(std::string_view text) try {
  const bool v6 = text.find(':') != std::string_view::npos;
  return Address::parse(v6 ? fmt::format("[{}]:0", text) : fmt::format("{}:0", text));
} catch (const std::invalid_argument&) {
  throw std::invalid_argument(fmt::format("\"{}\" is not an IP address", text));
}

std::string ip_text(const Address& address) {
  std::string text = address.to_string();
  text.erase(text.rfind(':'));
  return address.family() == AF_INET ? text : text.substr(1, text.size() - 2);
}

Subnet Subnet::parse(std::string_view text) {
  const auto slash = text.find('/');
  Subnet subnet{parse_ip(text.substr(0, slash)), kBits};
  if (slash == std::string_view::npos) return subnet;

  const unsigned most = text.find(':') == std::string_view::npos ? 32 : kBits;
  unsigned length = 0;
  const auto [end, error] = std::from_chars(text.begin() + slash + 1, text.end(), length);
  if (error != std::errc() || end != text.end() || length > most) {
    throw std::invalid_argument(fmt::format("\"{}\" needs a prefix length of 0 to {}", text, most));
  }
  subnet.bits = kBits - most + length;
  if (const Address base = masked(subnet.base, subnet.bits); base != subnet.base) {
    throw std::invalid_argument(
        fmt::format("\"{}\" has host bits set; the subnet is {}/{}", text, ip_text(base), length));
  }
  return subnet;
}

Subnet Subnet::around(const Address& address, unsigned bits) {
  return {masked(address, bits), bits};
}

std::string Subnet::to_string() const {
  return fmt::format("{}/{}", ip_text(base),
                     base.family() == AF_INET ? bits - 8 * kMappedPrefixBytes : bits);
}

bool Subnet::contains(const Address& address) const { return masked(address, bits) == base; }

}  // namespace holdfast
