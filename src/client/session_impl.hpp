#pragma once

#include <fcntl.h>

#include <memory>
#include <optional>
#include <vector>

#include "client/fork_guard.hpp"
#include "client/session_state.hpp"
#include "client/shim.hpp"
#include "client/ticket_contents.hpp"
#include "holdfast/session.hpp"

namespace holdfast {

class Session::Impl {
 public:
  // How a socket came to serve a session.
  struct Start {
    Ticket ticket;
    VersionRecord record;
    UniqueFd socket;
    protocol::Detail::Link splice{};
    protocol::Offset sent_bound = 0;
    bool spliced = false;
    std::uint64_t input = 0;  // The commit point.
    std::uint16_t flags = 0;  // kInputEnded and kPaused.
    std::vector<std::byte> carried;
    std::uint64_t shim_rounds = 0;
    std::uint16_t seq_bands = 0;
  };

  // `shim` is null for a plain owner.
  Impl(Start start, std::shared_ptr<client::Shim> shim);
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl();

  // Does all of a commit but the call, which is left in `call` if the filter needs one.
  std::error_code prepare_commit(std::uint64_t offset, CommitOptions options,
                                 std::optional<protocol::Call>& call);
  std::error_code conclude_commit(const protocol::Call& call);
  [[nodiscard]] client::Shim* shim() const { return shim_.get(); }
  [[nodiscard]] const client::SessionState& state() const { return state_; }
  void await_header() { ticket_ = client::with_header(ticket_, std::nullopt); }
  [[nodiscard]] static Impl& of(const Session& session) { return *session.impl_; }

 private:
  friend class Session;

  // Why no call can work.
  [[nodiscard]] std::error_code unusable() const;
  [[nodiscard]] bool has_flag(std::uint16_t flag) const { return (state_.flags & flag) != 0; }
  // Once the application has seen the descriptor, it may have closed it, and the number may now be
  // another session's. That costs a system call for each use, so the server layer never shows it.
  [[nodiscard]] bool may_use_fd() const { return !fd_shown_ || state_.owns_fd(); }
  // Runs `use` on the socket, or on -1 if the number is no longer its. Another thread may close the
  // number between that check and the use, so both are made on a duplicate.
  template <typename Use>
  auto on_socket(Use use) const {
    if (!fd_shown_) return use(state_.fd);
    if (!state_.owns_fd()) return use(-1);  // Closing a duplicate of a file would drop its locks.
    const auto use_if_own = [&](int fd) {
      return use(client::has_cookie(fd, state_.splice.cookie) ? fd : -1);
    };
    const UniqueFd pinned(fcntl(state_.fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
    if (pinned) return use_if_own(pinned.get());
    // A full table must not stop every session. A plain owner's sockets are as any other program's.
    return shim_ ? shim_->spare_descriptor().with_duplicate(state_.fd, use_if_own)
                 : use_if_own(state_.fd);
  }
  // Whether a commit or a write may reach that far.
  [[nodiscard]] bool allows(const control::Progress& reach) const;
  // Nothing if the application has closed the socket, or shut it down, by itself.
  [[nodiscard]] std::optional<client::TcpCounts> own_counts() const;
  // Explains a failed call better, given the state of the socket.
  [[nodiscard]] std::error_code explain(std::error_code error) const;
  [[nodiscard]] VersionRecord::Impl& record() const { return state_.record.impl(); }
  [[nodiscard]] std::error_code why_unconfirmed() const;
  std::error_code check_read(std::uint64_t offset, bool input_ended);
  ssize_t at_end();
  ssize_t failed(int cause);
  void fit_window_to(std::uint64_t committed);
  void tell_filter(protocol::Op op) noexcept;
  std::error_code update();
  void consume_carried(std::size_t count);
  void let_go(std::error_code why, bool reset);

  const client::ForkGuard fork_guard_;
  Ticket ticket_;
  const std::shared_ptr<client::Shim> shim_;
  client::SessionState state_;

  std::vector<std::byte> carried_;
  std::size_t carried_used_ = 0;
  std::uint64_t read_ = 0;  // No more than what the application has read. It may use fd() itself.
  std::uint64_t written_;   // The same for what it has written.
  std::atomic<bool> fd_shown_ = false;
  bool read_ended_ = false;
  std::uint64_t acknowledged_ = 0;
  std::uint64_t window_ = client::kFirstReceiveWindow;  // The largest that was asked for.
  protocol::Call before_commit_{};  // To go back to, if the filter refuses the commit.
  bool shut_down_ = false;
  int failure_ = 0;         // The errno with which the socket broke.
  std::error_code let_go_;  // Why there is no socket any more.
};

}  // namespace holdfast
