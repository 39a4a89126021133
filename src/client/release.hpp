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
  // Commits the input of all that were added, which can then write(). If a successor has loaded any
  // of them, all lose their sockets instead, and have Errc::fenced. It can then be used again.
  // A core that has an observer may be asked to write its reply first, which saves it the call.
  void commit(Owner& owner);

 private:
  static void commit_with_reply(StreamCore& core);

  std::vector<StreamCore*> cores_;
  std::vector<StreamCore*> acking_first_;
  std::vector<Commit> commits_;
};

}  // namespace holdfast::client
