// The sessions that an operator's command applies to.
#pragma once

#include "daemon/datapath/census.hpp"
#include "daemon/sessions/history.hpp"
#include "daemon/sys/json.hpp"

namespace holdfast::daemon {

// One of the table's sessions, or an ordinary connection on a service's port, whose id is zero.
struct Selected {
  Flow flow;
  State state;
  protocol::Session session;
};

class Selection {
 public:
  // Reads "service", "peer", "state" and "id" from the request. Throws for a bad one.
  Selection(const Json& request, const Setup& setup, uid_t uid);

  // Both throw for a bad one. A port of zero is any.
  static std::pair<Subnet, u16> parse_peer(const std::string& text);
  static u64 parse_id(const std::string& text);

  [[nodiscard]] bool has_service(const std::string& name) const;
  [[nodiscard]] bool matches(const Reset& reset) const;
  [[nodiscard]] std::optional<State> state() const { return state_; }
  // Tombstones are left out unless they are asked for.
  void for_each(const std::function<void(const Selected&)>& visit) const;

 private:
  [[nodiscard]] bool matches(const Address& peer, u64 id) const;

  const Setup& setup_;
  std::array<bool, filter::kMaxServices> services_{};
  bool any_service_ = false;  // Those that are no longer configured, too.
  std::optional<Subnet> peers_;
  u16 peer_port_ = 0;
  std::optional<State> state_;
  std::optional<u64> id_;
};

}  // namespace holdfast::daemon
