// The sections are those of HAProxy's "The PROXY protocol, Versions 1 & 2".
#include "holdfast/proxy_header.hpp"

#include <arpa/inet.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <string>
#include <utility>

#include "client/record.hpp"

namespace holdfast {
namespace {

using namespace std::string_view_literals;

constexpr auto kTextSignature = "PROXY "sv;
constexpr auto kBinarySignature = "\r\n\r\n\0\r\nQUIT\n"sv;
constexpr std::size_t kLongestLine = 107;
constexpr std::size_t kBinaryHead = 16;
constexpr std::size_t kTlvHead = 3;
constexpr char kChecksumTlv = 3;
// The bytes of both addresses and ports, for the families UNSPEC, INET, INET6 and UNIX.
constexpr std::array<std::size_t, 4> kAddressBytes{0, 12, 36, 216};

bool may_begin_with(std::string_view input, std::string_view signature) {
  return signature.starts_with(input.substr(0, signature.size()));
}

template <typename Number>
Number number_at(std::string_view bytes, std::size_t at) {
  return client::Field<Number>{at}.get(std::as_bytes(std::span(bytes)));
}

// Of 4 or 16 bytes.
Address address_of(std::string_view ip, std::uint16_t port) {
  Address address{.port = port};
  address.ip[10] = address.ip[11] = 0xff;
  std::memcpy(&address.ip[address.ip.size() - ip.size()], ip.data(), ip.size());
  return address;
}

std::string_view take_word(std::string_view& line) {
  const std::string_view word = line.substr(0, line.find(' '));
  line.remove_prefix(std::min(word.size() + 1, line.size()));
  return word;
}

std::optional<Address> address_in_text(int family, std::string_view ip, std::string_view port) {
  std::array<char, 16> bytes{};
  std::uint16_t number = 0;
  const auto [end, error] = std::from_chars(port.begin(), port.end(), number);
  if (error != std::errc() || end != port.end() || (port.size() > 1 && port[0] == '0') ||
      ip.find('\0') != ip.npos || inet_pton(family, std::string(ip).c_str(), bytes.data()) != 1) {
    return std::nullopt;
  }
  return address_of({bytes.data(), family == AF_INET ? 4 : bytes.size()}, number);
}

// Section 2.1.
ProxyHeader parse_text(std::string_view input) {
  const std::size_t end = input.substr(0, kLongestLine).find('\n');
  if (end == input.npos) {
    return {.fault = input.size() < kLongestLine ? nullptr : "its line is too long"};
  }
  if (input[end - 1] != '\r') return {.fault = "its line does not end with CRLF"};
  std::string_view line = input.substr(0, end - 1).substr(kTextSignature.size());
  const std::string_view protocol = take_word(line);
  if (protocol == "UNKNOWN") return {.size = end + 1};
  if (protocol != "TCP4" && protocol != "TCP6") return {.fault = "its protocol is not known"};
  const int family = protocol == "TCP4" ? AF_INET : AF_INET6;
  const std::string_view source_ip = take_word(line);
  const std::string_view destination_ip = take_word(line);
  const auto source = address_in_text(family, source_ip, take_word(line));
  if (!source || !address_in_text(family, destination_ip, line)) {
    return {.fault = "it has a bad address or port"};
  }
  return {.size = end + 1, .source = source};
}

// Section 2.2.3. The checksum covers the whole header, with zeros in its own place.
bool has_right_checksum(std::string_view header, std::size_t at) {
  std::string zeroed = std::string(header).replace(at, 4, 4, '\0');
  const auto sum = ~crc32_iscsi(reinterpret_cast<unsigned char*>(zeroed.data()),
                                static_cast<int>(zeroed.size()), ~0U);
  return sum == number_at<std::uint32_t>(header, at);
}

const char* fault_in_tlvs(std::string_view header, std::size_t at) {
  for (bool has_checksum = false; at < header.size();) {
    if (header.size() - at < kTlvHead) return "a TLV is cut short";
    const bool is_checksum = header[at] == kChecksumTlv;
    const std::size_t size = number_at<std::uint16_t>(header, at + 1);
    at += kTlvHead;
    if (header.size() - at < size) return "a TLV is cut short";
    if (is_checksum &&
        (std::exchange(has_checksum, true) || size != 4 || !has_right_checksum(header, at))) {
      return "its checksum is wrong";
    }
    at += size;
  }
  return nullptr;
}

// Section 2.2.
ProxyHeader parse_binary(std::string_view input) {
  constexpr std::uint8_t kLocal = 0x20;
  constexpr std::uint8_t kProxy = 0x21;
  if (input.size() < kBinaryHead) return {};
  const auto command = number_at<std::uint8_t>(input, 12);
  const unsigned family = number_at<std::uint8_t>(input, 13) >> 4;
  const unsigned transport = number_at<std::uint8_t>(input, 13) & 15;
  const std::size_t size = kBinaryHead + number_at<std::uint16_t>(input, 14);
  if (command != kLocal && command != kProxy) return {.fault = "its command is not known"};
  if (command == kProxy && (family >= kAddressBytes.size() || transport > 2)) {
    return {.fault = "its protocol is not known"};
  }
  if (input.size() < size) return {};
  if (command == kLocal || family == 0 || transport == 0) return {.size = size};
  const std::size_t tlvs_at = kBinaryHead + kAddressBytes.at(family);
  if (size < tlvs_at) return {.fault = "its addresses are cut short"};
  if (const char* const fault = fault_in_tlvs(input.substr(0, size), tlvs_at)) {
    return {.fault = fault};
  }
  if (family == 3) return {.size = size};
  return {.size = size,
          .source = address_of(input.substr(kBinaryHead, family == 1 ? 4 : 16),
                               number_at<std::uint16_t>(input, tlvs_at - 4))};
}

}  // namespace

ProxyHeader ProxyHeader::parse(std::string_view input) {
  if (may_begin_with(input, kBinarySignature)) return parse_binary(input);
  if (may_begin_with(input, kTextSignature)) return parse_text(input);
  return {.fault = "the input begins with something else"};
}

}  // namespace holdfast
