#include "journal.hpp"

namespace holdfast::simulated {
namespace {

std::unique_ptr<store::Lease> lease_for(const Journal::Start& start) {
  auto lease = start.takes_over ? store::Lease::take_over(start.directory, [] {})
                                : store::Lease::try_acquire(start.directory);
  require(lease != nullptr, "lease: a dead process still has it");
  return lease;
}

}  // namespace

Journal::Journal(const Start& start, Marks& marks, Network& network, ports::Loaded& loaded)
    : marks_(marks),
      network_(network),
      accepts_loss_(start.accepts_loss),
      lease_(lease_for(start)),
      real_({.lease = *lease_,
             .follower = start.follower,
             .mirror = start.mirror,
             .steps = start.steps},
            *this, loaded) {
  machine::let_threads_finish();
  for (const auto& session : loaded.sessions) {
    Connection& peer = network_.connections.at(session->streams.id);
    peer.durable_input = session->streams.input.end();
    peer.durable_output = session->streams.output.end();
  }
}

recovery::Admission Journal::admission() const {
  return {{.records_file = marks_.boot,
           .mark = marks_.values[Mark::change],
           .sequence = marks_.values[Mark::application],
           .forked = host::BacklogMark::of(marks_.values[Mark::backlog]).forked,
           .high_water = marks_.high_water},
          false};
}

Journal::Admitted Journal::admit(const store::Recovered& found) {
  Admitted result{admission(), host::copy_of(found)};
  result.copy.births = result.copy.last.births = {};  // They come from the real clock.
  const bool admitted = result.admission.verdict(result.copy) == recovery::Verdict::admitted;
  if (!admitted && !accepts_loss_) throw Refused();
  return result;
}

void Journal::store_is_open(store::Store& /*store*/, const store::Recovered& found) {
  require(!found.is_damaged(), "damage: a store on a sound disk has some");
}

void Journal::set_mark(Mark kind, std::uint64_t value) {
  if (!lease_->fenced() && !machine::was_killed()) marks_.values[kind] = value;
}

bool Journal::swap_mark(Mark kind, std::uint64_t from, std::uint64_t to) {
  if (mark(kind) != from) return false;
  set_mark(kind, to);
  return true;
}

void Journal::release_records(std::size_t count, bool with_effects) {
  real_.release_records(count, with_effects);
  machine::let_threads_finish();
}

void Journal::start_batch(Time now, bool last) {
  real_.start_batch(now, last);
  machine::let_threads_finish();
  synced_at_ = now + sync_time_;
  ++started_;
}

bool Journal::finish_batch() {
  if (machine::now() < synced_at_) return false;
  synced_at_ = kNever;
  for (; !real_.finish_batch(); machine::let_threads_finish()) {
    if (real_.store().disk_full()) return false;
  }
  machine::let_threads_finish();
  for (const store::Durable& each : real_.durable()) {
    const auto peer = network_.connections.find(each.id);
    if (peer == network_.connections.end() || lease_->fenced()) continue;
    peer->second.durable_input = each.input_end;
    peer->second.durable_output = each.output_end;
  }
  ++finished_;
  return true;
}

}  // namespace holdfast::simulated
