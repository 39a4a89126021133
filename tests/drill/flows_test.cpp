#include "rig/flows.hpp"

#include <gmock/gmock.h>

#include <set>

namespace drill {
namespace {

Scenario behind(std::uint32_t addresses, std::uint32_t sessions = 1) {
  return {.addresses = addresses, .classes{{.name = "a", .count = sessions}}};
}

TEST(Flows, EachSourceNamesItsFlow) {
  for (const std::uint32_t shared : {0, 1, 4, 250}) {
    const Flows flows(behind(shared));
    std::set<std::string> sources;
    std::set<std::pair<int, int>> addresses;
    for (std::uint32_t i = 0; i < 3000; ++i) {
      const Flow flow = flows.open(i % 3, i / 3);
      const holdfast::Address source = source_of(flow, false, shared);
      ASSERT_EQ(flow.class_index, i % 3);
      ASSERT_EQ(flows.find(source.ip[14], source.ip[15], source.port)->key(), flow.key());
      sources.insert(source.to_string());
      addresses.emplace(source.ip[14], source.ip[15]);
    }
    EXPECT_EQ(sources.size(), 3000U);
    EXPECT_EQ(addresses.size(), shared != 0 ? shared : 3 * kHostsPerClass);
  }
}

TEST(Flows, NoPortIsUsedTwice) {
  const auto runs_out =
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("gives 64512 ports"));
  EXPECT_THAT([] { return Flows(behind(1, kPortsPerAddress + 1)); }, runs_out);
  const Flows flows(behind(1));
  for (std::uint32_t i = 0; i < kPortsPerAddress; ++i) std::ignore = flows.open(0, i);
  EXPECT_THAT([&] { return flows.open(1, 0); }, runs_out);
}

}  // namespace
}  // namespace drill
