// Reads the front's file, and names the line of each mistake.
#pragma once

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

namespace holdfast::front {

using Keys = std::initializer_list<std::string_view>;

[[noreturn]] inline void fail_at(const toml::source_region& where, std::string_view cause) {
  throw std::runtime_error(
      fmt::format("{}:{}: {}", where.path ? *where.path : "", where.begin.line, cause));
}

// One TOML table. A reader with no default requires its key.
class Section {
 public:
  Section(const toml::node& node, Keys keys) : table_(node.as_table()) {
    if (table_ == nullptr) fail_at(node.source(), "expected a table");
    for (const auto& [key, value] : *table_) {
      if (std::ranges::count(keys, key.str()) > 0) continue;
      refuse(key.str(), fmt::format("unknown key; the keys here are {}", fmt::join(keys, ", ")));
    }
  }

  [[noreturn]] void refuse(std::string_view key, std::string_view cause) const {
    const toml::node* const node = has(key) ? table_->get(key) : table_;
    fail_at(node->source(), fmt::format("{}: {}", key, cause));
  }
  [[nodiscard]] bool has(std::string_view key) const { return table_->contains(key); }
  [[nodiscard]] const toml::node& at(std::string_view key) const {
    if (!has(key)) refuse(key, "this key is required");
    return *table_->get(key);
  }
  // None, one, or a list of them.
  [[nodiscard]] std::vector<const toml::node*> each(std::string_view key) const {
    if (!has(key)) return {};
    if (!at(key).is_array()) return {&at(key)};
    std::vector<const toml::node*> nodes;
    for (const toml::node& node : *at(key).as_array()) nodes.push_back(&node);
    return nodes;
  }
  [[nodiscard]] std::string text(std::string_view key) const {
    const auto value = at(key).value_exact<std::string>();
    if (!value || value->empty()) refuse(key, "expected some text in quotes");
    return *value;
  }
  [[nodiscard]] std::filesystem::path path(std::string_view key) const {
    return beside_file(text(key));
  }
  [[nodiscard]] std::filesystem::path beside_file(const std::string& name) const {
    return std::filesystem::path(*table_->source().path).parent_path() / name;
  }
  [[nodiscard]] bool flag(std::string_view key) const {
    if (has(key) && !at(key).is_boolean()) refuse(key, "expected true or false, without quotes");
    return (*table_)[key].value_or(false);
  }
  [[nodiscard]] std::size_t number(std::string_view key, std::size_t usual, std::int64_t least,
                                   std::int64_t most) const {
    if (!has(key)) return usual;
    const auto value = at(key).value_exact<std::int64_t>();
    if (value && *value >= least && *value <= most) return *value;
    refuse(key, fmt::format("expected a whole number from {} to {}, without quotes", least, most));
  }
  // Reports the library's objection at that key's line.
  template <typename Make>
  [[nodiscard]] auto made(std::string_view key, Make make) const {
    try {
      return make();
    } catch (const std::exception& error) {
      refuse(key, error.what());
    }
  }

 private:
  const toml::table* table_;
};

}  // namespace holdfast::front
