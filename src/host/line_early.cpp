// A held line that is served through the filter. See early_replies.hpp.
#include "client/early_calls.hpp"
#include "host/line.hpp"

namespace holdfast::host {

bool Line::may_be_early() const {
  return is_protected_ && !is_upstream_ && !standing_.shuts_window && !core_.handshaking();
}

bool Line::has_new_output() const {
  const client::Cut& cut = core_.durable().cut;
  return cut.output > loaded_output_end_ || cut.output_ended;
}

void Line::began_early() {
  resumed_at_ = Clock::now();
  loaded_output_end_ = 0;
}

// The filter refuses a peek for the sake of input that only a socket can take.
void Line::peeked() {
  filter_has_input_ = !is_early();
  if (!core_.readable()) return;
  ask_for_turn();
  tell_engine();
}

std::uint64_t Line::ask_acknowledged() {
  return is_protected_ ? client::acknowledged_to_filter(exchange_.owner, ticket()) : 0;
}

void Line::end_early() {
  filter_has_input_ |= core_.readable();
  core_.end_early();
}

}  // namespace holdfast::host
