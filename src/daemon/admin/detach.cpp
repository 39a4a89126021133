#include "daemon/admin/detach.hpp"

#include <netinet/tcp.h>

#include <thread>

#include "daemon/datapath/holds.hpp"
#include "daemon/datapath/saved_marks.hpp"
#include "daemon/datapath/table_ids.hpp"
#include "daemon/health/drains.hpp"
#include "daemon/health/saved_traffic.hpp"
#include "daemon/sessions/ticker.hpp"
#include "daemon/sys/sockets.hpp"
#include "protocol/handshake.hpp"

namespace holdfast::daemon {
namespace {

namespace fs = std::filesystem;
using protocol::Call;

constexpr int kResetRepeats = 3;
constexpr std::chrono::milliseconds kRepeatGap{100};

struct Dependant {
  Call call;
  u64 cookie;
  u32 ifindex;
};

std::vector<Dependant> find_dependants(const Tables& tables) {
  std::vector<Dependant> found;
  tables.for_each_session([&](const filter::Entry& entry) {
    const protocol::Session& s = entry.session;
    if (s.phase == Phase::ended || s.phase == Phase::unprotected) return;
    found.push_back({{.flow = entry.flow, .reason = Reason::reset_by_operator, .id = s.facts.id},
                     s.splice.cookie,
                     s.splice.ifindex});
  });
  return found;
}

void refuse_if_any(const std::vector<Dependant>& dependants) {
  if (dependants.empty()) return;
  fail("{} sessions depend on the filter: set `drain = true` and wait, or add --reset",
       dependants.size());
}

void reset_all(Datapath& datapath, const std::vector<Dependant>& dependants) {
  std::vector<Call> calls;
  calls.reserve(dependants.size());
  for (const Dependant& each : dependants) calls.push_back(each.call);
  datapath.call_in_bulk(protocol::Op::reset, calls);
  // Now, while the filter can still swallow what they send, with their shifted numbers.
  Sockets sockets;
  for (const Dependant& each : dependants) {
    if (each.cookie != 0) sockets.destroy(each.call.flow, each.ifindex, each.cookie);
  }
  Ticker ticker(datapath);
  for (int i = 0; i < kResetRepeats && !calls.empty(); ++i) {
    std::this_thread::sleep_for(kRepeatGap);
    for (Call& call : calls) call = {.flow = call.flow, .id = call.id};
    ticker.tick(calls);
  }
}

// Without the filter, such a socket would ignore the ACK that ends its handshake. Now the listener
// answers that with a RST.
void end_shifted_handshakes(const Tables& tables) {
  Sockets sockets;
  tables["hf_openings"].for_each<Flow, protocol::Opening>([&](const Flow& flow, const auto& each) {
    const auto socket =
        each.shifted && !each.outbound ? sockets.find(flow, each.arrives_by) : std::nullopt;
    if (socket && socket->state == TCP_SYN_RECV)
      sockets.destroy(flow, socket->ifindex, socket->cookie);
  });
}

}  // namespace

u64 detach_filter(Datapath& datapath, bool reset) {
  const auto setup = datapath.setup();
  if (!reset) refuse_if_any(find_dependants(*setup->tables));

  // Drain, and look again: a session may have begun meanwhile.
  Setup draining = *setup;
  for (auto& [index, service] : draining.services) service.drain = true;
  write_services(draining);
  wait_for_running_programs();
  const std::vector<Dependant> dependants = find_dependants(*setup->tables);
  if (!reset && !dependants.empty()) {
    write_services(*setup);
    refuse_if_any(dependants);
  }
  reset_all(datapath, dependants);
  end_shifted_handshakes(*setup->tables);
  datapath.remove();
  return dependants.size();
}

void remove_files(const Config& config) {
  for (const char* name : {"resets", "resets.old", "events", "events.old", kLockFile}) {
    fs::remove_all(config.state_dir / name);
  }
  // The stores outlast the filter, and only their marks tell them from their backups.
  for (const ServiceConfig& service : config.services) {
    const auto marks = last_marks(config, service.name);
    if (marks && marks->find_first_not_of('\0') != std::string::npos) {
      SavedMarks::of(service, *marks).write(config, service.name, true);
    }
    SavedMarks::remove_if_empty(config, service.name);
  }
  for (const std::string& service : SavedMarks::former_services(config)) {
    SavedMarks::remove_if_empty(config, service);
  }
  rmdir(config.state_dir.c_str());
  for (const ServiceConfig& service : config.services) {
    fs::remove(records_path(config, service));
    fs::remove(user_path(config, service));
  }
  fs::remove(table_count_path(config));
  fs::remove(holds_path(config));
  fs::remove(drains_path(config));
  fs::remove(traffic_path(config));
  fs::remove_all(config.beside_socket("owners"));
  if (fs::is_socket(config.socket)) fs::remove(config.socket);
  if (config.socket == control::kDefaultSocket)
    rmdir(fs::path(config.socket).parent_path().c_str());
}

}  // namespace holdfast::daemon
