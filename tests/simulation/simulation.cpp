#include "simulation.hpp"

namespace holdfast::simulation {
namespace {

using State = Application::State;

constexpr Bytes kLeap = Bytes{1} << 29;
// The path loses nothing from this long after the last fault, so that every run can end.
constexpr Time kPathHeals = 30 * kSecond;
constexpr Time kLongestStraggle = 8 * kSecond;
constexpr Time kPatience = 1800 * kSecond;
constexpr std::int64_t kMaxSteps = 200'000;

}  // namespace

Simulation::Simulation(Scenario scenario, std::uint64_t seed, bool tracing)
    : scheduler_(seed, tracing),
      scenario_(std::move(scenario)),
      pace_(kSecond + 6 * scenario_.path.delay + scenario_.queue_wait),
      terminal_(scheduler_, scenario_),
      host_(scheduler_, scenario_,
            {.transmit = [this](const Packet& packet) { transmit_to_peer(packet); },
             .could_escape =
                 [this](const Packet& packet) { checkers_.commits.check(packet, terminal_.tcp()); },
             .wake_application = [this] { application_.wake(); }}),
      application_(scheduler_, scenario_, host_, terminal_, checkers_),
      excuses_(scheduler_, scenario_, terminal_.tcp()) {}

void Simulation::trace(const Packet& packet, bool from_peer) {
  if (!scheduler_.tracing()) return;
  const Tcp& peer = terminal_.tcp();
  const auto offset = [&](std::uint32_t number, bool of_peer) {
    return of_peer ? peer.send_offset(number) : peer.receive_offset(number);
  };
  scheduler_.trace("{} seq={} length={} ack={} window={} ts={}/{}{}{}{}{}",
                   from_peer ? "PEER >" : "HOST <", offset(packet.seq, from_peer),
                   packet.data.length, packet.ack ? offset(*packet.ack, !from_peer) : -1,
                   packet.window, packet.stamps.value_or(Stamps{}).value,
                   packet.stamps.value_or(Stamps{}).echo, packet.syn ? " SYN" : "",
                   packet.fin ? " FIN" : "", packet.rst ? " RST" : "", packet.push ? " PSH" : "");
}

void Simulation::lose_packet() {
  scheduler_.trace("       lost");
  excuses_.packet_lost();
  has_lost_others_ = true;
  // The kernel gives up on a handshake whose last ACKs are all lost.
  if (!host_.filter().entry() && takings_ == 0) speaks_at_ = scheduler_.now() + 2 * kHold;
  // As with TIME-WAIT, a FIN that is long delayed outlasts what the host remembers.
  if (has_closed_) excuses_.allow_reset(Ending::late_fin, 2 * kHold);
}

bool Simulation::is_lossy() const { return scheduler_.now() < last_fault_at_ + kPathHeals; }

void Simulation::travel(const std::function<void()>& arrive) {
  if (is_leaping_) return scheduler_.after(0, arrive);
  const Path& path = scenario_.path;
  Dice& dice = scheduler_.dice();
  const bool is_lossy = this->is_lossy();
  if (scheduler_.now() < blackout_until_ || (is_lossy && dice.percent(path.loss_percent))) {
    return lose_packet();
  }
  for (int copies = is_lossy && dice.percent(path.duplicate_percent) ? 2 : 1; copies > 0;
       --copies) {
    const bool straggles =
        is_lossy && path.straggle_percent != 0 && dice.percent(path.straggle_percent);
    if (straggles) lose_packet();
    scheduler_.after(path.delay + dice.between(0, straggles ? kLongestStraggle : path.jitter),
                     arrive);
  }
}

void Simulation::flush_peer() {
  Dice& dice = scheduler_.dice();
  const Path& path = scenario_.path;
  for (Packet& packet : terminal_.tcp().take_sent()) {
    trace(packet, true);
    router_.from_peer(packet, scheduler_.now());
    if (!is_leaping_ && packet.data.length > 1 && dice.percent(path.fragment_percent)) {
      const bool is_cut = is_lossy() && dice.percent(path.loss_percent);
      packet.fragments = is_cut ? Fragments::only_first_arrives : Fragments::all_arrive;
      scheduler_.trace("       in fragments");
      if (is_cut) lose_packet();
    }
    travel([this, packet] {
      if (packet.data.length != 0) storms_.data_arrives();
      if (!host_.filter().is_refilled()) {
        host_.note_missed(packet);
        waits_for_peers_timers_ = true;
      }
      host_.filter().ingress(packet);
    });
  }
}

void Simulation::transmit_to_peer(const Packet& packet) {
  const Tcp& peer = terminal_.tcp();
  trace(packet, false);
  watch();
  checkers_.commits.on_wire(packet, peer);
  if (packet.data.length != 0 && packet.data.origin >= 0 && packet.data.author != 0) {
    checkers_.output.release(packet.data.author, packet.data.origin + packet.data.length);
  }
  excuses_.on_wire(packet);
  if (scenario_.peer.resets_after_gap && !excuses_.allows_any_reset()) {
    check_ack_of_fin(packet, peer, application_.saved().position);
  }
  // Nobody can measure the peer's clock from segments that take seconds.
  if (scenario_.path.straggle_percent == 0) clocks_.on_wire(packet, peer);
  storms_.on_wire(scheduler_.now(), peer);
  if (packet.is_early) check_early_reply(packet, peer, scenario_.peer);
  // The pace goes on being checked after such a loss.
  if (packet.is_early && scheduler_.dice().percent(scenario_.early_loss_percent)) {
    scheduler_.trace("       lost");
    return excuses_.packet_lost();
  }
  travel([this, packet] { arrive_at_peer(packet); });
}

void Simulation::arrive_at_peer(const Packet& packet) {
  if (scenario_.path.nat_memory == 0 || router_.passes(packet, scheduler_.now())) {
    return terminal_.tcp().receive(packet);
  }
  scheduler_.trace("       refused by the NAT");
  if (packet.rst) return;
  if (!excuses_.allows_any_reset() && !terminal_.tcp().is_gone()) {
    throw Violation("promise 3: a NAT answers our segment with a RST");
  }
  travel([this, packet] { host_.filter().ingress(refusal(packet)); });
}

void Simulation::watch() {
  const Tcp& peer = terminal_.tcp();
  const State state = application_.state();
  excuses_.watch_peer(host_.output_sent());
  if (std::exchange(takings_, application_.takings()) != application_.takings()) {
    excuses_.survived();
    speaks_at_ = kForever;
  }
  if (application_.is_serving() || application_.is_served_early()) excuses_.is_served();
  const Bytes acknowledged = checkers_.commits.acknowledged() + (state == State::done ? 1 : 0);
  has_closed_ = peer.input_ended() && acknowledged > scenario_.input.end();
  // Without the input copy, progress waits for the peer's timers.
  const bool has_copy = !waits_for_peers_timers_ && !was_store_replaced_ &&
                        scenario_.chunk_room == kAmpleChunks && !scenario_.copies_race &&
                        scenario_.path.fragment_percent == 0;
  const bool is_calm = has_copy && !has_lost_others_ && scenario_.path.jitter == 0 &&
                       !is_leaping_ && !excuses_.allows_any_reset();
  if (state != State::serving && !application_.is_served_early())
    pace_.wait_until(scheduler_.now() + 1);
  pace_.wait_until(host_.filter().witness_stopped_at());  // That is a fault too.
  if (is_calm) pace_.watch(scheduler_.now(), peer, application_.saved().position);
  const Tcp* const socket = host_.socket();
  if (application_.is_serving() && socket != nullptr &&
      socket->failure() == Tcp::Failure::timed_out && peer.failure() == Tcp::Failure::none) {
    throw Violation("liveness: our own socket gave up");
  }
  if (peer.failure() != Tcp::Failure::none && !peer_ending_) {
    peer_ending_ = excuses_.judge_peer_failure();
  }
}

void Simulation::step() {
  if (++outcome_.steps > kMaxSteps) throw Violation("liveness: an endless exchange");
  const Time timer = std::min(terminal_.next_timer(), host_.next_timer());
  if (!scheduler_.run_one_before(timer)) {
    watch();
    host_.run_timers();
  }
  if (is_leaping_) {
    terminal_.tcp().run_timers();
    terminal_.read();
  } else {
    terminal_.run();
  }
  if (scheduler_.now() >= speaks_at_ && terminal_.tcp().state() == Tcp::State::open) {
    speaks_at_ = kForever;
    terminal_.tcp().send_keep_alive();
  }
  flush_peer();
  watch();
}

void Simulation::run_until(const std::function<bool()>& done, const char* what) {
  while (!done()) {
    if (scheduler_.now() > last_fault_at_ + kPatience) throw Violation("liveness: {}", what);
    step();
    inject_due_faults();
  }
}

// Moves gigabytes through the real protocol in a few huge segments.
void Simulation::carry_to_start() {
  Tcp& peer = terminal_.tcp();
  application_.limit_output(0);
  run_until([&] { return application_.saved().ticket.has_value(); }, "no handshake");
  while (peer.written() < scenario_.input.start) {
    const Bytes count = std::min(kLeap, scenario_.input.start - peer.written());
    host_.socket()->expect_leap(count);
    peer.leap(count);
    flush_peer();
    run_until([&] { return peer.acknowledged() == peer.written(); }, "a leap of input is stuck");
  }
  while (peer.received() < scenario_.output.start) {
    const Bytes end = std::min(peer.received() + kLeap, scenario_.output.start);
    peer.expect_leap(end - peer.received());
    application_.limit_output(end);
    application_.wake();
    run_until([&] { return application_.saved().position.output_begin == end; },
              "a leap of output is stuck");
  }
  is_leaping_ = false;
  plan_next_fault();
  application_.limit_output(std::nullopt);
  application_.wake();
}

bool Simulation::is_over() {
  const Tcp& peer = terminal_.tcp();
  const bool has_session =
      application_.state() != State::done && application_.state() != State::accepting;
  if (peer_ending_ || (peer.is_gone() && !has_session)) return true;
  // The application dials only once, and its SYN never came.
  return peer.state() == Tcp::State::listen && scheduler_.now() > last_fault_at_ + 3 * kHold;
}

Ending Simulation::judge_end() {
  const Tcp& peer = terminal_.tcp();
  // A peer that closes in order has read all output, and has had all its input acknowledged.
  return peer_ending_.value_or(peer.is_connected() ? Ending::finished : Ending::never_connected);
}

Outcome Simulation::run() {
  is_leaping_ = scenario_.input.start + scenario_.output.start != 0;
  application_.start();
  if (!scenario_.outbound) terminal_.tcp().connect();
  flush_peer();
  is_leaping_ ? carry_to_start() : plan_next_fault();
  run_until([this] { return is_over(); }, "neither finished nor reset");
  outcome_.ending = judge_end();
  next_fault_ = scenario_.faults.size();
  run_until(
      [this] {
        application_.abort();
        return !host_.filter().entry();
      },
      "the entry is never forgotten");
  if (const std::size_t chunks = host_.filter().chunks_in_use(); chunks != 0) {
    throw Violation("copy: {} chunks outlived the session", chunks);
  }
  return outcome_;
}

}  // namespace holdfast::simulation
