#include "daemon/config/config.hpp"

#include <fmt/ranges.h>
#include <net/if.h>
#include <pwd.h>
#include <sys/un.h>
#include <toml++/toml.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <regex>

#include "daemon/sys/files.hpp"

namespace holdfast::daemon {
namespace {

constexpr std::size_t kMaxFileBytes = 1 << 20;
// The parser recurses once for each part of a dotted key, with no limit of its own. A file with
// every list at its longest has about 12,000 dots.
constexpr std::ptrdiff_t kMaxDots = 16'384;
constexpr std::size_t kMaxUpstreams = 64;
// Over all services: half of what the filter's maps hold, since a reload adds before it removes.
constexpr std::size_t kMaxUpstreamsInAll = 448;
constexpr std::size_t kMaxPortsInAll = 448;
constexpr std::size_t kMaxCanaries = 2048;

[[noreturn]] void fail_at(const toml::source_region& where, std::string_view cause) {
  fail("{}:{}: {}", where.path ? *where.path : "", where.begin.line, cause);
}

// One TOML table. Its readers leave the default in place when a key is absent.
class Section {
 public:
  Section(const toml::table& table, std::initializer_list<std::string_view> keys) : table_(table) {
    for (const auto& [key, value] : table) {
      if (std::ranges::find(keys, key.str()) != keys.end()) continue;
      fail_at(key.source(), fmt::format("unknown key \"{}\"; the keys here are {}", key.str(),
                                        fmt::join(keys, ", ")));
    }
  }

  [[noreturn]] void refuse(std::string_view key, std::string_view cause) const {
    const toml::node* node = table_.get(key);
    fail_at(node ? node->source() : table_.source(), fmt::format("{}: {}", key, cause));
  }

  [[nodiscard]] bool has(std::string_view key) const { return table_.contains(key); }

  [[nodiscard]] bool has_integer(std::string_view key) const { return table_[key].is_integer(); }

  template <typename Integer>
  void integer(std::string_view key, Integer& out, std::int64_t least, std::int64_t most) const {
    if (has(key)) out = static_cast<Integer>(parse_integer(key, *table_.get(key), least, most));
  }

  // One port, or a list of them.
  void ports(std::string_view key, std::vector<u16>& out) const {
    if (!has(key)) return;
    const auto add = [&](const toml::node& node) {
      const auto port = static_cast<u16>(parse_integer(key, node, 1, UINT16_MAX));
      if (std::ranges::count(out, port) > 0) refuse(key, fmt::format("{} is there twice", port));
      out.push_back(port);
    };
    const toml::array* array = table_[key].as_array();
    if (!array) return add(*table_.get(key));
    if (array->size() > kMaxPortsInAll) refuse(key, fmt::format("at most {}", kMaxPortsInAll));
    std::ranges::for_each(*array, add);
  }

  void flag(std::string_view key, bool& out) const {
    if (!has(key)) return;
    const auto value = table_[key].value_exact<bool>();
    if (!value) refuse(key, "expected true or false, without quotes");
    out = *value;
  }

  // `parse` throws std::invalid_argument with the cause.
  template <typename Out, typename Parse>
  void text(std::string_view key, Out& out, Parse parse) const {
    if (has(key)) out = parse_node(key, *table_.get(key), parse);
  }

  template <typename Out, typename Parse>
  void list(std::string_view key, Out& out, std::size_t most, Parse parse) const {
    if (!has(key)) return;
    const toml::array* array = table_[key].as_array();
    if (!array) refuse(key, R"(expected a list, such as ["one", "two"])");
    if (array->size() > most) refuse(key, fmt::format("at most {} entries", most));
    std::vector<decltype(parse(std::string()))> values;
    for (const toml::node& node : *array) values.push_back(parse_node(key, node, parse));
    out = std::move(values);
  }

 private:
  static std::int64_t parse_integer(std::string_view key, const toml::node& node,
                                    std::int64_t least, std::int64_t most) {
    const auto value = node.value_exact<std::int64_t>();
    if (value && *value >= least && *value <= most) return *value;
    fail_at(node.source(), fmt::format("{}: expected a whole number from {} to {}, without quotes",
                                       key, least, most));
  }

  template <typename Parse>
  static auto parse_node(std::string_view key, const toml::node& node, Parse parse) {
    try {
      const auto value = node.value_exact<std::string>();
      if (!value) throw std::invalid_argument("expected text in quotes");
      if (value->find('\0') != std::string::npos) throw std::invalid_argument("has a NUL in it");
      return parse(*value);
    } catch (const std::invalid_argument& error) {
      fail_at(node.source(), fmt::format("{}: {}", key, error.what()));
    }
  }

  const toml::table& table_;
};

void require(bool condition, const std::string& cause) {
  if (!condition) throw std::invalid_argument(cause);
}

std::string parse_path(const std::string& text) {
  require(!text.empty(), "expected a path");
  return text;
}

std::string parse_socket_path(const std::string& text) {
  constexpr std::size_t kMost = sizeof(sockaddr_un::sun_path) - 1;
  require(text.size() <= kMost, fmt::format("a socket's path has at most {} bytes", kMost));
  return parse_path(text);
}

std::string parse_interface(const std::string& text) {
  require(!text.empty() && text.size() < IFNAMSIZ && text.find_first_of(" \t/") == text.npos,
          fmt::format("\"{}\" cannot be an interface's name", text));
  return text;
}

// The name becomes part of a file's name, and a metric's label.
std::string parse_name(const std::string& text) {
  require(text.size() <= 48 && std::regex_match(text, std::regex("[A-Za-z0-9][A-Za-z0-9._-]*")),
          "use 1 to 48 ASCII letters, digits, '.', '_' or '-', starting with a letter or digit");
  return text;
}

Address parse_endpoint(const std::string& text) {
  const Address address = Address::parse(text);
  require(address.port != 0, "the port cannot be 0");
  return address;
}

std::optional<Address> parse_metrics(const std::string& text) {
  return text == "off" ? std::nullopt : std::optional(parse_endpoint(text));
}

bool is_wildcard(const Address& address) {
  return address.ip == Address().ip || address.ip == parse_ip("0.0.0.0").ip;
}

Address parse_listen_address(const std::string& text) {
  const Address address = parse_ip(text);
  return is_wildcard(address) ? Address() : address;
}

Address parse_upstream(const std::string& text) {
  const Address address = parse_endpoint(text);
  require(!is_wildcard(address), "name one host");
  return address;
}

void read_user(const Section& section, ServiceConfig& service, UnknownUsers users) {
  if (section.has_integer("user")) {  // As for a container's user, whom the host need not know.
    section.integer("user", service.uid, 0, std::numeric_limits<uid_t>::max() - 1);
    service.user = std::to_string(service.uid);
    return;
  }
  section.text("user", service.user, [&](const std::string& name) {
    passwd entry{};
    passwd* found = nullptr;
    std::vector<char> room(16'384);
    getpwnam_r(name.c_str(), &entry, room.data(), room.size(), &found);
    require(found != nullptr || users == UnknownUsers::allow,
            fmt::format("this host has no user \"{}\" (a number goes without quotes)", name));
    service.uid = found != nullptr ? entry.pw_uid : kUnknownUser;
    return name;
  });
}

void refuse_overlap(const Section& section, const ServiceConfig& a, const ServiceConfig& earlier) {
  const auto taken = fmt::format("service \"{}\" has it already", earlier.name);
  if (a.name == earlier.name) section.refuse("name", "an earlier service has it already");
  for (const u16 port : a.ports) {
    if (earlier.listens_on({a.address.ip, port}) ||
        (earlier.has_port(port) && a.listens_on({earlier.address.ip, port}))) {
      section.refuse("port", taken);
    }
  }
  if (std::ranges::find_first_of(a.upstreams, earlier.upstreams) != a.upstreams.end()) {
    section.refuse("upstreams", taken);
  }
}

ServiceConfig read_service(const toml::table& table, const std::vector<ServiceConfig>& earlier,
                           UnknownUsers users) {
  const Section section(
      table, {"name", "port", "address", "user", "hold_seconds", "doubt_seconds", "sack", "drain",
              "canary", "unprotectable", "upstreams", "abandoned"});
  ServiceConfig service;
  if (!section.has("name")) section.refuse("name", "every service needs one");
  section.text("name", service.name, parse_name);
  section.text("address", service.address, parse_listen_address);
  section.ports("port", service.ports);
  read_user(section, service, users);
  section.integer("hold_seconds", service.hold_seconds, 1, kMaxHoldSeconds);
  section.integer("doubt_seconds", service.doubt_seconds, 0, kMaxHoldSeconds);
  section.flag("sack", service.sack);
  section.flag("drain", service.drain);
  section.text("abandoned", service.abandoned, [](const std::string& choice) {
    if (choice == "serve") return protocol::Abandoned::serve;
    if (choice == "detect") return protocol::Abandoned::detect;
    require(choice == "drop", R"(choose "serve", "detect" or "drop")");
    return protocol::Abandoned::drop;
  });
  section.list("canary", service.canary, kMaxCanaries, Subnet::parse);
  section.text("unprotectable", service.serve_unprotectable, [](const std::string& choice) {
    require(choice == "refuse" || choice == "serve", R"(choose "refuse" or "serve")");
    return choice == "serve";
  });
  section.list("upstreams", service.upstreams, kMaxUpstreams, parse_upstream);
  if (service.ports.empty() && (service.upstreams.empty() || section.has("address"))) {
    section.refuse("port", "a service needs one, unless it only connects to upstreams");
  }
  std::size_t ports = service.ports.size();
  std::size_t upstreams = service.upstreams.size();
  std::size_t canaries = service.canary ? service.canary->size() : 0;
  for (const ServiceConfig& other : earlier) {
    refuse_overlap(section, service, other);
    ports += other.ports.size();
    upstreams += other.upstreams.size();
    canaries += other.canary ? other.canary->size() : 0;
  }
  if (ports > kMaxPortsInAll) {
    section.refuse("port", fmt::format("at most {} over all services", kMaxPortsInAll));
  }
  if (upstreams > kMaxUpstreamsInAll) {
    section.refuse("upstreams", fmt::format("at most {} over all services", kMaxUpstreamsInAll));
  }
  if (canaries > kMaxCanaries) {
    section.refuse("canary", fmt::format("at most {} subnets over all services", kMaxCanaries));
  }
  return service;
}

Config read_config(const toml::table& table, UnknownUsers users) {
  const Section section(table, {"socket", "state_dir", "interfaces", "metrics", "max_sessions",
                                "max_handshakes", "input_copy_mib", "mark", "service"});
  Config config;
  section.text("socket", config.socket, parse_socket_path);
  section.text("state_dir", config.state_dir, parse_path);
  section.list("interfaces", config.interfaces, 4096, parse_interface);
  section.text("metrics", config.metrics, parse_metrics);
  section.integer("max_sessions", config.sizes.sessions, 8, 8'000'000);
  section.integer("max_handshakes", config.sizes.handshakes, 1024, 4'000'000);
  section.integer("input_copy_mib", config.sizes.input_copy_mib, 1, 3072);
  section.integer("mark", config.mark, 1, std::int64_t{1} << 30);
  if (!std::has_single_bit(config.mark)) section.refuse("mark", "set one bit, as in 0x1000");
  if (!section.has("service")) return config;

  const toml::array* services = table["service"].as_array();
  if (!services || !services->is_array_of_tables()) {
    section.refuse("service", "start each service with [[service]], in double brackets");
  }
  if (services->size() > kMaxConfiguredServices) {
    section.refuse("service", fmt::format("at most {} services", kMaxConfiguredServices));
  }
  for (const toml::node& node : *services) {
    config.services.push_back(read_service(*node.as_table(), config.services, users));
  }
  return config;
}

}  // namespace

bool ServiceConfig::has_port(u16 port) const { return std::ranges::count(ports, port) > 0; }

bool ServiceConfig::listens_on(const Address& local) const {
  return has_port(local.port) && (address.ip == Address().ip || address.ip == local.ip);
}

bool Config::knows_user(uid_t uid) const {
  return uid == 0 || std::ranges::count(services, uid, &ServiceConfig::uid) > 0;
}

Config parse_config(std::string_view text, const std::string& file, UnknownUsers users) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    fail("{}:1: the file is UTF-16; save it as UTF-8", file);
  }
  // What a failed copy leaves. Taken at its word, it would remove every service.
  if (text.find_first_not_of(" \t\r\n") == text.npos) fail("{}:1: the file is empty", file);
  if (std::ranges::count(text, '.') > kMaxDots) {
    fail("{}:1: the file has more than {} dots, which no configuration needs", file, kMaxDots);
  }
  try {
    return read_config(toml::parse(text, file), users);
  } catch (const toml::parse_error& error) {
    fail("{}:{}: {}", file, error.source().begin.line, error.description());
  }
}

Config load_config(const std::string& file, UnknownUsers users) {
  return parse_config(read_to_end(file, kMaxFileBytes), file, users);
}

}  // namespace holdfast::daemon
