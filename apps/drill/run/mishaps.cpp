#include "run/mishaps.hpp"

#include <sstream>

namespace drill {

void Mishaps::note(const Exit& exit) {
  const std::scoped_lock lock(mutex_);
  found_.exits.push_back(exit);
}

void Mishaps::read_log() {
  const std::scoped_lock lock(mutex_);
  std::istringstream text(log_.since(read_));
  for (std::string line; std::getline(text, line).good(); read_ += std::ssize(line) + 1) {
    if (const auto exit = Exit::from_log(now(), line)) found_.exits.push_back(*exit);
    if (found_.damaged_records.empty() && line.find(" damaged records ") != std::string::npos) {
      found_.damaged_records = line;
    }
    if (line.find(": lost record ") != std::string::npos) found_.lost_records.insert(line);
    constexpr std::string_view kLacks = "the store is an old copy, and lacks up to ";
    if (const std::size_t at = line.find(kLacks); at != std::string::npos) {
      found_.lacked_records += std::stoull(line.substr(at + kLacks.size()));
    }
  }
}

Mishaps::Found Mishaps::found() const {
  const std::scoped_lock lock(mutex_);
  return found_;
}

}  // namespace drill
