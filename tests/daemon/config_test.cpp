#include "daemon/config/config.hpp"

#include <gmock/gmock.h>

namespace holdfast::daemon {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kService = "[[service]]\nname = \"gateway\"\nport = 7000\n";

Config parse(std::string_view top, std::string_view service = "") {
  return parse_config(fmt::format("{}\n{}{}", top, kService, service), "f.toml");
}

TEST(Config, TheMinimalFileHasTheDocumentedDefaults) {
  const Config config = parse("");
  EXPECT_EQ(config.socket, "/run/holdfast/control.sock");
  EXPECT_EQ(config.state_dir, "/var/lib/holdfast");
  EXPECT_FALSE(config.interfaces);
  EXPECT_EQ(config.metrics, Address::parse("127.0.0.1:9747"));
  EXPECT_GT(config.sizes.sessions, 250'000U);
  const ServiceConfig& service = config.services.at(0);
  EXPECT_EQ(service.hold_seconds, 60U);
  EXPECT_EQ(service.doubt_seconds, 30U);
  EXPECT_EQ(service.uid, 0U);
  EXPECT_FALSE(service.drain || service.canary);
  EXPECT_TRUE(service.listens_on(Address::parse("[fd42::1]:7000")));
  EXPECT_FALSE(service.listens_on(Address::parse("198.18.0.1:7001")));
}

TEST(Config, ReadsAFileSavedOnWindows) {
  const Config config = parse_config(
      "\xef\xbb\xbfmax_sessions = 99 # note\r\n[[service]]\r\nname = \"a\"\r\nport = 1\r\n", "f");
  EXPECT_EQ(config.sizes.sessions, 99U);
  EXPECT_EQ(config.services.at(0).name, "a");
}

TEST(Config, AnEmptyFileIsRefusedButOneOfCommentsIsNot) {
  EXPECT_THROW(parse_config("\n", "f"), std::runtime_error);
  EXPECT_TRUE(parse_config("# None yet.\n", "f").services.empty());
}

TEST(Config, ServicesMayShareAPortOnDifferentAddresses) {
  const Config config = parse(
      "", "address = '198.18.0.1'\n[[service]]\nname = 'b'\nport = 7000\naddress = 'fd42::1'\n");
  EXPECT_FALSE(config.services.at(1).listens_on(Address::parse("198.18.0.1:7000")));
}

TEST(Config, AServiceThatOnlyConnectsNeedsNoPort) {
  const Config config = parse_config("[[service]]\nname='a'\nupstreams=['198.18.0.9:80']", "f");
  EXPECT_EQ(config.services.at(0).upstreams.at(0).port, 80);
}

struct Mistake {
  const char* top;
  const char* service;
  int line;
  const char* cause;
};

TEST(Config, AMistakeIsRefusedWithFileLineAndCause) {
  for (const auto& [top, service, line, cause] : std::initializer_list<Mistake>{
           {"sokcet = 'x'", "", 1, "unknown key \"sokcet\""},
           {"", "hold_secs = 5", 5, "unknown key \"hold_secs\""},
           {"", "socket = 'x'", 5, "unknown key \"socket\""},
           {"", "hold_seconds = '60'", 5, "without quotes"},
           {"", "hold_seconds = 1.5", 5, "whole number"},
           {"", "hold_seconds = 0", 5, "from 1 to"},
           {"", "doubt_seconds = -1", 5, "from 0 to"},
           {"", "drain = 'yes'", 5, "true or false"},
           {"", "port = 7001", 5, "port"},
           {"", "user = 'no such user'", 5, "no user"},
           {"", "canary = '198.18.0.0/24'", 5, "expected a list"},
           {"", "canary = [\n'198.18.0.0/24',\n'198.18.0.0/33']", 7, "0 to 32"},
           {"", "canary = ['198.18.0.7/24']", 5, "the subnet is 198.18.0.0/24"},
           {"", "upstreams = ['198.18.0.9']", 5, "upstreams"},
           {"", "address = 'localhost'", 5, "not an IP address"},
           {"", "[[service]]\nname = 'gateway'\nport = 1", 6, "earlier service"},
           {"", "[[service]]\nname = 'b'\nport = 7000", 7, "\"gateway\" has it"},
           {"", "[[service]]\nname = 'b'\nport = 65536", 7, "65535"},
           {"", "[[service]]\nname = 'b'\nport = [1, 7000]", 7, "\"gateway\" has it"},
           {"", "[[service]]\nname = 'b'\nport = [1,\n'2']", 8, "without quotes"},
           {"", "[[service]]\nname = 'b'\nport = [1, 1]", 7, "twice"},
           {"", "[[service]]\nname = 'b'\nport = []", 7, "needs one"},
           {"", "[[service]]\nname = '../b'\nport = 1", 6, "letters"},
           {"", "[[service]]\nname = 'b'", 5, "port"},
           {"", "[[service]]\nport = 1", 5, "name"},
           {"interfaces = ['a name that is too long']", "", 1, "interface"},
           {"state_dir = \"a\\u0000b\"", "", 1, "NUL"},
           {"mark = 3", "", 1, "one bit"},
           {"max_sessions = -1", "", 1, "whole number"},
           {"metrics = 9747", "", 1, "in quotes"},
           {"socket = /run/x", "", 1, ""},
       }) {
    EXPECT_THAT([&] { parse(top, service); },
                testing::ThrowsMessage<std::runtime_error>(
                    AllOf(StartsWith(fmt::format("f.toml:{}: ", line)), HasSubstr(cause))))
        << top << service;
  }
}

TEST(Subnet, MatchesByPrefixWithinItsFamily) {
  const auto has = [](const char* subnet, const char* ip) {
    return Subnet::parse(subnet).contains(parse_ip(ip));
  };
  EXPECT_TRUE(has("198.18.0.0/15", "198.19.255.255"));
  EXPECT_FALSE(has("198.18.0.0/16", "198.19.0.0"));
  EXPECT_TRUE(has("198.18.0.2", "198.18.0.2"));
  EXPECT_FALSE(has("198.18.0.2", "198.18.0.3"));
  EXPECT_FALSE(has("0.0.0.0/0", "fd42::1"));
  EXPECT_TRUE(has("fd42::/17", "fd42:7fff::1"));
  EXPECT_FALSE(has("fd42::/17", "fd42:8000::1"));
}

TEST(Subnet, AnAddressWithANulInItIsRefused) {
  using std::string_view_literals::operator""sv;
  EXPECT_THROW(parse_ip("198.18.0.2\0x"sv), std::invalid_argument);
  EXPECT_THROW(Address::parse("198.18.0.2\0x:7000"sv), std::invalid_argument);
}

}  // namespace
}  // namespace holdfast::daemon
