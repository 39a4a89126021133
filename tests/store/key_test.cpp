#include <set>

#include "fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const Key kFirst = key_of('a');
const Key kSecond = key_of('b');

class Encryption : public StoreTest {
 protected:
  // Puts a secret in each kind of place: a piece, a records file, an entry and a logged record.
  void fill() {
    open();
    change(1).state.assign("piece-secret" + std::string(1000, '.'));
    store->records().append(1, "filed-secret");
    commit();
    checkpoint();
    change(2).input.append("input-secret");
    change(2).output.append("output-secret");
    change(2).extras[kFirstExtra] = "extra-secret";
    store->records().append(1, "logged-secret");
    commit();
    commit();
    kept = contents();
    close();
  }

  void expect_whole() {
    open();
    EXPECT_EQ(contents(), kept);
    EXPECT_THAT(read_records(), ElementsAre("0:filed-secret", "1:logged-secret"));
  }

  Contents kept;
};

TEST_F(Encryption, LeavesNothingReadable) {
  keys = Keys(kFirst);
  fill();
  EXPECT_FALSE(on_disk("-secret"));
  expect_whole();
}

TEST_F(Encryption, AClearStoreIsRefusedWithoutLeaveWhateverIsForgedAroundIt) {
  fill();
  const Files clear = all_files();
  keys = Keys(kFirst);
  keys.refuse_clear_stores();
  const auto is_refused = ThrowsMessage<WrongKey>(HasSubstr("is not encrypted"));
  EXPECT_THAT([&] { open(); }, is_refused);

  auto header = load<BatchHeader>(file("log-0"));
  header.key = keys.current();
  header.checksum = checksum_of(header);
  set_file("log-0", file("log-0").replace(0, sizeof header, bytes_of(header)));
  EXPECT_THAT([&] { open(); }, is_refused);

  set_file("log-0", "");
  set_file("log-1", "");
  EXPECT_THAT([&] { open(); }, is_refused);  // For its records file.

  restore(clear);
  keys = Keys(kFirst);
  open();
  settle();
  keys.refuse_clear_stores();
  expect_whole();
}

TEST_F(Encryption, AMissingOrWrongKeyIsNamedAndChangesNothing) {
  keys = Keys(kFirst);
  fill();
  Files before = all_files();
  keys = {};
  EXPECT_THAT([&] { open(); }, ThrowsMessage<Unusable>(HasSubstr("no key was given")));
  keys = Keys(kSecond);
  EXPECT_THAT([&] { open(); }, ThrowsMessage<Unusable>(HasSubstr("give the old one too")));
  before["lease"] = file("lease");
  EXPECT_TRUE(all_files() == before);
}

TEST_F(Encryption, ARunningStoreMovesToAKeyAndOnToAnother) {
  limits.log_erasure = limits.erase_delay = 0ms;
  fill();
  keys = Keys(kFirst);
  open();
  settle();
  EXPECT_TRUE(eventually([&] { return !on_disk("-secret"); }));

  keys = Keys(kSecond, std::array{kFirst});
  open();
  settle();
  keys = Keys(kSecond);
  EXPECT_TRUE(eventually([&] {
    try {
      return read_store_id(lease->directory(), keys).has_value();
    } catch (const Unusable&) {
      return false;
    }
  }));
  expect_whole();
}

TEST_F(Encryption, AChangeWithRightChecksumsIsStillDamage) {
  keys = Keys(kFirst);
  fill();
  std::string log = file("log-1");
  const std::size_t batch = log.size() - (2 * kBlock);
  auto entry = load<Entry>(log, batch + sizeof(BatchHeader));
  ASSERT_EQ(entry.session, 2);
  entry.timer_ms = 1;
  entry.checksum =
      checksum_of(entry, log.substr(batch + entry.payload_offset, entry.payload_length));
  set_file("log-1", log.replace(batch + sizeof(BatchHeader), sizeof entry, bytes_of(entry)));
  open();
  ASSERT_EQ(found.damaged_entries, 1);
  EXPECT_FALSE(sessions.contains(2));
}

TEST_F(Encryption, AChangedHeaderReleasesNoRecord) {
  keys = Keys(kFirst);
  fill();
  const Files before = all_files();
  for (const KeyId key : {keys.current(), kNoKey}) {
    restore(before);
    std::string log = file("log-1");
    auto header = load<BatchHeader>(log, log.size() - kBlock);
    header.records_released = header.records_end;
    header.key = key;
    header.checksum = checksum_of(header);
    set_file("log-1", log.replace(log.size() - kBlock, sizeof header, bytes_of(header)));
    expect_whole();
  }
}

TEST_F(Encryption, ClearRecordsAmongEncryptedOnesAreRefused) {
  keys = Keys(kFirst);
  fill();
  set_file(records_name({.first = 0, .end = 5}), "");
  EXPECT_THAT([&] { open(); }, ThrowsMessage<Unusable>(HasSubstr("move it away")));
}

TEST_F(Encryption, TheSameChangeToARestoredStoreGivesOtherBytes) {
  keys = Keys(kFirst);
  fill();
  const Files before = all_files();
  std::set<std::string> ciphertexts;
  for (int i = 0; i < 10; ++i) {
    restore(before);
    open();
    store->records().append(1, std::string(16, '\0'));
    commit();
    const std::string batch = file("log-1").substr(before.at("log-1").size());
    ciphertexts.insert(
        batch.substr(load<BatchHeader>(batch).records_offset + sizeof(RecordHeader), 16));
  }
  EXPECT_EQ(ciphertexts.size(), 10);
}

TEST(Ciphers, BindTheirBytesToKeyPurposeAndContext) {
  Cipher cipher(Keys{kFirst}, "one");
  std::string encrypted = "text";
  cipher.encrypt(encrypted, 0, "here");
  std::string out;
  EXPECT_FALSE(cipher.decrypt(encrypted, "there", out));
  EXPECT_FALSE(Cipher(Keys{kFirst}, "two").decrypt(encrypted, "here", out));
  EXPECT_FALSE(Cipher(Keys{kSecond}, "one").decrypt(encrypted, "here", out));
  for (char& byte : encrypted) {
    byte ^= 1;
    EXPECT_FALSE(cipher.decrypt(encrypted, "here", out));
    byte ^= 1;
  }
  EXPECT_TRUE(Cipher(Keys{kFirst}, "one").decrypt(encrypted, "here", out));
  EXPECT_EQ(out, "text");
}

}  // namespace
}  // namespace holdfast::store
