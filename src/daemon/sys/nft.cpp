#include "daemon/sys/nft.hpp"

#include <arpa/inet.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <nftables/libnftables.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <mutex>

#include "base/check.hpp"
#include "base/file.hpp"
#include "daemon/sys/netlink.hpp"

namespace holdfast::daemon {
namespace {

constexpr unsigned kPatienceSeconds = 20;

std::mutex library_mutex;

void close_context(nft_ctx* context) {
  const std::lock_guard lock(library_mutex);
  nft_ctx_free(context);
}

}  // namespace

Nft::Nft(unsigned flags, bool dry_run) : context_(nullptr, close_context) {
  const std::lock_guard lock(library_mutex);
  context_.reset(nft_ctx_new(NFT_CTX_DEFAULT));
  nft_ctx_buffer_output(context_.get());
  nft_ctx_buffer_error(context_.get());
  nft_ctx_output_set_flags(context_.get(), flags);
  nft_ctx_set_dry_run(context_.get(), dry_run);
}

std::optional<std::string> Nft::run(const std::string& commands) {
  const std::lock_guard lock(library_mutex);
  const bool worked = nft_run_cmd_from_buffer(context_.get(), commands.c_str()) == 0;
  const std::string_view error = nft_ctx_get_error_buffer(context_.get());
  std::string output = nft_ctx_get_output_buffer(context_.get());
  if (worked) return output;
  error_ = error.substr(0, error.find('\n'));
  return std::nullopt;
}

std::uint32_t ruleset_generation() {
  Netlink netlink(NETLINK_NETFILTER);
  netlink.request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETGEN, NLM_F_ACK, nfgenmsg{});
  std::uint32_t generation = 0;
  const int error = netlink.exchange([&](const nlmsghdr& message) {
    const nlattr* const id = find_attribute(message, sizeof(nfgenmsg), NFTA_GEN_ID);
    if (id != nullptr) generation = ntohl(mnl_attr_get_u32(id));
  });
  if (error != 0) throw std::system_error(error, std::generic_category(), "asking nftables");
  return generation;
}

// A copy made by fork() alone would have every lock that another thread was holding.
std::string list_ruleset_apart() {
  const UniqueFd answer(check(memfd_create("nft", MFD_CLOEXEC), "making room for the ruleset"));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, answer.get(), STDOUT_FILENO);
  // Or the daemon's sockets and locks could outlive it.
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::string name = "holdfast";
  std::string command = kListRulesetCommand;
  const std::array<char*, 3> arguments{name.data(), command.data(), nullptr};
  pid_t child = 0;
  const int error =
      posix_spawn(&child, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "starting a reader of the ruleset");
  }
  int status = 0;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  if (!WIFEXITED(status)) {
    throw std::runtime_error(
        "libnftables crashed on the host's ruleset, which a later nft may have written");
  }
  if (WEXITSTATUS(status) != 0) throw std::runtime_error("the reader of the ruleset failed");
  std::string text(file_size(answer.get()), '\0');
  check(pread(answer.get(), text.data(), text.size(), 0), "reading the ruleset");
  return text;
}

void print_ruleset_and_exit() {
  prctl(PR_SET_DUMPABLE, 0);
  alarm(kPatienceSeconds);
  static_cast<void>(std::signal(SIGSEGV, SIG_DFL));
  Nft nft(NFT_CTX_OUTPUT_TERSE);  // Named sets can be huge.
  const std::string text = nft.run("list ruleset").value_or("");
  _exit(write(STDOUT_FILENO, text.data(), text.size()) == std::ssize(text) ? 0 : 1);
}

}  // namespace holdfast::daemon
