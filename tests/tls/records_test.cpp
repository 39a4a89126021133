// Records that no ordinary library sends.
#include <gtest/gtest.h>
#include <openssl/hmac.h>

#include "states.hpp"
#include "tls/leaky_failure.hpp"
#include "tls/record_cipher.hpp"

namespace holdfast::tls {
namespace {

using namespace std::literals;

constexpr auto kAlert = ContentType::alert;
constexpr auto kHandshake = ContentType::handshake;
constexpr auto kData = ContentType::data;
constexpr std::uint16_t kTls13 = 0x1301;
constexpr std::uint16_t kTls12 = 0xc02f;

std::string sealed(State& state, std::initializer_list<Content> contents) {
  StreamWindow records;
  for (const Content each : contents) RecordCipher(state).seal(each, records);
  return std::string(records.view());
}

// The data, followed by "!" if a record is bad or by "." for close_notify.
std::string opened(State state, std::string_view records) {
  StreamWindow clear;
  try {
    decrypt(state, records, clear);
  } catch (const std::runtime_error&) {
    clear.append("!");
  }
  return std::string(clear.view()) + (state.closed() ? "." : "");
}

std::string passed(const State& state, std::initializer_list<Content> contents) {
  State sender = state;
  return opened(state, sealed(sender, contents));
}

class Records : public testing::TestWithParam<std::uint16_t> {
 protected:
  const State start_ = state_for(GetParam());
  State sender_ = start_;
};

TEST_P(Records, GiveNothingIfAnyBitIsChanged) {
  const std::string record = sealed(sender_, {{kData, "debit"}});
  ASSERT_EQ(opened(start_, record), "debit");
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string changed = record + std::string(1 << 16, 0);  // Enough for any length.
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_EQ(opened(start_, changed), "!") << bit;
  }
}

TEST_P(Records, GiveNothingIfCutShort) {
  const std::string record = sealed(sender_, {{kData, "debit"}});
  for (std::size_t size = 0; size < record.size() - kHeaderSize; ++size) {
    std::string cut = record.substr(0, kHeaderSize + size);
    cut[4] = static_cast<char>(size);
    EXPECT_EQ(opened(start_, cut), "!") << size;
  }
}

TEST_P(Records, CannotBeRepeatedOrSkipped) {
  const std::string first = sealed(sender_, {{kData, "a"}});
  const std::string second = sealed(sender_, {{kData, "b"}});
  EXPECT_EQ(opened(start_, first + second), "ab");
  EXPECT_EQ(opened(start_, first + first), "a!");
  EXPECT_EQ(opened(start_, second), "!");
}

TEST_P(Records, HoldFromNothingTo16KiB) {
  const std::string longest(kLongestPlaintext, 0);
  EXPECT_EQ(passed(start_, {{kData, ""}, {kData, longest}}), longest);
  EXPECT_EQ(passed(start_, {{kData, longest + "x"}}), "!");
}

TEST_P(Records, EndInOrderOnlyWithCloseNotify) {
  EXPECT_EQ(passed(start_, {{kData, "a"}, {kAlert, "\1\0"sv}, {kData, "b"}}), "a.");
  EXPECT_EQ(passed(start_, {{kAlert, "\1\x5a"}, {kData, "a"}, {kAlert, "\1\0"sv}}), "a.");
  for (const auto alert : {"\2\x50"sv, "\1\x64"sv, "\1"sv, ""sv, "\1\0\1\0"sv}) {
    EXPECT_EQ(passed(start_, {{kData, "a"}, {kAlert, alert}, {kData, "b"}}), "a!");
  }
}

TEST_P(Records, MayHaveSeveralAlertsOnlyInTls12) {
  EXPECT_EQ(passed(start_, {{kAlert, "\1\x5a\1\0"sv}}), start_.tls13 ? "!" : ".");
  EXPECT_EQ(passed(start_, {{kAlert, "\1\x5a\2\x50"sv}}), "!");
}

TEST_P(Records, RefuseWhatCannotFollowAHandshake) {
  for (const Content each :
       {Content{ContentType{20}, "\1"}, Content{ContentType{24}, "\1\0"sv}, Content{kHandshake, ""},
        Content{kHandshake, "\1"}, Content{kHandshake, "\4\0\0\1x"sv},
        Content{kHandshake, "\0\0\0\0"sv}, Content{kHandshake, "\x18\0\0\1\2"sv}}) {
    EXPECT_EQ(passed(start_, {each}), "!");
  }
}

TEST_P(Records, NeverWrapTheirSequenceNumber) {
  sender_.sequence = UINT64_MAX;
  EXPECT_THROW(sealed(sender_, {{kData, "a"}}), std::runtime_error);
}

INSTANTIATE_TEST_SUITE_P(All, Records, testing::ValuesIn(kKindsOfSuite));

TEST(Tls13Records, MayBePaddedButNeedAType) {
  EXPECT_EQ(passed(state_for(kTls13), {{ContentType{}, "a\0\x17\0\0"sv}}), "a\0"sv);
  EXPECT_EQ(passed(state_for(kTls13), {{ContentType{}, "\0\0"sv}}), "!");
}

TEST(KeyUpdates, MayComeOneByteARecord) {
  State sender = state_for(kTls13);
  State receiver = sender;
  StreamWindow clear;
  std::string kept;
  for (const char byte : "\x18\0\0\1"sv) {
    kept += sealed(sender, {{kHandshake, {&byte, 1}}});
    EXPECT_EQ(decrypt(receiver, kept, clear).size, 0U);
  }
  kept += sealed(sender, {{kHandshake, "\1"}});
  sender.update_secret();
  kept += sealed(sender, {{kData, "a"}});
  const Decrypted found = decrypt(receiver, kept, clear);
  EXPECT_EQ(found.updates_requested, 1U);
  EXPECT_EQ(found.size, kept.size());
  EXPECT_EQ(clear.view(), "a");
}

TEST(KeyUpdates, AreRefusedIfInterruptedOrFollowedOrInTls12) {
  EXPECT_EQ(passed(state_for(kTls13), {{kHandshake, "\x18"}, {kData, "a"}}), "!");
  EXPECT_EQ(passed(state_for(kTls13), {{kHandshake, "\x18"}, {kAlert, "\1\0"sv}}), "!");
  EXPECT_EQ(passed(state_for(kTls13), {{kHandshake, "\x18\0\0\1\0\x18"sv}}), "!");
  EXPECT_EQ(passed(state_for(kTls12), {{kHandshake, "\x18\0\0\1\0"sv}}), "!");
}

TEST(KeyUpdates, AreSentBeforeAKeyIsWornOut) {
  State start = state_for(kTls13);
  start.sequence = (1 << 24) - 1;
  start.longest_plaintext = 1;
  State sender = start;
  StreamWindow records;
  encrypt(sender, {"abc"}, records);
  EXPECT_EQ(sender.sequence, 2U);
  EXPECT_EQ(opened(start, records.view()), "abc");
}

TEST(Clients, IgnoreTicketsAndOffersToRenegotiate) {
  EXPECT_EQ(passed(state_for(kTls13, Role::server),
                   {{kHandshake, "\4\0\0\1x\4\0"sv}, {kHandshake, "\0\2xy"sv}, {kData, "a"}}),
            "a");
  EXPECT_EQ(passed(state_for(kTls12, Role::server), {{kHandshake, "\0\0\0\0"sv}, {kData, "a"}}),
            "a");
}

TEST(Clients, RefuseAnEndlessTicket) {
  const State start = state_for(kTls13, Role::server);
  State sender = start;
  std::string records = sealed(sender, {{kHandshake, "\4\xff\xff\xff"}});
  for (int i = 0; i < 8; ++i) records += sealed(sender, {{kHandshake, std::string(1 << 14, 'x')}});
  EXPECT_EQ(opened(start, records), "!");
}

// These records are made with plain CBC and plain HMAC, as RFC 5246, section 6.2.3.2, has them.
class CbcRecords : public Records {
 protected:
  std::string padded(const std::string& data, std::size_t padding) {
    const Suite& suite = *sender_.suite;
    std::string covered = std::string(8, 0) + "\x17\3\3";
    put<std::uint16_t>(covered, data.size());
    covered += data;
    std::vector<std::uint8_t> mac(suite.mac.size);
    HMAC(EVP_get_digestbyname(suite.mac.name), sender_.keys().mac.data(),
         static_cast<int>(mac.size()), reinterpret_cast<std::uint8_t*>(covered.data()),
         covered.size(), mac.data(), nullptr);
    return std::string(suite.block_size, 'v') + data + std::string(text_of(mac)) +
           std::string(padding + 1, static_cast<char>(padding));
  }

  std::string encrypted(std::string body) {
    const Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher(EVP_CIPHER_CTX_new());
    const std::array<std::uint8_t, EVP_MAX_IV_LENGTH> iv{};
    auto* const bytes = reinterpret_cast<std::uint8_t*>(body.data());
    EVP_EncryptInit(cipher.get(), sender_.suite->cipher, sender_.keys().cipher.data(), iv.data());
    EVP_Cipher(cipher.get(), bytes, bytes, body.size());
    std::string record = "\x17\3\3";
    put<std::uint16_t>(record, body.size());
    return record + body;
  }

  void expect_silent_failure(const std::string& body) {
    State receiver = start_;
    StreamWindow clear;
    EXPECT_THROW(decrypt(receiver, encrypted(body), clear), LeakyFailure);
  }
};

TEST_P(CbcRecords, TakeAnyLengthOfPaddingIfEachByteIsRight) {
  const Suite& suite = *start_.suite;
  for (std::size_t padding = 0; padding <= UINT8_MAX; ++padding) {
    const std::string data((1024 - suite.mac.size - padding - 1) % suite.block_size, 'd');
    const std::string body = padded(data, padding);
    EXPECT_EQ(opened(start_, encrypted(body)), data);
    for (const std::size_t from_end : {std::size_t{0}, padding / 2, padding, padding + 1}) {
      std::string changed = body;
      changed[body.size() - 1 - from_end] ^= 1;
      expect_silent_failure(changed);
    }
  }
}

TEST_P(CbcRecords, RefusePaddingThatLeavesNoRoomForTheMac) {
  for (std::size_t size = 0; size <= 96; size += start_.suite->block_size) {
    for (int value = 0; value <= UINT8_MAX; ++value) {
      expect_silent_failure(std::string(size, static_cast<char>(value)));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(All, CbcRecords, testing::Values(0xc027, 0xc028, 0xc013, 0x000a));

}  // namespace
}  // namespace holdfast::tls
