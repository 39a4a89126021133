#pragma once

#include <string>
#include <string_view>

#include "holdfast/address.hpp"

namespace holdfast {

// Takes "192.0.2.1" or "2001:db8::1". The port is zero. Throws std::invalid_argument.
Address parse_ip(std::string_view text);
std::string ip_text(const Address& address);

struct Subnet {
  Address base;
  unsigned bits = 0;  // Of the mapped address, so an IPv4 /24 has 120.

  // Takes an address, with or without "/bits". Throws std::invalid_argument.
  static Subnet parse(std::string_view text);
  static Subnet around(const Address& address, unsigned bits);
  [[nodiscard]] bool contains(const Address& address) const;
  [[nodiscard]] bool is_one_address() const { return bits == 8 * base.ip.size(); }
  [[nodiscard]] std::string to_string() const;

  friend auto operator<=>(const Subnet&, const Subnet&) = default;
};

}  // namespace holdfast
