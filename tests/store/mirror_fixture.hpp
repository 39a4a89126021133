#pragma once

#include "fixture.hpp"

namespace holdfast::store {

// A store with a mirror beside it.
class MirrorTest : public StoreTest {
 protected:
  MirrorTest() { mirror = root / "twin"; }

  // Leaves sessions in the log and in pieces, and records in the log and in a file.
  void fill() {
    open();
    change(1).state.assign("in-a-piece" + std::string(2000, '.'));
    change(2).state.assign("in-another-piece" + std::string(2000, '.'));
    append("first-in-a-file");
    append("second-in-a-file");
    commit();
    checkpoint();
    change(3).input.append("first-in-a-log");
    change(4).input.append("second-in-a-log");
    append("record-in-a-log");
    commit();
    pay("in-the-last-batch");
  }

  void append(const std::string& text) {
    records.push_back(std::to_string(store->records().end()) + ":" + text);
    store->records().append(1, text);
  }

  void pay(const std::string& text) {
    change(5).input.append(text);
    append(text);
    commit();
    acknowledged = contents();
  }

  void expect_everything(Follower* follower = nullptr) {
    open(follower);
    EXPECT_FALSE(found.is_damaged());
    EXPECT_TRUE(contents() == acknowledged);
    // No release may reach the disk, since the next check wants the records again.
    store->records().release(0, true);
    EXPECT_EQ(read_records(), records);
  }

  void expect_everything_in_each_copy(Follower* follower = nullptr) {
    expect_everything(follower);
    EXPECT_FALSE(store->lacks_copy());
    close();
    const std::array copies{all_files(path), all_files(mirror)};
    for (const Files& copy : copies) {
      restore(copy);
      std::filesystem::remove_all(mirror);
      expect_everything();
    }
  }

  // With no opening in between, which would repair it.
  void expect_everything_in(const std::filesystem::path& copy) {
    close();
    restore(all_files(copy));
    remove_all(mirror);
    expect_everything();
  }

  // As the loop of an idle server does.
  bool idle_until(const std::function<bool()>& condition) {
    return eventually([&] {
      store->notice_failure();
      settle();
      return condition();
    });
  }
  bool says(const std::string& words) {
    std::string said;
    return idle_until([&] {
      for (const std::string& notice : store->take_notices()) said += notice;
      return said.find(words) != std::string::npos;
    });
  }

  // As release 0.4.0 would.
  void open_without_mirror() {
    const std::filesystem::path kept = std::exchange(mirror, {});
    open();
    mirror = kept;
  }

  static void spoil(const std::filesystem::path& copy, std::string_view text) {
    int places = 0;
    for (const auto& [name, bytes] : all_files(copy)) {
      for (std::size_t at = 0; (at = bytes.find(text, at)) != std::string::npos; ++at, ++places) {
        write_at(open_file(AT_FDCWD, copy / name, O_WRONLY).get(), "#", at);
      }
    }
    EXPECT_GT(places, 0) << text;
  }

  // Without the leases, which a mere attempt changes.
  [[nodiscard]] std::array<Files, 2> data() const {
    std::array copies{all_files(path), all_files(mirror)};
    for (Files& copy : copies) copy.erase("lease");
    return copies;
  }

  Contents acknowledged;
  std::vector<std::string> records;
};

// The same test with the harm done to the directory, and then to the mirror.
class EitherCopy : public MirrorTest, public testing::WithParamInterface<bool> {
 protected:
  [[nodiscard]] const std::filesystem::path& harmed() const { return GetParam() ? mirror : path; }
  [[nodiscard]] const std::filesystem::path& spared() const { return GetParam() ? path : mirror; }
};

}  // namespace holdfast::store
