#pragma once

#include <string>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "common/books.hpp"
#include "common/message.hpp"

namespace payments {

// The business of one worker: posts each terminal's request and forwards it on the upstream link,
// then settles the posting and passes the reply back. It knows nothing of crashes. `Stream` is a
// buffered socket that sends nothing until the caller has committed the Books.
template <typename Stream>
class Relay {
 public:
  explicit Relay(Books& books) : books_(books) {}

  Stream& add(Id id, Stream stream, bool is_link) {
    Peer& peer = peers_.try_emplace(id, Peer{std::move(stream), is_link}).first->second;
    if (!is_link || peer.stream.error()) return peer.stream;  // Requests cannot wait for that one.
    if (has_link()) peer.stream.end_output();                 // One is enough.
    if (!peer.stream.output_ended()) link_ = id;
    return peer.stream;
  }

  // Forgets a connection that has ended.
  void remove(Id id) {
    const bool was_link = peers_.at(id).is_link;
    peers_.erase(id);
    touched_.erase(id);
    if (id == link_) link_ = 0;
    if (was_link) give_up_on_link(id);
  }

  // What that link left unanswered is in doubt.
  void give_up_on_link(Id id) {
    std::erase_if(unanswered_, [&](const auto& entry) {
      const Posting& posting = entry.second;
      if (posting.link != id) return false;
      answer(posting, message::no_answer(posting.terminal, posting.stan, posting.amount));
      return true;
    });
  }

  // Expects the upstream's answer to a posting.
  void await(const Posting& posting) {
    unanswered_.emplace(posting.id, posting);
    if (Peer* const terminal = find(posting.session)) ++terminal->unanswered;
  }

  [[nodiscard]] Stream& stream(Id id) { return peers_.at(id).stream; }
  [[nodiscard]] bool has_link() const { return link_ != 0; }

  // Has the next serve() look at that connection.
  void wake(Id id) { awake_.insert(id); }
  [[nodiscard]] bool busy() {
    // Output that leaves at once makes room without an event.
    std::erase_if(crowded_, [this](Id id) {
      const Peer* const terminal = find(id);
      if (terminal != nullptr && terminal->stream.room() == 0) return false;
      wake(id);
      return true;
    });
    return !awake_.empty() || (!queued_.empty() && link_has_room());
  }

  // Handles all that can be handled, and returns the connections that have an error().
  std::vector<Id> serve() {
    if (link_has_room()) awake_.merge(std::exchange(queued_, {}));
    std::vector<Id> broken;
    for (const Id id : std::exchange(awake_, {})) {
      Peer* const peer = find(id);
      if (peer == nullptr) continue;
      touched_.insert(id);
      peer->stream.pump();
      peer->is_link ? serve_link(id, peer->stream) : serve_terminal(id, *peer);
      if (peer->stream.error()) broken.push_back(id);
    }
    return broken;
  }

  // The connections that were read from or sent to since the last call.
  std::unordered_set<Id> take_touched() { return std::exchange(touched_, {}); }

 private:
  static constexpr std::size_t kMostUnanswered = 64;  // For one terminal.

  struct Peer {
    Stream stream;
    bool is_link = false;
    std::size_t unanswered = 0;
  };

  // Only through message() does a Stream know that a request which is left waiting is a whole one,
  // which the terminal's next connection must not overtake.
  static std::string_view next_frame(Stream& from) {
    return from.message(message::framing()).message;
  }

  Peer* find(Id id) {
    const auto found = peers_.find(id);
    return found == peers_.end() ? nullptr : &found->second;
  }

  bool link_has_room() { return has_link() && !stream(link_).error() && stream(link_).room() > 0; }

  void serve_terminal(Id id, Peer& terminal) {
    Stream& from = terminal.stream;
    if (from.error()) return;
    for (std::string_view frame; !(frame = next_frame(from)).empty();) {
      if (!message::is_valid(frame, message::kRequest)) return from.abort();
      if (terminal.unanswered == kMostUnanswered) return;
      if (from.room() == 0) return static_cast<void>(crowded_.insert(id));
      if (!link_has_room()) return static_cast<void>(queued_.insert(id));
      forward(id, frame);
      from.consume(frame.size());
    }
    if (!from.input_ended()) return;
    from.consume(from.input().size());  // Part of a frame, at most.
    if (terminal.unanswered == 0) from.end_output();
  }

  void forward(Id session, std::string_view request) {
    const Posting posting{.id = books_.new_id(),
                          .session = session,
                          .link = link_,
                          .terminal = std::string(message::kTerminal.of(request)),
                          .stan = std::string(message::kStan.of(request)),
                          .amount = std::stoull(std::string(message::kAmount.of(request)))};
    books_.post(posting);
    await(posting);
    stream(link_).send(message::with_route(request, posting.id));
    touched_.insert(link_);
  }

  void serve_link(Id id, Stream& link) {
    for (std::string_view frame; !(frame = next_frame(link)).empty();) {
      if (!message::is_valid(frame, message::kReply)) return link.abort();
      if (const auto posting = unanswered_.extract(message::route_of(frame))) {
        answer(posting.mapped(), message::with_route(frame, 0));
      }
      link.consume(frame.size());
    }
    if (!link.input_ended()) return;
    link.consume(link.input().size());
    link.end_output();
    if (id == link_) link_ = 0;
  }

  void answer(const Posting& posting, std::string_view reply) {
    books_.settle(posting.id, message::kCode.of(reply));
    Peer* const terminal = find(posting.session);
    if (terminal == nullptr) return;
    terminal->stream.send(reply);
    touched_.insert(posting.session);
    --terminal->unanswered;
    if (terminal->stream.input_ended() || !next_frame(terminal->stream).empty())
      wake(posting.session);
  }

  Books& books_;
  std::unordered_map<Id, Peer> peers_;
  std::unordered_map<Id, Posting> unanswered_;
  Id link_ = 0;  // Where requests go.
  std::unordered_set<Id> awake_;
  std::unordered_set<Id> queued_;   // Terminals with a request that waits for the link.
  std::unordered_set<Id> crowded_;  // Those whose request waits for room for its reply.
  std::unordered_set<Id> touched_;
};

}  // namespace payments
