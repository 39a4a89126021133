#include "daemon/sys/nft.hpp"

#include <nftables/libnftables.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <mutex>

#include "base/check.hpp"
#include "base/file.hpp"

namespace holdfast::daemon {
namespace {

[[maybe_unused]] constexpr unsigned kPatienceSeconds = 20;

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

std::optional<std::string> Nft::run_apart(const std::string& commands) {
#ifdef __SANITIZE_ADDRESS__
  // Unlike glibc's, this allocator can stay locked in the child of a process with threads.
  return run(commands);
#else
  const UniqueFd answer(check(memfd_create("nft", MFD_CLOEXEC), "making room for the ruleset"));
  std::unique_lock lock(library_mutex);
  const pid_t child = check(fork(), "starting a process to read the ruleset");
  if (child == 0) {
    prctl(PR_SET_DUMPABLE, 0);
    alarm(kPatienceSeconds);
    static_cast<void>(std::signal(SIGSEGV, SIG_DFL));
    dup2(answer.get(), STDOUT_FILENO);
    close_range(STDERR_FILENO, ~0U, 0);  // Or the daemon's sockets and locks could outlive it.
    const auto flags = nft_ctx_output_get_flags(context_.get());
    const bool dry_run = nft_ctx_get_dry_run(context_.get());
    lock.unlock();
    Nft own(flags, dry_run);
    const auto output = own.run(commands);
    const std::string& text = output ? *output : own.error();
    const bool is_whole = write(STDOUT_FILENO, text.data(), text.size()) == std::ssize(text);
    _exit(output && is_whole ? 0 : 1);
  }
  lock.unlock();
  int status = 0;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  if (!WIFEXITED(status)) {
    throw std::runtime_error(
        "libnftables crashed on the host's ruleset, which a later nft may have written");
  }
  std::string text(file_size(answer.get()), '\0');
  check(pread(answer.get(), text.data(), text.size(), 0), "reading the ruleset");
  if (WEXITSTATUS(status) == 0) return text;
  error_ = text;
  return std::nullopt;
#endif
}

}  // namespace holdfast::daemon
