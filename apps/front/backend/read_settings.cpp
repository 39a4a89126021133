#include "backend/read_settings.hpp"

#include <netdb.h>

#include <cstring>
#include <memory>

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;

Duration read_ms(const Section& section, std::string_view key, Duration usual, int least) {
  return 1ms * section.number(key, usual / 1ms, least, 86'400'000);
}

// A name is looked up once. Its IPv4 address comes first, since that is where most servers that
// listen at "localhost" are.
Address resolve(const std::string& place) {
  const std::size_t colon = place.rfind(':');
  if (colon == std::string::npos || place.starts_with('[')) return Address::parse(place);
  const std::uint16_t port = Address::parse("0.0.0.0" + place.substr(colon)).port;
  const std::string host = place.substr(0, colon);
  addrinfo* first = nullptr;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &first); error != 0) {
    throw std::invalid_argument(fmt::format("{}: {}", host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> all(first, freeaddrinfo);
  const addrinfo* best = first;
  while (best->ai_family != AF_INET && best->ai_next != nullptr) best = best->ai_next;
  sockaddr_storage storage{};
  std::memcpy(&storage, best->ai_addr, best->ai_addrlen);
  return {Address::from(storage).ip, port};
}

Address read_server(const Section& section, std::string_view key, const std::string& place) {
  const Address server = section.made(key, [&] { return resolve(place); });
  if (server.port == 0) section.refuse(key, "the port cannot be 0");
  return server;
}

std::string checked_target(const Section& section, std::string_view key, std::string target) {
  const auto is_visible = [](char each) { return each > ' ' && each < 127 && each != '#'; };
  if (!target.starts_with('/') || !std::ranges::all_of(target, is_visible)) {
    section.refuse(key, R"(expected a path such as "/message", with no spaces)");
  }
  return target;
}

bool is_loopback(const Address& address) {
  return address.family() == AF_INET ? address.ip[12] == 127
                                     : address.ip == Address::parse("[::1]:1").ip;
}

void read_http(const Section& section, BackendSettings& settings) {
  constexpr std::string_view kScheme = "http://";
  const std::string url = section.text("http");
  const std::size_t path = std::min(url.find('/', kScheme.size()), url.size());
  if (!url.starts_with(kScheme) || url.find('@') < path) {
    section.refuse("http", R"(expected a URL such as "http://127.0.0.1:8000/message")");
  }
  HttpSettings& http = settings.http.emplace();
  http.host = url.substr(kScheme.size(), path - kScheme.size());
  const bool has_port = http.host.find(':') != std::string::npos && !http.host.ends_with(']');
  settings.server = read_server(section, "http", has_port ? http.host : http.host + ":80");
  http.message = checked_target(section, "http", path < url.size() ? url.substr(path) : "/");
  for (const auto& [key, target] : {std::pair("opened", &http.opened), {"closed", &http.closed}}) {
    if (section.has(key)) *target = checked_target(section, key, section.text(key));
  }
  if (section.has("push_listen")) {
    http.push_listen = read_server(section, "push_listen", section.text("push_listen"));
    if (!is_loopback(*http.push_listen)) {
      section.refuse("push_listen", "it asks for no password, so it must be a loopback address");
    }
  }
  for (const Framing& framing : settings.framings) {
    try {
      std::ignore = settings.dialect.frame_reply("", "", framing);
    } catch (const std::invalid_argument& error) {
      section.refuse("http", fmt::format("a reply could not be framed, since {}", error.what()));
    }
  }
}

void read_patterns(const Section& section, std::string_view key, Patterns& patterns) {
  if (section.has(key)) patterns.each.clear();
  for (const toml::node* node : section.each(key)) {
    if (!node->is_string()) section.refuse(key, R"(expected patterns such as ["LOGIN *"])");
    patterns.each.push_back(node->value_or(std::string()));
  }
}

void read_tcp(const Section& section, BackendSettings& settings) {
  settings.server = read_server(section, "tcp", section.text("tcp"));
  if (section.has("pidfile")) settings.pidfile = section.path("pidfile");
  const std::string in_doubt = section.has("in_doubt") ? section.text("in_doubt") : "keep";
  settings.repeats = in_doubt == "repeat";
  if (!settings.repeats && in_doubt != "keep") {
    section.refuse("in_doubt", R"(expected "keep" or "repeat")");
  }
  settings.hang_up_wait = read_ms(section, "hang_up_ms", settings.hang_up_wait, 0);
  Dialect& dialect = settings.dialect;
  dialect.greeting = section.number("greeting", dialect.greeting, 0, 1000);
  read_patterns(section, "sign_on", dialect.sign_on);
  read_patterns(section, "sign_off", dialect.sign_off);
  read_patterns(section, "begins", dialect.begins);
  read_patterns(section, "ends", dialect.ends);
  read_patterns(section, "no_reply", dialect.no_reply);
  read_patterns(section, "pushes", dialect.pushes);
  read_patterns(section, "refusals", dialect.refusals);
}

std::vector<Framing> framings_of(const ServerOptions& server) {
  std::vector<Address> addresses{server.listen.value()};
  addresses.insert(addresses.end(), server.also_listen.begin(), server.also_listen.end());
  std::vector<Framing> framings;
  for (const Address& address : addresses) {
    const auto own = server.endpoints.find(address);
    const bool has_own = own != server.endpoints.end() && own->second.framing;
    framings.push_back(has_own ? own->second.framing.value() : server.framing.value());
  }
  framings.push_back(server.framing.value());
  return framings;
}

// TOML's strings are UTF-8, so they cannot hold every byte.
std::string read_hex(const Section& section, std::string_view key) {
  std::string digits = section.text(key);
  std::erase(digits, ' ');
  if (digits.size() % 2 != 0 ||
      digits.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    section.refuse(key, "expected two hexadecimal digits for each byte");
  }
  std::string bytes;
  for (std::size_t at = 0; at < digits.size(); at += 2) {
    bytes += static_cast<char>(std::stoi(digits.substr(at, 2), nullptr, 16));
  }
  return bytes;
}

void read_fallback(const Section& section, BackendSettings& settings) {
  const bool is_hex = section.has("fallback_hex");
  if (!is_hex && !section.has("fallback_reply")) return;
  const char* const key = is_hex ? "fallback_hex" : "fallback_reply";
  if (is_hex && section.has("fallback_reply")) section.refuse(key, "give this or fallback_reply");
  const std::string reply = is_hex ? read_hex(section, key) : section.text(key);
  for (const Framing& framing : settings.framings) {
    if (framing.find(reply).message == reply) continue;
    section.refuse(key, "expected one whole message, with its framing");
  }
  settings.dialect.fallback_reply = reply;
}

void refuse_what_has_no_use(const Section& top, bool is_http, const ServerOptions& server) {
  for (const char* key : {"workers", "upstream", "upstream_framing", "half_close", "records"}) {
    if (top.has(key)) top.refuse(key, "this cannot be combined with [backend]");
  }
  const auto takes_several = [](const auto& each) { return each.second.per_connection > 1; };
  if (!is_http && (top.number("per_connection", 1, 1, INT32_MAX) > 1 ||
                   std::ranges::any_of(server.endpoints, takes_several))) {
    top.refuse("per_connection", "a TCP back end gets a terminal's requests one at a time");
  }
}

}  // namespace

BackendSettings read_backend(const Section& top, Dialect dialect, const ServerOptions& server) {
  const toml::node& node = top.at("backend");
  const bool is_http = node.at_path("http").node() != nullptr;
  if (is_http == (node.at_path("tcp").node() != nullptr)) {
    top.refuse("backend", "give either http or tcp");
  }
  const Section section =
      is_http ? Section(node, {"http", "opened", "closed", "push_listen", "in_flight", "tries",
                               "timeout_ms", "stop_wait_ms", "fallback_reply", "fallback_hex"})
              : Section(node, {"tcp", "pidfile", "in_doubt", "hang_up_ms", "greeting", "sign_on",
                               "sign_off", "begins", "ends", "no_reply", "pushes", "refusals",
                               "in_flight", "tries", "timeout_ms", "stop_wait_ms", "fallback_reply",
                               "fallback_hex"});
  refuse_what_has_no_use(top, is_http, server);
  BackendSettings settings{.dialect = std::move(dialect), .framings = framings_of(server)};
  read_fallback(section, settings);
  Limits& limits = settings.limits;
  limits.in_flight = section.number("in_flight", is_http ? 256 : 1024, 1, 16'384);
  limits.tries = section.number("tries", is_http ? 8 : 4, 1, 1'000'000);
  limits.timeout = read_ms(section, "timeout_ms", limits.timeout, 10);
  // Over HTTP a successor can repeat what is cut short, so a stop waits less.
  settings.stop_wait = read_ms(section, "stop_wait_ms", is_http ? 100ms : 5s, 0);
  is_http ? read_http(section, settings) : read_tcp(section, settings);
  return settings;
}

}  // namespace holdfast::front
