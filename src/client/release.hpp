// Lets out one transaction. Every session's version is recorded before anything leaves, because one
// session's output may follow from another's input.
#pragma once

#include <vector>

#include "client/stream_core.hpp"

namespace holdfast::client {

class Release {
 public:
  // With `acks_first`, its ACK does not wait to go with its reply.
  void add(StreamCore& core, const Saved& saved, bool acks_first = false);
  // The same, unless all that is due is the ACK for one small segment. It then returns true, and
  // leaves that ACK to a later reply, or to add_ack().
  bool add_or_delay_ack(StreamCore& core, const Saved& saved);
  void add_ack(StreamCore& core) { cores_.push_back(&core); }
  // Commits the input of all that were added, which can then write(). If a successor has loaded any
  // of them, all lose their sockets instead, and have Errc::fenced. It can then be used again.
  // A core that has an observer may be asked to write its reply first, which saves it the call.
  void commit(Owner& owner);

 private:
  static void commit_with_reply(StreamCore& core);

  std::vector<StreamCore*> cores_;
  std::vector<StreamCore*> acking_first_;
  std::vector<StreamCore*> delayed_;
  std::vector<Commit> commits_;
};

}  // namespace holdfast::client
