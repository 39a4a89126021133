#include "daemon/datapath/layout.hpp"

#include <gtest/gtest.h>

namespace holdfast::daemon {
namespace {

TEST(Layout, DescribesTheStructsAsTheHostCompilerLaysThemOut) {
  const Fields& entry = own_layout().at("hf_sessions");
  EXPECT_EQ(entry.at("session.in.committed"),
            (Field{offsetof(filter::Entry, session.in.committed), 8, true}));
  EXPECT_EQ(entry.at("flow.peer.words"), (Field{offsetof(filter::Entry, flow.peer), 16, false}));
  EXPECT_EQ(entry.at("session.phase"), (Field{offsetof(filter::Entry, session.phase), 2, false}));
}

TEST(Layout, HasOnlyFieldsThatDoNotOverlap) {
  for (const auto& [name, record] : own_layout()) {
    std::map<u32, u32> ends;
    for (const auto& [path, field] : record) {
      EXPECT_TRUE(ends.emplace(field.offset, field.offset + field.size).second) << path;
    }
    u32 reached = 0;
    for (const auto& [begin, end] : ends) EXPECT_GE(begin, std::exchange(reached, end)) << name;
  }
}

struct Old {
  std::int16_t offset;
  u8 dropped;
  u8 flag;
  u32 count;
};
struct New {
  std::int64_t offset;
  u32 added;
  u8 count;
  u8 flag;
};

Fields old_record() {
  return {{"offset", {0, 2, true}}, {"dropped", {2, 1}}, {"flag", {3, 1}}, {"count", {4, 4}}};
}

Fields new_record() {
  return {{"offset", {0, 8, true}}, {"added", {8, 4}}, {"count", {12, 1}}, {"flag", {13, 1}}};
}

TEST(Converter, CarriesFieldsByNameInBothDirections) {
  const Old old{-2, 9, 1, 200};
  New next{};
  Converter(old_record(), new_record())(&old, &next);
  EXPECT_EQ(std::tuple(next.offset, next.added, next.count, next.flag), std::tuple(-2, 0, 200, 1));
  Old back{};
  Converter(new_record(), old_record())(&next, &back);
  EXPECT_EQ(std::tuple(back.offset, back.dropped, back.flag, back.count),
            std::tuple(-2, 0, 1, 200));
}

TEST(Converter, RefusesAValueThatDoesNotFit) {
  Old old{.count = 256};
  New next{};
  EXPECT_THROW(Converter(old_record(), new_record())(&old, &next), std::runtime_error);
  for (const std::int64_t offset : {32'768, -32'769}) {
    next = {.offset = offset};
    EXPECT_THROW(Converter(new_record(), old_record())(&next, &old), std::runtime_error) << offset;
  }
}

}  // namespace
}  // namespace holdfast::daemon
