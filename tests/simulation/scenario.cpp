// What a seed can draw.
#include "scenario.hpp"

namespace holdfast::simulation {
namespace {

using Kind = Fault::Kind;

Path draw_path(Dice& dice) {
  Path path{.delay = dice.one_of({0, 1, 10, 40, 300})};
  if (dice.percent(10)) path.fragment_percent = dice.one_of({20, 100});
  if (dice.percent(50)) return path;
  path.jitter = dice.one_of({0, 5, 100, 600});
  path.loss_percent = dice.one_of({0, 2, 10, 25});
  path.duplicate_percent = dice.one_of({0, 5, 30});
  path.straggle_percent = dice.one_of({0, 0, 0, 10});
  return path;
}

Workload draw_workload(Dice& dice, bool far) {
  Workload load;
  if (far && dice.percent(70)) {
    load.start = (Bytes{1} << dice.one_of({30, 31, 32, 32, 33})) + dice.between(-3000, 300);
  }
  load.piece = dice.one_of({1, 2, 100, 1460, 5000, 40'000});
  load.total = load.piece * dice.between(0, load.piece > 5000 ? 3 : 12);
  load.think = dice.one_of({0, 5, 300, 4000});
  return load;
}

// Only a harsh fault can give cause for a reset.
Fault draw_fault(Dice& dice, bool harsh) {
  Fault fault;
  fault.kind = dice.one_of({Kind::crash, Kind::crash, Kind::crash, Kind::crash, Kind::freeze,
                            Kind::slow_sync, Kind::pause, Kind::peer_stops_reading,
                            Kind::daemon_absent, Kind::table_loss, Kind::table_loss_and_crash,
                            Kind::table_loss_and_crash, Kind::blackout});
  fault.within_steps = dice.one_of({4, 20, 60, 200});
  fault.before_confirm = dice.percent(5);
  fault.duration = dice.between(0, dice.one_of<Time>({5, 500, 5000, kPromisedOutage}));
  if (!harsh) return fault;
  if (dice.percent(15)) {
    fault.kind = dice.one_of({Kind::peer_aborts, Kind::application_aborts, Kind::reboot});
  }
  if (fault.kind != Kind::crash && fault.kind != Kind::table_loss_and_crash) return fault;
  if (dice.percent(10)) fault.duration = kHold + dice.between(-kSecond, kHold);
  fault.damage = dice.one_of({Damage::none, Damage::last_save_lost, Damage::last_save_lost,
                              Damage::older_copy, Damage::other_fork, Damage::record_lost});
  return fault;
}

// A session outlives the loss of a save only if that was not yet confirmed. Random faults seldom
// come to that, and then to the save's return.
std::vector<Fault> draw_failback(Dice& dice) {
  std::vector<Fault> faults(static_cast<std::size_t>(dice.between(2, 3)));
  for (Fault& fault : faults) {
    fault = {.kind = dice.one_of({Kind::crash, Kind::table_loss_and_crash}),
             .within_steps = dice.one_of({4, 20, 60}),
             .before_confirm = dice.percent(50),
             .duration = dice.one_of({1, 500}),
             .damage = dice.one_of({Damage::other_fork, Damage::last_save_lost, Damage::none})};
  }
  faults.front().before_confirm = true;
  faults.front().damage =
      dice.one_of({Damage::last_save_lost, Damage::last_save_lost, Damage::none});
  faults.back().damage = Damage::other_fork;
  return faults;
}

// Plain TCP hangs too when a window update is lost, and the sender's probes get no answer or are
// never sent. So with such a peer, the only zero windows are the filter's. Nor can plain TCP send
// keep-alives to a peer that ignores them, or that they keep from retransmitting.
void suit_plain_tcp(Scenario& s) {
  constexpr Bytes kAmple = 1 << 20;
  if (s.peer.probe != Probe::old_and_empty && s.peer.probe != Probe::next_byte) {
    s.kernel.buffer = kAmple;
    if (s.input.total > 0xffff) s.input.total = s.input.piece;
  }
  if (s.peer.answers == Answers::none) {
    s.peer.buffer = kAmple;
  }
  if (s.peer.answers == Answers::none || s.peer.postpones_retries) s.kernel.keep_alive = 0;
}

}  // namespace

Scenario Scenario::draw(std::uint64_t seed) {
  Dice dice(~seed);
  Scenario s;
  s.path = draw_path(dice);
  s.peer = draw_peer(dice, 2 * (s.path.delay + s.path.jitter));
  s.kernel = draw_kernel(dice, 2 * s.path.delay);
  const bool far = dice.percent(30);
  s.input = draw_workload(dice, far);
  s.output = draw_workload(dice, far);
  suit_plain_tcp(s);
  s.talk = dice.one_of({Talk::pushes, Talk::pushes, Talk::replies, Talk::relays});
  s.closing = dice.one_of({Closing::peer_first, Closing::application_first, Closing::independent,
                           Closing::without_waiting});
  s.outbound = dice.percent(10);
  s.versions = s.talk == Talk::relays || dice.percent(85);
  s.offer_sack = dice.percent(25);
  s.sync = dice.one_of({0, 2, 50});
  s.chunk_room = dice.one_of<std::size_t>({0, 2, 16, kAmpleChunks, kAmpleChunks, kAmpleChunks});
  s.copies_race = dice.percent(30);
  s.commits_with_replies = dice.percent(50);
  const bool harsh = dice.percent(25);
  s.faults.resize(static_cast<std::size_t>(dice.between(1, dice.one_of({1, 3, 8}))));
  for (Fault& fault : s.faults) fault = draw_fault(dice, harsh);
  if (dice.percent(4)) s.faults = draw_failback(dice);
  s.queue_wait = dice.one_of({0, 0, 0, 10, 500, 8000});
  s.drops_syns = dice.percent(10);
  for (Fault& fault : s.faults) {
    if (fault.kind == Kind::freeze && dice.percent(50)) fault.kind = Kind::take_over;
  }
  s.opens_shifted = dice.percent(80);
  s.early = dice.one_of({0, 0, 0, 50, 2000, 8000});
  if (s.early != 0) s.early_loss_percent = dice.one_of({0, 0, 30});
  return s;
}

}  // namespace holdfast::simulation
