// The owners' part in a change of the configuration, the table or the version records.
#include "control/convert.hpp"
#include "daemon/owners/owners.hpp"

namespace holdfast::daemon {
namespace {

// A frozen process keeps them open, and another user cannot bind beside them.
void close_former_users_listeners(const Setup& setup, const ServiceConfig& service) {
  const std::optional<uid_t> former = last_user(setup.config, service);
  if (!former || former == service.uid) return;
  Sockets sockets;
  std::vector<ListenerId> closing;
  for (const SocketInfo& each : sockets.listeners()) {
    const Address bound = control::local_of(each.flow);
    const bool is_in_the_way =
        service.has_port(bound.port) &&
        (service.listens_on(bound) || control::accepts(bound, {service.address.ip, bound.port}));
    if (is_in_the_way && each.uid == former && (each.mark & setup.settings.mark) != 0) {
      closing.push_back({each.cookie, each.uid, bound});
    }
  }
  sockets.destroy_listeners(closing);
}

}  // namespace

void Owners::refuse_ambiguity(const Setup& next) const {
  const std::lock_guard lock(mutex_);
  for (const Owner& owner : owners_) {
    if (owner.standing == Standing::fenced) continue;
    if (services_for(next, owner.hello, owner.uid).size() <= 1) continue;
    fail(
        "process {} asks for service \"{}\" by its port alone, and could not tell it from another "
        "after a restart: first make that program name its service, or listen on its address",
        owner.pid, owner.service);
  }
}

void Owners::across(const std::function<void()>& commit) {
  const std::lock_guard lock(mutex_);
  const auto before = datapath_.setup();
  commit();
  const auto after = datapath_.setup();
  for (Owner& owner : owners_) {
    if (owner.standing == Standing::fenced) continue;  // Its service may have gone and come back.
    const u8 index = after->index_of(owner.service);
    if (index == 0 || after->services.at(index).uid != owner.uid) {
      fence(owner);
      continue;
    }
    // The library rejoins, and so learns of the new table, port or upstreams.
    const ServiceConfig& was = before->services.at(index);
    const ServiceConfig& is = after->services.at(index);
    if (before->settings.table_id != after->settings.table_id || was.address != is.address ||
        was.ports != is.ports || was.upstreams != is.upstreams) {
      hang_up(owner.client);
    }
  }
  for (const auto& [index, service] : after->services)
    close_former_users_listeners(*after, service);
}

void Owners::mend_records() {
  const std::lock_guard lock(mutex_);
  datapath_.records().close_emptied();
  const auto setup = datapath_.setup();
  for (const auto& [index, service] : setup->services) {
    std::set<u64> served;
    bool recovering = false;
    for (const Owner& owner : owners_) {
      if (owner.service != service.name || owner.standing != Standing::active) continue;
      served.insert(owner.store_id);
      recovering |= !owner.recovered;
    }
    try {
      datapath_.records().provide(setup->config, service);
      if (!recovering) datapath_.records().replace_if_deleted(setup->config, service, served);
      datapath_.records().hand_over(setup->config, service);
      const u64 id = datapath_.records().of(service.name)->id();
      for (Owner& owner : owners_) {
        if (owner.service == service.name && owner.records_id != id) hang_up(owner.client);
      }
    } catch (const std::exception&) {
      continue;  // The status names the cause.
    }
  }
}

}  // namespace holdfast::daemon
