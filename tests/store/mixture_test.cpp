// Runs of records that overlap, after a crash or because one store was copied over another.
#include "fixture.hpp"

namespace holdfast::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Mixture : public StoreTest {
 protected:
  void file_records(int count, std::string_view text) {
    for (int i = 0; i < count; ++i) store->records().append(1, text);
    commit();
    checkpoint();
  }

  void copy_over(const Files& copy) {
    close();
    for (const auto& [name, bytes] : copy) set_file(name, bytes);
  }

  void expect_refusal_that_erases_nothing(const Files& real) {
    copy_over(real);
    EXPECT_THAT([&] { open(); }, testing::ThrowsMessage<Unusable>(HasSubstr("different records")));
    EXPECT_TRUE(on_disk("real"));
    EXPECT_THAT(files(), testing::Not(testing::Contains(testing::StartsWith("spent-"))));
  }
};

TEST_F(Mixture, WithAForkIsRefused) {
  open();
  commit();
  const Files backup = all_files();
  file_records(2, "real");
  const Files real = all_files();
  restore(backup);
  open();
  file_records(3, "fork");
  expect_refusal_that_erases_nothing(real);
}

TEST_F(Mixture, WithAnotherStoreIsRefused) {
  open();
  file_records(2, "real");
  const Files real = all_files();
  restore({});
  open();
  file_records(3, "other");
  expect_refusal_that_erases_nothing(real);
}

TEST_F(Mixture, OfADamagedFileAndALogLosesNoRecord) {
  open();
  for (const char* text : {"one", "two", "three"}) {
    store->records().append(1, text);
    commit();
  }
  const std::string name = records_name({.end = 3});
  Files killed;
  disk.before_each_change([&] {
    if (killed.empty() && exists(path / name)) killed = all_files();
  });
  checkpoint();
  disk.reset();
  const std::string sound = killed.at(name);
  for (std::size_t at = 0; at < sound.size() && !HasFailure(); ++at) {
    for (const std::string& damaged : {sound.substr(0, at), std::string(sound).replace(at, 1, "#"),
                                       std::string(sound).replace(0, at, at, '\0')}) {
      killed[name] = damaged;
      restore(killed);
      open();
      checkpoint();
      open();
      EXPECT_THAT(read_records(), ElementsAre("0:one", "1:two", "2:three")) << at;
    }
  }
}

TEST_F(Mixture, AStrayNameReleasesNoRecord) {
  open();
  file_records(2, "real");
  copy_over({{spent_name(1000), ""}});
  open();
  EXPECT_THAT(read_records(), ElementsAre("0:real", "1:real"));
}

}  // namespace
}  // namespace holdfast::store
