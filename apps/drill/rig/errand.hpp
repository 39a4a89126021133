#pragma once

#include <string>

#include "rig/process.hpp"

// Commands that are waited for.
namespace drill {

struct Outcome {
  bool succeeded = false;
  std::string output;  // Both streams.
};

// A command that takes longer than `limit` is killed, and has failed.
Outcome run_to_end(const Command& command, Nanos limit = 60 * kSecond);

// Throws with their output if one of the commands fails.
void run_shell(const Namespace& where, const std::string& script);

}  // namespace drill
