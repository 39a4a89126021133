#include "peers.hpp"

#include <algorithm>
#include <array>
#include <ranges>

#include "holdfast/error.hpp"

namespace holdfast::simulated {
namespace {

constexpr std::uint64_t kFirstId = 100;
constexpr std::size_t kMostTerminals = 4;
constexpr std::string_view kRequests =
    "eeeeeeeeeeeeeeppppppppppppppppppppprrrrrrrrrrrrnnnnnnnnnttttkkca!";

}  // namespace

void Peers::act() {
  std::erase_if(terminals_, [](const Connection* each) { return each->error || each->sent_fin; });
  if (issuer_ == nullptr || issuer_->error) {
    issuer_ = &connect(true);
    issuer_has_read_ = 0;
  }
  if (dice_.one_in(150)) issuer_->end(Errc::reset_by_peer);
  if (dice_.one_in(150)) issuer_->send("!\n");
  if (terminals_.size() <= dice_.below(kMostTerminals)) terminals_.push_back(&connect(false));
  Connection& terminal = *terminals_[dice_.below(terminals_.size())];
  if (dice_.one_in(20)) {
    terminal.end(Errc::reset_by_peer);
  } else if (dice_.one_in(terminal.received_fin ? 2 : 20)) {
    terminal.sent_fin = !terminal.sender || terminal.sender->is_drained();
  } else {
    send_requests(terminal);
  }
}

void Peers::send_requests(Connection& terminal) {
  const std::string& written = terminal.written();
  std::string bytes = written.empty() || written.ends_with('\n') ? "" : "\n";
  for (std::uint64_t left = dice_.one_in(5) ? 6 : 1; left > 0; --left) {
    const char request = kRequests[dice_.below(kRequests.size())];
    const std::uint64_t other = terminals_[dice_.below(terminals_.size())]->id;
    // Some are long, so that a batch has several sectors to tear.
    bytes += fmt::format("{}{:<{}}\n", request, other, dice_.one_in(10) ? 3000 : 1);
  }
  if (dice_.one_in(5)) bytes.pop_back();
  terminal.send(bytes);
}

Time Peers::due() const {
  Time due = answers_.empty() ? kNever : answers_.begin()->first;
  for (const Connection& peer : network_.connections | std::views::values) {
    if (peer.sender) due = std::min(due, peer.sender->due());
  }
  return due;
}

void Peers::answer() {
  for (Connection& peer : network_.connections | std::views::values) {
    if (peer.sender) peer.sender->step();
  }
  while (issuer_ != nullptr && issuer_has_read_ < issuer_->received.size()) {
    const std::size_t from = issuer_has_read_;
    issuer_has_read_ = issuer_->received.find('\n', from) + 1;
    const std::string request = issuer_->received.substr(from, issuer_has_read_ - from);
    answers_.emplace(machine::now() + dice_.up_to(2500ms), Answer{issuer_->id, "=" + request});
  }
  while (!answers_.empty() && answers_.begin()->first <= machine::now()) {
    const Answer next = answers_.extract(answers_.begin()).mapped();
    Connection& link = network_.connections.at(next.link);
    if (link.error || link.sent_fin) continue;
    if (link.sender && dice_.one_in(2)) link.send(fmt::format("{:<3000}\n", 'n'));
    link.send(next.text);
  }
}

void Peers::all_leave() {
  for (Connection& peer : network_.connections | std::views::values) peer.sent_fin = true;
}

Connection& Peers::connect(bool upstream) {
  const std::uint64_t id = kFirstId + network_.connections.size();
  Connection& peer = network_.connections[id] = {.id = id, .upstream = upstream};
  if (!network_.has_senders) return peer;
  // The terminals of an address share a path. Only the issuer's can be narrow.
  const std::uint8_t address = upstream ? 0 : 1 + dice_.below(2);
  Sender::Path path{.delay = address == 1 ? 1ms : 100ms};
  if (upstream) {
    path = {.delay = std::array{1ms, 40ms, 350ms}[dice_.below(3)],
            .per_byte = std::array{0us, 4us, 125us}[dice_.below(3)],
            .window = std::array{3000U, 15'000U}[dice_.below(2)]};
  }
  path.has_timestamps = !dice_.one_in(3);
  path.between_answers = dice_.one_in(2) ? 500ms : 0ms;
  peer.sender = std::make_unique<Sender>(peer, address, path);
  return peer;
}

}  // namespace holdfast::simulated
