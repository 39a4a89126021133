// Connections that are to become new sessions of this owner, and cannot just yet: the held ones
// that the daemon offers because no store has their tickets, and accepted sockets whose claim the
// filter missed. The owner's event_fd() becomes readable whenever there is a next step.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <unordered_set>
#include <vector>

#include "client/splice.hpp"
#include "order/opening_order.hpp"

namespace holdfast::client {

// Safe from any thread.
class RetryQueue {
 public:
  explicit RetryQueue(std::shared_ptr<Shim> shim);

  // Keeps an accepted socket. Closing it would lose its connection, if the table was lost.
  void add(UniqueFd socket);
  // Takes a session that this owner has claimed, and whose socket died before it had a ticket.
  void add(const control::Ref& session);
  // While the application has a ticket that it has not resumed, its session is not taken as a new
  // one. The daemon cannot know that.
  void set_ticket_outstanding(std::uint64_t id, bool outstanding);
  // Whether a connection that a predecessor opened to that upstream is on its way.
  bool expects(const Address& upstream);
  // Whether an offer waits for a descriptor. A later connection must not take that, since it may
  // then have to wait for the offer's input.
  bool lacks_files();

  // Takes every step that is due and needs no waiting. It declines new offers beyond `room`.
  std::vector<Session> advance(std::size_t room);

 private:
  struct Offer {
    protocol::Flow flow;
    Clock::time_point made_at;
    Clock::time_point due;  // When to try. The end of time while an attempt is under way.
    // Once it has settled, the filter counts the session as ours and no longer as a blank one.
    std::optional<Ticket> ticket;
    VersionRecord record;
    bool claimed = false;     // It counts as ours although it has no ticket.
    bool lacks_file = false;  // That is why its last attempt failed.
    // Its place among the others. The filter is asked only once descriptors are short.
    std::optional<order::Opening> opening;
  };

  // REQUIRES: mutex_.
  void add_claimed(const control::Ref& session);
  void take_offers();
  void claim_sockets(std::vector<Session>& sessions);
  [[nodiscard]] bool any_lacks_file() const;
  void begin_attempts();
  void conclude(const Attempt& attempt);
  void schedule(Splicer::Next next);

  const std::shared_ptr<Shim> shim_;
  std::mutex mutex_;
  Splicer splicer_;
  std::vector<UniqueFd> sockets_;
  std::map<std::uint64_t, Offer> offers_;
  std::vector<Attempt> attempts_;
  std::unordered_set<std::uint64_t> outstanding_;
  std::size_t room_ = SIZE_MAX;
};

}  // namespace holdfast::client
