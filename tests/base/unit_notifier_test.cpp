#include "client/unit_notifier.hpp"

#include <gtest/gtest.h>

#include <cstdlib>

// The linker puts it in the place of secure_getenv(), which answers so after `setcap`.
char* hide_variable(const char* name) asm("__wrap_secure_getenv");
char* hide_variable(const char* /*name*/) { return nullptr; }

namespace holdfast::client {
namespace {

TEST(UnitNotifier, HearsItsUnitAlthoughTheProgramHasACapability) {
  ASSERT_EQ(setenv("HOLDFAST_NOTIFY", "1", 1), 0);  // NOLINT(concurrency-mt-unsafe)
  EXPECT_TRUE(unit_asks_for_notices());
}

}  // namespace
}  // namespace holdfast::client
