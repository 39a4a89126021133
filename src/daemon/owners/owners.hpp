// Who owns which store. The only writer of the owners in the filter's hf_callers.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "daemon/datapath/datapath.hpp"
#include "daemon/health/monitor.hpp"
#include "daemon/owners/addresses.hpp"
#include "daemon/owners/client.hpp"
#include "daemon/owners/commit_pages.hpp"
#include "daemon/owners/hold_rule.hpp"
#include "daemon/sys/owner_files.hpp"
#include "daemon/sys/sockets.hpp"

namespace holdfast::daemon {

// Safe from any thread. Requests that are turned down throw Refusal.
class Owners {
 public:
  struct Listeners {
    std::function<void(u8 service)> owner_lost;  // Its sessions are held from now on.
    std::function<void()> taker_ready;           // Some orphan may have a taker now.
  };

  // Takes over the owners that earlier daemons admitted, less those that have died since.
  Owners(Datapath& datapath, Monitor& monitor, Listeners listeners);

  // Sends the welcome itself, so that no notice can overtake it.
  void join(const std::shared_ptr<Client>& client, const control::Hello& hello, u64 cookie);
  void disconnected(const Client& client);
  void take_over(const Client& client, control::Force force);
  // Refuses if another owner has that store of the client's service.
  void require_free(const Client& client, u64 store_id);
  void release(const Client& client);
  // Gives the listeners of owners that have died or been fenced, which would share the port's new
  // connections with it for as long as their descriptors last.
  std::vector<ListenerId> note_listeners(const Client& client, std::vector<ListenerId> listeners);
  // The cookie of a socket with which it may dial an upstream.
  void note_dialler(const Client& client, u64 cookie);
  void note_recovered(const Client& client);
  void keep_held(const Client& client, bool keeps);
  [[nodiscard]] HoldRule hold_rule() const;
  // The client's record. Refuses a fenced owner.
  [[nodiscard]] OwnerRecord record_of(const Client& client);
  // Whether its owner was fenced with the only record of it, in a file that the daemon has lost.
  // That owner could still confirm a version, so nobody else may have the session as a new one.
  [[nodiscard]] bool is_out_of_reach(const protocol::Session& session) const;

  // Throws if an owner's successor could not tell which service of `next` is its own.
  void refuse_ambiguity(const Setup& next) const;
  // Runs `commit`, which changes the datapath's setup, while no owner can come or go.
  void across(const std::function<void()>& commit);
  // Replaces files of version records that are lost, and has the owners fetch them. Call it often.
  void mend_records();
  // For a daemon that is stopping: ends every connection, and admits no more, but retires nobody.
  void hang_up_all();
  // Notices the deaths of owners that have no connection. Call it often.
  void reap();

  struct Summary {
    OwnerRecord record;
    std::shared_ptr<Client> client;  // Null if it is not connected.
    std::vector<ListenerId> listeners;
  };
  [[nodiscard]] std::vector<Summary> list() const;
  // The same, less the listeners that have been closed.
  [[nodiscard]] std::vector<Summary> list_listening() const;
  ListenAddresses& addresses() { return addresses_; }

 private:
  struct Owner : OwnerRecord {
    Process process;
    std::shared_ptr<Client> client;  // Null until it rejoins.
    control::Hello hello{};          // Its latest.
    u64 records_id = 0;              // Of the file that it was given then.
    std::vector<ListenerId> listeners;
    std::list<u64> diallers;  // The latest.
  };

  void adopt();
  Owner& owner_of(const Client& client);
  Owner& add(Owner owner);
  Owner* find(u64 cookie);
  Owner* find(const Client& client);
  // In order of arrival, which is the order of succession.
  std::vector<Owner*> owners_of(const OwnerRecord& store);
  Owner* holder_of(const OwnerRecord& store);
  void check_rejoin(const OwnerRecord& joiner, const Owner* known);
  const Owner* live_rival(const OwnerRecord& joiner);
  void abandon_listeners(Owner& owner);
  Standing standing_for(const OwnerRecord& joiner, const control::Hello& hello);
  void publish(const Owner& owner);
  void activate(Owner& owner);
  void note(const Owner& owner, EventKind kind);
  void retire(Owner& owner, Standing standing, EventKind why);
  void fence(Owner& owner);
  void end_dials(const Owner& owner);
  void promote_standby(const OwnerRecord& store);
  void forget_if(const std::function<bool(const Owner&)>& is_gone);
  void forget_closed();

  Datapath& datapath_;
  Monitor& monitor_;
  CommitPages pages_{datapath_};
  ListenAddresses addresses_{datapath_};
  Listeners listeners_;
  OwnerFiles files_;
  mutable std::mutex mutex_;
  std::list<Owner> owners_;
  std::map<u64, Owner*> by_cookie_;
  std::multimap<u64, Owner*> by_store_id_;
  std::vector<ListenerId> abandoned_listeners_;
  std::set<u64> fenced_with_other_file_;  // Their cookies, even after their ends.
  HoldRule hold_rule_;
  bool stopping_ = false;
  Millis sockets_checked_at_ = 0;
};

}  // namespace holdfast::daemon
