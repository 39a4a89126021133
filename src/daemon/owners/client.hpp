// One end of the control socket, who is at the other, and how the daemon speaks to them.
#pragma once

#include "control/channel.hpp"
#include "daemon/datapath/records.hpp"
#include "daemon/sys/process.hpp"

namespace holdfast::daemon {

struct Client {
  UniqueFd socket;
  uid_t uid = 0;
  Process process;
  u64 owner = 0;                // The cookie with which it has joined. Only Owners uses it.
  bool predates_debts = false;  // Its library is older than 0.5.0, and never uses Op::owe.
};

// Those of that user's services that the hello may be asking for.
std::vector<const ServiceConfig*> services_for(const Setup& setup, const control::Hello& hello,
                                               uid_t uid);
// The one such service, or of several, the one that the owner `had`. Otherwise it throws Refusal.
const ServiceConfig& authorise(const Setup& setup, const control::Hello& hello, uid_t uid,
                               std::string_view had);

// False if the client's process exits first. A forked child may keep the connection open.
bool wait_for(const Client& client, short events, Millis patience);
// Sends a reply, waiting while the client reads earlier ones. False if it has gone or stalled.
bool send_reply(const Client& client, u32 error, std::string_view text, Millis patience);

// Ends the connection, if there is one, and lets go of it.
void hang_up(std::shared_ptr<Client>& client);

// None of these waits. A client that has gone is dealt with by its own thread, and one that has
// stopped reading learns its standing when its next call is refused.
void notify(const Client& client, control::Kind kind, control::Bytes body = {},
            std::span<const int> descriptors = {});
void send_refs(const Client& client, control::Kind kind, std::span<const control::Ref> refs);
void send_welcome(const Client& client, const control::Hello& hello, const Setup& setup,
                  const ServiceConfig& service, const RecordFile& records, const Map& page,
                  const UniqueFd& health_page, bool active);

}  // namespace holdfast::daemon
