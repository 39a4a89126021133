#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace drill {

// Runs `work` as the first process of a new PID namespace, with a scratch directory under
// `parent`, and returns its result or throws its error. When that process ends, the kernel ends
// everything that it started. If the caller is killed, `work` is interrupted and the directory is
// still removed, unless `keep` is set. The caller must have no other threads.
std::string run_in_sandbox(const std::filesystem::path& parent, bool keep,
                           const std::function<std::string(const std::filesystem::path&)>& work);

}  // namespace drill
