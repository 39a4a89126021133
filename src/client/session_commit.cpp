// A Session's commits.
#include <algorithm>
#include <utility>

#include "client/failure.hpp"
#include "client/session_impl.hpp"

namespace holdfast {

using client::throw_if;
using protocol::kInputEnded;
using protocol::Op;

std::error_code Session::Impl::check_read(std::uint64_t offset, bool input_ended) {
  const auto allowed = [&] {
    return input_ended ? read_ended_ && offset == read_ : offset <= read_;
  };
  if (allowed()) return {};
  if (!carried_.empty()) return Errc::past_read;
  if (!state_.owns_fd()) return Errc::socket_closed;
  // The application reads fd() itself. Input that arrives between the two questions makes the
  // answer too low, never too high, so ask again until it is enough or nothing has arrived.
  for (auto before = client::tcp_counts(state_.fd); before;) {
    const std::uint64_t unread = client::unread_bytes(state_.fd);
    const std::uint64_t received = state_.received(*before) - (before->fin_received ? 1 : 0);
    const std::uint64_t taken = received - std::min(received, unread);
    // A closed socket no longer says whether its count includes a FIN. The filter knows.
    if (before->closed) {
      const bool fits = offset <= taken && (!input_ended || offset + 1 >= received);
      return fits ? std::error_code() : Errc::past_read;
    }
    read_ = std::max(read_, taken);
    read_ended_ = read_ended_ || (before->fin_received && unread == 0);
    if (allowed()) return {};
    const auto after = client::tcp_counts(state_.fd);
    if (after && after->received == before->received) return Errc::past_read;
    before = after;
  }
  return Errc::socket_closed;
}

// The kernel sizes the receive buffer by the round trip that it sees, which leaves out the wait for
// the commit. A commit that takes half of the window shows that the window is what limits the peer.
// This makes system calls a few times in a session's life at most.
void Session::Impl::fit_window_to(std::uint64_t committed) {
  if (committed < window_ / 2 || !may_use_fd()) return;
  window_ = 4 * committed;
  client::grow_receive_buffer(state_.fd, window_);
}

std::error_code Session::Impl::prepare_commit(std::uint64_t offset, CommitOptions options,
                                              std::optional<protocol::Call>& call) {
  if (const auto error = unusable()) return error;
  if (const auto error = check_read(offset, options.input_ended)) return error;
  if (!state_.is_protected) return {};
  if (const auto refused = shim_->refusal()) return refused;
  const control::Progress reach{.input = offset, .input_ended = options.input_ended};
  if (!allows(reach)) return why_unconfirmed();
  record().follow(reach);
  // The call after a commit_with_reply() that failed has to go back to where that began.
  if (offset != state_.committed || options.input_ended) before_commit_ = state_.update();
  if (const std::uint64_t before = state_.committed; offset > before) {
    fit_window_to(offset - before);
    state_.commit_untold = true;
    state_.committed = offset;
  }
  if (options.input_ended) state_.flags |= kInputEnded;
  call = state_.update(options.reply_follows ? protocol::kReplyFollows : 0);
  return {};
}

std::error_code Session::Impl::conclude_commit(const protocol::Call& call) {
  if (protocol::has_flag(call, protocol::kSeqAhead)) state_.record.keep_seq_bands(call.seq_bands);
  const std::error_code error = explain(shim_->conclude(state_, call));
  state_.commit_untold = false;
  if (error == Errc::past_read) {
    state_.flags = before_commit_.flags;
    state_.committed = static_cast<std::uint64_t>(before_commit_.input);
  }
  return error;
}

bool Session::commit_with_reply(std::uint64_t offset, const std::function<void()>& write_reply) {
  const client::SessionState& state = impl_->state_;
  // In a recovery the filter has to hear of the commit first, to decide when the reply may leave.
  // That is over once the session has committed input that came through its new socket.
  if (state.sent_syn && std::cmp_less_equal(state.committed.load(), state.splice.input_start)) {
    return false;
  }
  std::optional<protocol::Call> call;
  if (impl_->prepare_commit(offset, {}, call) || !call) return false;
  impl_->state_.commit_untold = false;  // The reply tells it.
  const auto shim = impl_->shim_;       // The session may not outlive the write.
  return shim->offer_commit(state.splice.cookie, offset, write_reply);
}

void Session::commit(std::uint64_t offset, CommitOptions options) {
  std::optional<protocol::Call> call;
  throw_if(impl_->prepare_commit(offset, options, call), "commit");
  if (!call) return;
  impl_->shim_->calls().call_quietly(Op::update, std::span(&*call, 1));
  throw_if(impl_->conclude_commit(*call), "commit");
}

}  // namespace holdfast
