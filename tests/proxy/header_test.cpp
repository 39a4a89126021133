#include <gtest/gtest.h>

#include <string>

#include "holdfast/proxy_header.hpp"

namespace holdfast {
namespace {

using namespace std::string_literals;

std::string binary(char command, char protocol, const std::string& body) {
  return "\r\n\r\n\0\r\nQUIT\n"s + command + protocol + static_cast<char>(body.size() >> 8) +
         static_cast<char>(body.size()) + body;
}

std::string ipv4() { return "\xc6\x12\x07\x09\xc6\x12\x01\x02\x9c\x41\x1b\x58"; }
std::string ipv6() {
  return "\xfd\x42"s + std::string(13, 0) + "\x09" + std::string(16, 1) + "\x9c\x41\x1b\x58";
}

// Every part of it is incomplete, and what follows it makes no difference.
void expect_sound(const std::string& header, const std::string& source) {
  SCOPED_TRACE(testing::PrintToString(header.substr(0, 110)));
  for (std::size_t size = 0; size < header.size(); ++size) {
    const ProxyHeader part = ProxyHeader::parse(std::string_view(header).substr(0, size));
    ASSERT_TRUE(part.size == 0 && part.fault == nullptr) << size;
  }
  for (const std::string& input : {header, header + "pay\r\n", header + header}) {
    const ProxyHeader parsed = ProxyHeader::parse(input);
    EXPECT_STREQ(parsed.fault, nullptr);
    EXPECT_EQ(parsed.size, header.size());
    EXPECT_EQ(parsed.source ? parsed.source->to_string() : "", source);
  }
}

void expect_refused(const std::string& input) {
  const ProxyHeader parsed = ProxyHeader::parse(input);
  EXPECT_TRUE(parsed.fault != nullptr && parsed.size == 0) << testing::PrintToString(input);
}

TEST(ProxyHeader, Version1NamesTheSource) {
  expect_sound("PROXY TCP4 198.18.7.9 198.18.1.2 40001 7000\r\n", "198.18.7.9:40001");
  expect_sound("PROXY TCP4 198.18.7.9 198.18.1.2 0 65535\r\n", "198.18.7.9:0");
  expect_sound("PROXY TCP6 FD42::9 fd42:1::2 40001 7000\r\n", "[fd42::9]:40001");
  // From a balancer whose listener takes both families.
  expect_sound("PROXY TCP6 ::ffff:198.18.7.9 ::ffff:198.18.1.2 1 7000\r\n", "198.18.7.9:1");
}

TEST(ProxyHeader, Version1IgnoresWhatFollowsUnknown) {
  expect_sound("PROXY UNKNOWN\r\n", "");
  expect_sound("PROXY UNKNOWN " + std::string(91, 'f') + "\r\n", "");
  expect_refused("PROXY UNKNOWN " + std::string(92, 'f') + "\r\n");
}

TEST(ProxyHeader, Version1MustMatchExactly) {
  for (const std::string& rest :
       {"\r\n"s, "\n"s, "UNKNOWN\n"s, "UNKNOWNS\r\n"s, "UDP4 1.1.1.1 2.2.2.2 1 2\r\n"s,
        "TCP4 1.1.1.1 2.2.2.2 1\r\n"s, "TCP4 1.1.1.1 2.2.2.2 1 2 \r\n"s,
        "TCP4 1.1.1.1  2.2.2.2 1 2\r\n"s, "TCP4 1.1.1.1 2.2.2.2 65536 2\r\n"s,
        "TCP4 1.1.1.1 2.2.2.2 01 2\r\n"s, "TCP4 1.1.1.1 2.2.2.2 -1 2\r\n"s,
        "TCP4 1.1.1.01 2.2.2.2 1 2\r\n"s, "TCP4 1.1.1.1\0x 2.2.2.2 1 2\r\n"s,
        "TCP4 ::1 ::2 1 2\r\n"s, "TCP6 1.1.1.1 2.2.2.2 1 2\r\n"s, "TCP4 1.1.1.1 ::2 1 2\r\n"s}) {
    expect_refused("PROXY " + rest);
  }
}

TEST(ProxyHeader, AnythingElseIsRefusedAtItsFirstWrongByte) {
  for (const std::string& input : {"p"s, "PROXX"s, "\x16"s, "\r\n\r\n\r"s, "\0"s}) {
    expect_refused(input);
  }
}

TEST(ProxyHeader, Version2NamesTheSource) {
  expect_sound(binary(0x21, 0x11, ipv4()), "198.18.7.9:40001");
  expect_sound(binary(0x21, 0x21, ipv6()), "[fd42::9]:40001");
}

TEST(ProxyHeader, Version2MayNameNobody) {
  expect_sound(binary(0x20, 0, ""), "");
  expect_sound(binary(0x20, 0x11, ipv4()), "");
  expect_sound(binary(0x20, 0x7f, "anything"), "");
  expect_sound(binary(0x21, 0, "anything"), "");
  expect_sound(binary(0x21, 0x31, std::string(216, 'u')), "");
}

TEST(ProxyHeader, Version2PassesOverTlvs) {
  expect_sound(binary(0x21, 0x11, ipv4() + "\x04\0\0\xea\0\x02id"s), "198.18.7.9:40001");
  const std::string longest = binary(0x21, 0x11, ipv4() + "\x04\xff\xf0" + std::string(0xfff0, 0));
  EXPECT_EQ(ProxyHeader::parse(longest).size, ProxyHeader::kLongest);
}

TEST(ProxyHeader, Version2RefusesWhatIsNotAssignedOrIsCutShort) {
  expect_refused(binary(0x11, 0x11, ipv4()));
  expect_refused(binary(0x22, 0x11, ipv4()));
  expect_refused(binary(0x21, 0x41, ipv4()));
  expect_refused(binary(0x21, 0x13, ipv4()));
  expect_refused(binary(0x21, 0x21, ipv4()));
  expect_refused(binary(0x21, 0x11, ipv4() + "\x04\0"s));
  expect_refused(binary(0x21, 0x11, ipv4() + "\x04\0\x02x"s) + "more");
}

// test_haproxy.py has a right one.
TEST(ProxyHeader, Version2RefusesAWrongChecksum) {
  expect_refused(binary(0x21, 0x11, ipv4() + "\x03\0\x04wxyz"s));
  expect_refused(binary(0x21, 0x11, ipv4() + "\x03\0\x01w"s));
}

}  // namespace
}  // namespace holdfast
