#include "peers.hpp"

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
    terminal.sent_fin = true;
  } else {
    send_requests(terminal);
  }
}

void Peers::send_requests(Connection& terminal) {
  std::string bytes = terminal.sent.empty() || terminal.sent.ends_with('\n') ? "" : "\n";
  for (std::uint64_t left = dice_.one_in(5) ? 6 : 1; left > 0; --left) {
    const char request = kRequests[dice_.below(kRequests.size())];
    const std::uint64_t other = terminals_[dice_.below(terminals_.size())]->id;
    // Some are long, so that a batch has several sectors to tear.
    bytes += fmt::format("{}{:<{}}\n", request, other, dice_.one_in(10) ? 3000 : 1);
  }
  if (dice_.one_in(5)) bytes.pop_back();
  terminal.send(bytes);
}

void Peers::answer() {
  while (issuer_ != nullptr && issuer_has_read_ < issuer_->received.size()) {
    const std::size_t from = issuer_has_read_;
    issuer_has_read_ = issuer_->received.find('\n', from) + 1;
    const std::string request = issuer_->received.substr(from, issuer_has_read_ - from);
    answers_.emplace(machine::now() + dice_.up_to(2500ms), Answer{issuer_->id, "=" + request});
  }
  while (due() <= machine::now()) {
    const Answer next = answers_.extract(answers_.begin()).mapped();
    Connection& link = network_.connections.at(next.link);
    if (!link.error && !link.sent_fin) link.send(next.text);
  }
}

void Peers::all_leave() {
  for (Connection& peer : network_.connections | std::views::values) peer.sent_fin = true;
}

Connection& Peers::connect(bool upstream) {
  const std::uint64_t id = kFirstId + network_.connections.size();
  return network_.connections[id] = {.id = id, .upstream = upstream};
}

}  // namespace holdfast::simulated
