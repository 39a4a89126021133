#include "rig/cores.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace drill {
namespace {

Cores range(int first, int count) {
  Cores cores(static_cast<std::size_t>(count));
  std::iota(cores.begin(), cores.end(), first);
  return cores;
}

TEST(Cores, ASpareCoreGetsNoWorkButIsStillTheGateways) {
  const CorePlan plan = CorePlan::divide(range(0, 32), 1);
  EXPECT_EQ(plan.rig, range(0, 16));
  EXPECT_EQ(plan.gateway, range(16, 16));
  EXPECT_EQ(plan.working, range(16, 15));
}

TEST(Cores, TheRigGetsWhatTheGatewayMayNotHave) {
  const CorePlan plan = CorePlan::divide(range(0, 32), 0, 4);
  EXPECT_EQ(plan.rig, range(0, 28));
  EXPECT_EQ(plan.gateway, range(28, 4));
}

TEST(Cores, ASmallMachineHasNoneToSpare) {
  EXPECT_EQ(CorePlan::divide(range(0, 8), 1).working, range(4, 4));
  EXPECT_EQ(CorePlan::divide(range(0, 2), 1).working, range(0, 2));
}

}  // namespace
}  // namespace drill
