#include "cli/moment.hpp"

#include <absl/strings/numbers.h>

#include <cmath>
#include <map>
#include <optional>

namespace holdfast::cli {
namespace {

using daemon::Millis;

std::optional<Millis> milliseconds(const std::string& number, double unit_seconds) {
  double value = 0;
  if (!absl::SimpleAtod(number, &value) || std::isnan(value) || value < 0 || value > 1e11) {
    return std::nullopt;
  }
  return static_cast<Millis>(value * unit_seconds * 1000);
}

std::optional<Millis> parse_date(std::string text) {
  if (text.size() > 10 && text[10] == ' ') text[10] = 'T';
  std::tm parts{.tm_isdst = -1};
  const char* rest = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &parts);
  if (rest == nullptr) return std::nullopt;
  const std::string fraction(rest, *rest == '.' ? 1 + strspn(rest + 1, "0123456789") : 0);
  const Millis more = milliseconds("0" + fraction, 1).value_or(0);
  rest += fraction.size();
  if (*rest == 0) return (1000 * mktime(&parts)) + more;
  std::tm zone{};
  rest = strptime(rest, "%z", &zone);
  if (rest == nullptr || *rest != 0) return std::nullopt;
  return (1000 * (timegm(&parts) - zone.tm_gmtoff)) + more;
}

std::optional<Millis> parse(const std::string& text, Millis wall_time) {
  static const std::map<char, double> kUnits{{'s', 1}, {'m', 60}, {'h', 3600}, {'d', 86'400}};
  if (text.starts_with('@')) return milliseconds(text.substr(1), 1);
  if (text.empty() || !kUnits.contains(text.back())) return parse_date(text);
  const auto age = milliseconds(text.substr(0, text.size() - 1), kUnits.at(text.back()));
  return age ? std::optional(wall_time - *age) : std::nullopt;
}

}  // namespace

Millis parse_moment(const std::string& text, Millis wall_time) {
  const auto moment = parse(text, wall_time);
  if (!moment) daemon::fail("a moment is like 10m, @1800000000 or 2027-01-15T08:00:00Z");
  if (*moment > wall_time) daemon::fail("that moment is yet to come");
  return std::max<Millis>(*moment, 0);
}

}  // namespace holdfast::cli
