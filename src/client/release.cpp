#include "client/release.hpp"

#include <algorithm>
#include <span>

namespace holdfast::client {
namespace {

// Longer output waits until the other sessions have had their commits and their replies.
constexpr std::uint64_t kSmallReply = std::uint64_t{16} << 10;
constexpr std::uint64_t kSmallSegment = 1024;

}  // namespace

void Release::add(StreamCore& core, const Saved& saved, bool acks_first) {
  core.confirm(saved);
  (acks_first ? acking_first_ : cores_).push_back(&core);
}

bool Release::add_or_delay_ack(StreamCore& core, const Saved& saved) {
  core.confirm(saved);
  const bool delays = core.is(StreamCore::Phase::open) && core.writable() == 0 &&
                      !saved.cut.input_ended && core.has_due_commit() &&
                      core.due_commit() - core.committed_.first <= kSmallSegment;
  (delays ? delayed_ : cores_).push_back(&core);
  return delays;
}

void Release::commit(Owner& owner) {
  const std::size_t ordinary = cores_.size();
  cores_.insert(cores_.end(), acking_first_.begin(), acking_first_.end());
  acking_first_.clear();
  const auto is_fenced = [](const StreamCore* core) { return core->error() == Errc::fenced; };
  if (std::ranges::any_of(cores_, is_fenced) || std::ranges::any_of(delayed_, is_fenced)) {
    cores_.insert(cores_.end(), delayed_.begin(), delayed_.end());
    for (StreamCore* const core : cores_) core->fail(Errc::fenced);
  }
  delayed_.clear();
  for (StreamCore* const core : std::span(cores_).first(ordinary)) commit_with_reply(*core);
  commits_.clear();
  for (std::size_t i = 0; i < cores_.size(); ++i) {
    auto due = cores_[i]->take_due_commit();
    if (!due) continue;
    if (i >= ordinary) due->options.reply_follows = false;
    cores_[commits_.size()] = cores_[i];
    commits_.push_back(*due);
  }
  if (!commits_.empty()) owner.commit(commits_);
  for (std::size_t i = 0; i < commits_.size(); ++i) {
    if (commits_[i].error) cores_[i]->socket_failed(commits_[i].error);
  }
  cores_.clear();
}

// Whatever this leaves undone, the call does, and the call reports any error.
void Release::commit_with_reply(StreamCore& core) {
  const Cut& cut = core.durable_.cut;
  const std::uint64_t input = std::min(core.read_, cut.input);
  if (core.observer_ == nullptr || !core.observer_->writes_replies() || !core.wants_write() ||
      core.writable() > kSmallReply || cut.input_ended || cut.output_ended || core.reset_at() ||
      input <= core.committed_.first) {
    return;
  }
  if (core.session_->commit_with_reply(input, [&] { core.observer_->on_reply_due(); })) {
    core.committed_.first = input;
  }
}

}  // namespace holdfast::client
