// Runs nftables commands.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

struct nft_ctx;

namespace holdfast::daemon {

// One connection to the kernel's nftables, for one thread at a time. The library keeps state for
// the whole process, so all of them take turns.
class Nft {
 public:
  // `flags` are the library's NFT_CTX_OUTPUT_*. A dry run changes nothing.
  explicit Nft(unsigned flags = 0, bool dry_run = false);

  // The commands' output, or nothing if they were refused. error() then says why.
  std::optional<std::string> run(const std::string& commands);
  [[nodiscard]] const std::string& error() const { return error_; }

 private:
  std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> context_;
  std::string error_;
};

// A number that rises by one with each transaction in this network namespace.
std::uint32_t ruleset_generation();

// The library crashes on some of what later versions write in others' tables, so the `holdfast`
// program runs itself with this command to read them.
constexpr const char* kListRulesetCommand = "list-ruleset";
// Throws if that process fails.
std::string list_ruleset_apart();
[[noreturn]] void print_ruleset_and_exit();

}  // namespace holdfast::daemon
