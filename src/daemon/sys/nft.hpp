// Runs nftables commands.
#pragma once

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
  // As run(), but in a child process, for commands that read others' tables. The library crashes on
  // some of what later versions write there. It then throws.
  std::optional<std::string> run_apart(const std::string& commands);

 private:
  std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> context_;
  std::string error_;
};

}  // namespace holdfast::daemon
