// Keeps the daemon's nftables tables in the kernel.
#pragma once

#include <string>

#include "daemon/datapath/ruleset.hpp"
#include "daemon/sys/nft.hpp"

namespace holdfast::daemon {

// Throws if the kernel would refuse the rules for this configuration. It changes nothing.
void try_rules(const Config& config);

// Everyone's rules in this network namespace, or nothing if all are ours. Throws if they cannot be
// read.
std::string list_ruleset();

GuardDrops read_guard_drops();

// For one thread at a time. The rules outlive it. While it lives, a copy of the output guard also
// outlasts a flush.
class Firewall {
 public:
  // Also claims the network namespace, until it is destroyed. Throws if another daemon has it.
  Firewall();

  // Whether it found no output guard of a predecessor's.
  [[nodiscard]] bool was_absent() const { return was_absent_; }

  void apply(const Config& config, const std::set<u32>& ignored);
  void untrack_calls(bool untracked);
  // Changes the rules if the host's settings have changed.
  void follow_settings();
  // Puts the rules back if someone else has changed them, and says whether it had to.
  bool repair();
  void remove();

 private:
  void run(const std::string& commands);
  void refresh();
  std::optional<std::string> list();

  Nft nft_;
  std::optional<Config> config_;
  HostTraits host_;
  std::string installed_;
  std::optional<std::string> listing_;
  bool was_absent_ = false;
};

}  // namespace holdfast::daemon
