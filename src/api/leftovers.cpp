#include "api/leftovers.hpp"

#include "ports/undelivered.hpp"

namespace holdfast::api {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMostInAll = std::uint64_t{16} << 20;
// A terminal whose few payments have met a bug stays far below this.
constexpr std::uint64_t kMostOfOneAddress = std::uint64_t{64} << 10;
constexpr auto kBetweenCounts = 1s;
constexpr auto kBetweenComplaints = 10s;

std::uint64_t size_under(std::string_view prefix, const engine::Rows& rows) {
  std::uint64_t size = 0;
  for (const auto* const row : rows.list(prefix)) size += row->key.size() + row->value.size();
  return size;
}

}  // namespace

void Leftovers::note_end(std::uint64_t connection, const Address& peer, const engine::Rows& rows) {
  const std::uint64_t size =
      rows.undelivered() == 0 ? 0 : size_under(ports::undelivered_prefix(connection), rows);
  if (size == 0) return;
  sources_[connection] = peer.ip;
  shares_[peer.ip] += size;
  if (sources_.size() > 2 * rows.undelivered()) count(rows);  // Most have been taken.
}

bool Leftovers::admits(const Address& peer, const engine::Engine& engine) {
  const auto is_over = [&] {
    const auto found = shares_.find(peer.ip);
    return found != shares_.end() && found->second > kMostOfOneAddress;
  };
  if (!is_over()) return true;
  const host::Time now = host::Clock::now();
  if (now >= count_at_) {
    count(engine.rows());
    count_at_ = now + kBetweenCounts;
  }
  if (total_ <= kMostInAll || !is_over()) return true;
  if (now >= complain_at_) {
    engine.options().log(
        "refusing {}: {} MiB of rows under {} wait to be settled, and its address left many",
        peer.to_string(), total_ >> 20, ports::kUndelivered);
    complain_at_ = now + kBetweenComplaints;
  }
  return false;
}

void Leftovers::count(const engine::Rows& rows) {
  total_ = size_under(ports::kUndelivered, rows);
  shares_.clear();
  std::erase_if(sources_, [&](const auto& source) {
    const std::uint64_t size = size_under(ports::undelivered_prefix(source.first), rows);
    if (size > 0) shares_[source.second] += size;
    return size == 0;
  });
}

}  // namespace holdfast::api
