#include "daemon/admin/listing.hpp"

#include <fmt/chrono.h>

#include "control/convert.hpp"

namespace holdfast::daemon {

std::string time_text(Millis wall_time) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::time_t{wall_time / 1000}),
                     wall_time % 1000);
}

bool is_resuming(const protocol::Session& s, const Setup& setup) {
  return (s.phase == Phase::armed || s.phase == Phase::connecting) &&
         setup.tables->is_active_owner(s.owner);
}

// Written by hand for speed. Names and addresses hold nothing that needs escaping.
std::string describe(const Selected& selected, const Setup& setup, Sockets& sockets) {
  const protocol::Session& s = selected.session;
  std::string line =
      fmt::format(R"({{"service":"{}","peer":"{}","local":"{}","state":"{}")",
                  setup.name_at(s.service), control::peer_of(selected.flow, s.terminal).to_string(),
                  control::local_of(selected.flow).to_string(), name_of(selected.state));
  auto out = std::back_inserter(line);
  if (s.terminal.is_named) {
    fmt::format_to(out, R"(,"balancer":"{}")", control::peer_of(selected.flow).to_string());
  }
  if (selected.state != State::unprotected) {
    const auto sent = std::min(s.out.sent, s.out.fin);
    fmt::format_to(out,
                   R"(,"id":"{:016x}","age_seconds":{},"input_committed":{},"uncommitted_bytes":{})"
                   R"(,"output_acknowledged":{},"output_sent":{},"outbound":{},"provisional":{})"
                   R"(,"store_id":"{:016x}")",
                   s.facts.id, seconds(now() - s.born_at), std::min(s.in.committed, s.in.fin),
                   uncommitted_bytes(s), std::min(s.out.acked, sent), sent, s.facts.agreed.outbound,
                   protocol::is_refilled(s), s.store_id);
  }
  if (selected.state == State::live) {
    const auto [input, output] = sockets.quiet_times(selected.flow, s.splice.ifindex);
    if (input) fmt::format_to(out, R"(,"last_input_seconds":{})", seconds(*input));
    if (output) fmt::format_to(out, R"(,"last_output_seconds":{})", seconds(*output));
  }
  if (protocol::is_held(s)) {
    fmt::format_to(out, R"(,"deadline_seconds":{})", seconds(s.deadline - now()));
  }
  if (selected.state == State::held) {
    fmt::format_to(out, R"(,"resuming":{})", is_resuming(s, setup));
  }
  if (s.phase == Phase::ended) fmt::format_to(out, R"(,"reason":"{}")", name_of(s.reason));
  return line + "}\n";
}

std::string describe(const Reset& reset) {
  return to_text({{"time", time_text(reset.wall_time)},
                  {"service", reset.service},
                  {"peer", reset.peer.to_string()},
                  {"local", reset.local.to_string()},
                  {"id", fmt::format("{:016x}", reset.id)},
                  {"reason", reset.reason}}) +
         '\n';
}

}  // namespace holdfast::daemon
