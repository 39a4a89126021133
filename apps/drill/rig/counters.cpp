#include "rig/counters.hpp"

#include <algorithm>
#include <iterator>
#include <sstream>
#include <vector>

#include "read_file.hpp"

namespace drill {
namespace {

std::vector<std::string> words_of(const std::string& line) {
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

}  // namespace

// Both files alternate a line of names with a line of values.
void add_tcp_counters(const Namespace& space, TcpCounters& totals) {
  static const std::map<std::string, std::string> wanted{
      {"OutSegs", "segments"},
      {"RetransSegs", "retransmitted"},
      {"TCPTimeouts", "timeouts"},
      {"TCPLossProbes", "loss_probes"},
      {"TCPDSACKRecv", "reported_spurious"},
      {"TCPToZeroWindowAdv", "zero_windows_sent"},
      {"TCPWinProbe", "window_probes"},
      {"InCsumErrors", "checksum_errors"}};
  std::istringstream text(space.inside([] {
    return read_file("/proc/thread-self/net/snmp") + read_file("/proc/thread-self/net/netstat");
  }));
  for (std::string head, body; std::getline(text, head) && std::getline(text, body);) {
    if (!head.starts_with("Tcp")) continue;
    const std::vector<std::string> names = words_of(head);
    const std::vector<std::string> values = words_of(body);
    for (std::size_t i = 0; i < std::min(names.size(), values.size()); ++i) {
      if (wanted.contains(names[i])) totals[wanted.at(names[i])] += std::stoll(values[i]);
    }
  }
}

std::int64_t transmit_drops(const Namespace& space) {
  constexpr std::size_t kDropColumn = 11;
  const std::string table = space.inside([] { return read_file("/proc/thread-self/net/dev"); });
  return std::stoll(words_of(table.substr(table.find("wan:") + 4)).at(kDropColumn));
}

TcpCounters difference(TcpCounters later, const TcpCounters& earlier) {
  for (const auto& [name, value] : earlier) later[name] -= value;
  return later;
}

}  // namespace drill
