#include "simulation.hpp"

namespace holdfast::simulation {
namespace {

using Kind = Fault::Kind;
using State = Application::State;

constexpr Bytes kLeap = Bytes{1} << 29;
// The path loses nothing from this long after the last fault, so that every run can end.
constexpr Time kPathHeals = 30 * kSecond;
constexpr Time kLongestStraggle = 8 * kSecond;
constexpr Time kPatience = 1800 * kSecond;
constexpr std::int64_t kMaxSteps = 200'000;

}  // namespace

Simulation::Simulation(std::uint64_t seed, bool tracing)
    : scheduler_(seed, tracing),
      scenario_(Scenario::draw(scheduler_.dice())),
      pace_(kSecond + 6 * scenario_.path.delay),
      terminal_(scheduler_, scenario_, offsets_),
      host_(scheduler_, scenario_,
            {.transmit = [this](const Packet& packet) { transmit_to_peer(packet); },
             .wake_application = [this] { application_.wake(); }}),
      application_(scheduler_, scenario_, host_, terminal_, commits_),
      causes_(scheduler_, scenario_, terminal_.tcp(), host_, application_, stalls_) {
  if (tracing) fmt::print("{}", scenario_.describe());
}

bool Simulation::is_impatient() const {
  const Stack& peer = scenario_.peer;
  return peer.retries <= 5 || peer.keep_alive != kForever;
}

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
  has_lost_packets_ = true;
  causes_.packet_lost();
}

void Simulation::travel(const std::function<void()>& arrive) {
  if (is_leaping_) return scheduler_.after(0, arrive);
  const Path& path = scenario_.path;
  Dice& dice = scheduler_.dice();
  const bool is_lossy = scheduler_.now() < last_fault_at_ + kPathHeals;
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
  for (const Packet& packet : terminal_.tcp().take_sent()) {
    trace(packet, true);
    travel([this, packet] {
      causes_.reaches_host(packet);
      host_.filter().ingress(packet);
    });
  }
}

void Simulation::transmit_to_peer(const Packet& packet) {
  const Tcp& peer = terminal_.tcp();
  trace(packet, false);
  watch();
  commits_.on_wire(packet, peer);
  stalls_.on_wire(packet, peer);
  offsets_.on_wire(packet, peer, application_.store());
  clocks_.on_wire(packet, peer);
  travel([this, packet] { terminal_.tcp().receive(packet); });
}

void Simulation::lose_table() {
  // Before the ticket is saved and after it is deleted, nothing can vouch for the session.
  if (!application_.store().ticket || application_.state() == State::done) stalls_.allow_reset();
  clocks_.table_lost();
  offsets_.table_lost(application_.store(), scenario_.peer.sack && scenario_.offer_sack);
  host_.filter().lose_table();
  ++outcome_.tables_lost;
  scheduler_.after(scheduler_.dice().between(0, 100), [this] { application_.wake(); });
}

void Simulation::crash(const Fault& fault) {
  if (application_.state() == State::down || application_.state() == State::done) return;
  // Until its first handshake is complete there is no session, and nothing repeats a lost segment.
  const Path& path = scenario_.path;
  const bool is_clean = path.jitter + path.loss_percent == 0 && blackout_until_ == 0;
  const bool is_opening =
      host_.filter().session() == nullptr && (!is_clean || next_fault_ < scenario_.faults.size());
  if (!application_.store().ticket && (scenario_.outbound || is_opening)) stalls_.allow_reset();
  // An owner that dies before it has adopted may have added output since the table was lost.
  if (outcome_.tables_lost != 0 && host_.filter().session() == nullptr) {
    offsets_.table_lost(application_.store(), scenario_.peer.sack && scenario_.offer_sack);
  }
  application_.crash(fault.duration);
  if (application_.roll_back(fault.rollback)) {
    offsets_.rolled_back(application_.store());
    stalls_.allow_reset();
    if (scenario_.loses_witness) {
      application_.lose_witness();
      offsets_.witness_lost();
    }
  }
}

void Simulation::inject(const Fault& fault) {
  scheduler_.trace("FAULT {} for {} ms", name(fault.kind), fault.duration);
  ++outcome_.faults;
  last_fault_step_ = outcome_.steps;
  last_fault_at_ = scheduler_.now();
  pace_.excuse_until(scheduler_.now() + fault.duration);
  if (fault.kind == Kind::slow_sync) pace_.excuse_until(kForever);
  switch (fault.kind) {
    case Kind::table_loss_and_crash:
      lose_table();
      return crash(fault);
    case Kind::crash:
      return crash(fault);
    case Kind::table_loss:
      return lose_table();
    case Kind::freeze:
      return application_.freeze(fault.duration);
    case Kind::slow_sync:
      return application_.slow_next_sync(fault.duration);
    case Kind::pause:
      return application_.pause(fault.duration);
    case Kind::peer_stops_reading:
      return terminal_.stop_reading(fault.duration);
    case Kind::daemon_absent:
      return host_.stop_daemon(fault.duration);
    case Kind::blackout:
      blackout_until_ = scheduler_.now() + fault.duration / 4;
      return;
    case Kind::peer_aborts:
      return terminal_.tcp().abort();
    case Kind::application_aborts:
      stalls_.allow_reset();
      return application_.abort();
  }
}

void Simulation::watch() {
  causes_.note();
  const Tcp& peer = terminal_.tcp();
  // Without the input copy, progress waits for the peer's timers.
  const bool is_calm = !has_lost_packets_ && scenario_.path.jitter == 0 && !is_leaping_ &&
                       outcome_.tables_lost == 0 && scenario_.chunk_room == kAmpleChunks &&
                       !scenario_.copies_race && !stalls_.may_reset();
  if (application_.state() != State::serving) pace_.excuse_until(scheduler_.now() + 1);
  if (is_calm) pace_.watch(scheduler_.now(), peer, application_.store().position);
  if (peer.failure() != Tcp::Failure::none && !std::exchange(saw_peer_fail_, true)) {
    // Nothing is promised to a peer that never had a connection.
    if (peer.is_connected()) stalls_.on_peer_failure(peer.failure(), is_impatient());
    outcome_.missed_reset = peer.is_connected() && peer.failure() == Tcp::Failure::timed_out &&
                            outcome_.tables_lost != 0 && !application_.store().ticket &&
                            host_.filter().session() == nullptr;
    stalls_.allow_reset();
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
  flush_peer();
  watch();
}

void Simulation::run_until(const std::function<bool()>& done, const char* what) {
  while (!done()) {
    if (scheduler_.now() > last_fault_at_ + kPatience) throw Violation("liveness: {}", what);
    step();
    const std::vector<Fault>& faults = scenario_.faults;
    while (!is_leaping_ && next_fault_ < faults.size() &&
           outcome_.steps - last_fault_step_ >= faults[next_fault_].after_steps) {
      inject(faults[next_fault_++]);
      flush_peer();
      watch();
    }
  }
}

// Moves gigabytes through the real protocol in a few huge segments.
void Simulation::carry_to_start() {
  Tcp& peer = terminal_.tcp();
  application_.limit_output(0);
  run_until([&] { return application_.store().ticket.has_value(); }, "no handshake");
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
    run_until([&] { return application_.store().position.output_begin == end; },
              "a leap of output is stuck");
  }
  is_leaping_ = false;
  last_fault_step_ = outcome_.steps;
  application_.limit_output(std::nullopt);
  application_.wake();
}

void Simulation::judge_end() {
  const Tcp& peer = terminal_.tcp();
  const Workload& input = scenario_.input;
  outcome_.met_blind_spot = offsets_.met_blind_spot();
  outcome_.splices = application_.splices();
  outcome_.finished = peer.failure() == Tcp::Failure::none && peer.is_gone() &&
                      application_.store().position.input == input.start + input.total;
  if (!outcome_.finished && !stalls_.may_reset()) {
    throw Violation("liveness: unfinished without a cause, reason {}",
                    static_cast<int>(application_.reason()));
  }
  if (const std::size_t chunks = host_.filter().chunks_in_use(); chunks != 0) {
    throw Violation("copy: {} chunks outlived the session", chunks);
  }
}

Outcome Simulation::run() {
  is_leaping_ = scenario_.input.start + scenario_.output.start != 0;
  application_.start();
  if (!scenario_.outbound) terminal_.tcp().connect();
  flush_peer();
  if (is_leaping_) carry_to_start();
  const Tcp& peer = terminal_.tcp();
  const auto is_over = [&] {
    if (peer.failure() != Tcp::Failure::none || offsets_.met_blind_spot()) return true;
    if (application_.state() == State::done && peer.is_gone()) return true;
    // With no entry and no ticket, the host cannot know of a peer that stays silent.
    const bool is_deleted = application_.state() == State::done && outcome_.tables_lost != 0;
    return (!application_.store().ticket || is_deleted) && host_.filter().session() == nullptr &&
           scheduler_.now() > last_fault_at_ + 3 * kHold &&
           peer.next_timer() > scheduler_.now() + kHold;
  };
  run_until(is_over, "neither finished nor reset");
  next_fault_ = scenario_.faults.size();
  run_until(
      [&] {
        application_.abort();
        return host_.filter().session() == nullptr;
      },
      "the entry is never forgotten");
  judge_end();
  return outcome_;
}

}  // namespace holdfast::simulation
