#pragma once

#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

namespace drill {

// Empty if the file cannot be read. It need not have a size, as those in /proc do not.
inline std::string read_file(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

}  // namespace drill
