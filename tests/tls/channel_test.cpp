// A Channel against OpenSSL, in memory, with a crash or a rollback at any point.
#include "tls/channel.hpp"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <optional>
#include <random>

#include "run/certificate.hpp"
#include "tls/exit_gate.hpp"
#include "tls/files.hpp"

namespace {
std::chrono::steady_clock::time_point time_now;
}  // namespace

// The linker puts it in the place of the steady clock.
std::chrono::steady_clock::time_point tell_time() asm(
    "__wrap__ZNSt6chrono3_V212steady_clock3nowEv");
std::chrono::steady_clock::time_point tell_time() { return time_now; }

namespace holdfast::tls {
namespace {

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

struct Identity {
  Identity() { drill::write_certificate(file, key_file); }
  ~Identity() {
    unlink(file.c_str());
    unlink(key_file.c_str());
  }

  std::string file = testing::TempDir() + "holdfast-" + std::to_string(getpid()) + ".pem";
  std::string key_file = file + ".key";
};

class Channels : public testing::TestWithParam<std::tuple<Role, int>> {
 protected:
  void SetUp() override {
    const auto [role, version] = GetParam();
    SSL_CTX_set_max_proto_version(context_.get(), version);
    SSL_CTX_use_certificate_chain_file(context_.get(), identity_.file.c_str());
    SSL_CTX_use_PrivateKey_file(context_.get(), identity_.key_file.c_str(), SSL_FILETYPE_PEM);
    peer_.reset(SSL_new(context_.get()));
    SSL_set_bio(peer(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    role == Role::server ? SSL_set_connect_state(peer()) : SSL_set_accept_state(peer());
    // A server's tickets hold this data, and then span several records.
    SSL_set_max_send_fragment(peer(), 512);
    const auto pad_ticket = [](SSL* ssl, void*) {
      return SSL_SESSION_set1_ticket_appdata(SSL_get_session(ssl), std::string(900, 0).data(), 900);
    };
    SSL_CTX_set_session_ticket_cb(context_.get(), pad_ticket, nullptr, nullptr);

    const Tls tls = role == Role::server ? Tls::server({identity_.file, identity_.key_file})
                                         : Tls::client({.authorities = identity_.file,
                                                        .server_name = "CN=gateway.example",
                                                        .assume_acceptance = assumes_acceptance_});
    channel_.emplace(tls.config(), Address{}, input_, output_);
    for (int flight = 0; flight < 4; ++flight) {
      advance_peer(flight);
      ASSERT_TRUE(channel_->established() || deliver(SIZE_MAX)) << channel_->failure();
      release();
    }
    ASSERT_TRUE(channel_->established());
  }

  virtual void advance_peer(int /*flight*/) { SSL_do_handshake(peer()); }
  [[nodiscard]] SSL* peer() const { return peer_.get(); }

  bool deliver(std::size_t most) {
    std::string bytes(std::min(most, BIO_ctrl_pending(SSL_get_wbio(peer()))), 0);
    BIO_read(SSL_get_wbio(peer()), bytes.data(), static_cast<int>(bytes.size()));
    input_.append(bytes);
    return channel_->receive();
  }

  // Saves the session, and lets the peer have the output.
  void release() {
    EXPECT_TRUE(channel_->seal());
    channel_->drop_input_before(consumed_);
    channel_->save(consumed_, saved_);
    channel_->confirm(output_.end());
    BIO_write(SSL_get_rbio(peer()), output_.view().data(), static_cast<int>(output_.size()));
    output_.drop_before(output_.end());
  }

  void crash() {
    release();
    channel_.emplace(SavedChannel{.state = saved_, .verdict = channel_->verdict()}, input_,
                     output_);
    EXPECT_EQ(channel_->failure(), "");
    EXPECT_EQ(channel_->loaded_offset(), consumed_);
  }

  std::string heard_by_peer() {
    std::string heard;
    std::array<char, 4096> buffer{};
    for (int count = 0; (count = SSL_read(peer(), buffer.data(), buffer.size())) > 0;) {
      heard.append(buffer.data(), count);
    }
    return heard;
  }

  Identity identity_;
  Owned<SSL_CTX> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  Owned<SSL> peer_{nullptr, SSL_free};
  StreamWindow input_;
  StreamWindow output_;
  std::optional<Channel> channel_;
  std::uint64_t consumed_ = 0;
  std::string saved_;
  bool assumes_acceptance_ = false;
};

TEST_P(Channels, EchoExactlyThroughCrashesAndRollbacks) {
  std::mt19937 random(1);
  std::string said;
  std::string heard;
  const auto echo = [&](std::size_t most) {
    const std::string_view part = channel_->input(consumed_).substr(0, most);
    channel_->send(part);
    consumed_ += part.size();
  };
  for (int step = 0; step < 4000; ++step) {
    switch (random() % 7) {
      case 0: {
        std::string bytes(1 + (random() % 2000), 0);
        std::ranges::generate(bytes, std::ref(random));
        ASSERT_GT(SSL_write(peer(), bytes.data(), static_cast<int>(bytes.size())), 0);
        said += bytes;
        break;
      }
      case 1:
      case 2:
        ASSERT_TRUE(deliver(random() % 1200)) << channel_->failure();
        break;
      case 3:
        echo(random() % 3000);
        break;
      case 4: {
        const std::uint64_t before = channel_->sent();
        channel_->send("never sent");
        if (random() % 2 == 0) channel_->end_output();
        if (random() % 2 == 0) channel_->seal();
        channel_->roll_back(before);
        break;
      }
      case 5:
        if (SSL_version(peer()) == TLS1_3_VERSION && random() % 8 == 0) {
          SSL_key_update(peer(), SSL_KEY_UPDATE_REQUESTED);
          SSL_do_handshake(peer());
        }
        break;
      default:
        random() % 2 == 0 ? crash() : release();
        heard += heard_by_peer();
    }
  }
  SSL_shutdown(peer());
  ASSERT_TRUE(deliver(SIZE_MAX));
  crash();
  EXPECT_TRUE(channel_->has_close_notify());
  echo(SIZE_MAX);
  channel_->end_output();
  crash();
  EXPECT_TRUE(heard + heard_by_peer() == said);
  EXPECT_NE(SSL_get_shutdown(peer()) & SSL_RECEIVED_SHUTDOWN, 0);
  EXPECT_TRUE(input_.empty());
}

TEST_P(Channels, SurviveACrashAfterEachByte) {
  SSL_write(peer(), "debit", 5);
  while (BIO_ctrl_pending(SSL_get_wbio(peer())) > 0) {
    ASSERT_TRUE(deliver(1)) << channel_->failure();
    crash();
  }
  EXPECT_EQ(channel_->input(0), "debit");
}

TEST_P(Channels, RefuseAnAlertInClearText) {
  ASSERT_TRUE(deliver(SIZE_MAX));
  input_.append(std::string_view("\x15\3\3\0\2\1\0", 7));
  EXPECT_FALSE(deliver(0));
  EXPECT_FALSE(channel_->has_close_notify());
}

TEST_P(Channels, RefuseARecordWhoseTypeWasChanged) {
  ASSERT_TRUE(deliver(SIZE_MAX));
  SSL_write(peer(), "debit", 5);
  char type = 0;
  BIO_read(SSL_get_wbio(peer()), &type, 1);
  input_.append("\x18");
  EXPECT_FALSE(deliver(SIZE_MAX));
}

using PaddedChannels = Channels;

TEST_P(PaddedChannels, AskThePeerToWaitUntilTheirDataIsConsumed) {
  SSL_set_block_padding(peer(), 512);
  while (!channel_->is_bloated()) {
    ASSERT_EQ(SSL_write(peer(), "x", 1), 1);
    ASSERT_LT(input_.size(), 3U << 20);
    ASSERT_TRUE(deliver(SIZE_MAX)) << channel_->failure();
  }
  consumed_ = channel_->input(0).size();
  release();
  EXPECT_FALSE(channel_->is_bloated());
}

TEST_P(PaddedChannels, DropConsumedRecordsThatWereLoadedTogether) {
  SSL_set_block_padding(peer(), 512);
  for (int i = 0; i < 4000; ++i) SSL_write(peer(), "x", 1);
  ASSERT_TRUE(deliver(SIZE_MAX));
  crash();
  ASSERT_EQ(channel_->input(0).size(), 4000U);
  consumed_ = 3999;
  release();
  EXPECT_FALSE(channel_->is_bloated());
}

using Tls13Channels = Channels;

TEST_P(Tls13Channels, AnswerASecondKeyUpdateAfterACrash) {
  for (int request = 0; request < 2; ++request) {
    constexpr std::size_t kRecordOfOneByte = 23;
    SSL_write(peer(), "?", 1);
    SSL_key_update(peer(), SSL_KEY_UPDATE_REQUESTED);
    SSL_do_handshake(peer());
    ASSERT_TRUE(deliver(SIZE_MAX));
    crash();
    channel_->send("!");
    ASSERT_TRUE(channel_->seal());
    EXPECT_GT(output_.size(), kRecordOfOneByte);
    release();
    EXPECT_EQ(heard_by_peer(), "!");
  }
}

TEST_P(Tls13Channels, AnswerOnlyAKeyUpdateThatAsksForIt) {
  for (const int kind : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    constexpr std::size_t kRecordOfOneByte = 23;
    SSL_key_update(peer(), kind);
    SSL_write(peer(), "?", 1);
    ASSERT_TRUE(deliver(SIZE_MAX)) << channel_->failure();
    channel_->send("!");
    ASSERT_TRUE(channel_->seal());
    EXPECT_EQ(output_.size() > kRecordOfOneByte, kind == SSL_KEY_UPDATE_REQUESTED);
    crash();
    EXPECT_EQ(heard_by_peer(), "!");
  }
}

TEST_P(Channels, TellWhetherAnyDataPrecedesCloseNotify) {
  channel_->send("x");
  ASSERT_TRUE(channel_->seal());
  const std::uint64_t end_of_data = output_.end();
  EXPECT_FALSE(channel_->only_close_notify_from(end_of_data));
  channel_->end_output();
  ASSERT_TRUE(channel_->seal());
  for (std::uint64_t at = output_.begin(); at <= output_.end(); ++at) {
    EXPECT_EQ(channel_->only_close_notify_from(at), at >= end_of_data);
  }
}

TEST_P(Channels, MayBeRefusedOnlyAsATls13ClientThatHasHeardNothing) {
  EXPECT_EQ(channel_->may_be_refused(), GetParam() == std::tuple(Role::client, TLS1_3_VERSION));
  SSL_write(peer(), "x", 1);
  ASSERT_TRUE(deliver(SIZE_MAX));
  EXPECT_FALSE(channel_->may_be_refused());
}

// The server asks for a certificate, and sends no ticket.
class AskedChannels : public Channels {
 protected:
  AskedChannels() {
    SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_CTX_set_num_tickets(context_.get(), 0);
  }

  bool may_be_refused_after_data() {
    SSL_write(peer(), "x", 1);
    EXPECT_TRUE(deliver(SIZE_MAX));
    return channel_->may_be_refused();
  }
};

// The server never reads what we send.
TEST_P(AskedChannels, MayBeRefusedWhateverTheServerSaysOrAcknowledgesWithoutATicket) {
  for (int round = 0; round < 5; ++round) {
    channel_->send("pay");
    crash();
    time_now += std::chrono::hours(1);
    EXPECT_TRUE(may_be_refused_after_data());
  }
  EXPECT_TRUE(channel_->may_be_refused(std::uint64_t{1} << 30));
}

TEST_P(AskedChannels, AskForAKeyUpdateOnceTheServerHasTalked) {
  for (const bool is_in_doubt : {true, false}) {
    channel_->send("pay");
    crash();
    EXPECT_EQ(heard_by_peer(), "pay");
    EXPECT_EQ(may_be_refused_after_data(), is_in_doubt);
  }
}

TEST_P(AskedChannels, AskNothingIfNoOutputIsKeptForTheVerdict) {
  constexpr std::size_t kRecordOfOneByte = 23;
  channel_->forgo_proof();
  EXPECT_TRUE(may_be_refused_after_data());
  channel_->send("!");
  ASSERT_TRUE(channel_->seal());
  EXPECT_EQ(output_.size(), kRecordOfOneByte);
}

TEST_P(AskedChannels, AreAcceptedByAFinOnlyIfItFollowsData) {
  channel_->note_fin();
  EXPECT_TRUE(may_be_refused_after_data());
  channel_->note_fin();
  EXPECT_FALSE(channel_->may_be_refused());
}

TEST_P(AskedChannels, TakeNoKeyUpdateAsASignUnlessTheyHaveAskedForIt) {
  ASSERT_EQ(SSL_do_handshake(peer()), 1);
  ASSERT_EQ(SSL_key_update(peer(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
  EXPECT_TRUE(may_be_refused_after_data());
}

TEST_P(AskedChannels, AreAcceptedOnlyByDataThatFollowsTheTicket) {
  SSL_write(peer(), "greeting", 8);
  ASSERT_EQ(SSL_new_session_ticket(peer()), 1);
  SSL_do_handshake(peer());
  ASSERT_TRUE(deliver(SIZE_MAX));
  EXPECT_EQ(channel_->verdict(), Verdict::awaits_data);
  crash();  // The successor decrypts the greeting again.
  EXPECT_TRUE(channel_->may_be_refused());
  EXPECT_FALSE(may_be_refused_after_data());
}

// It finishes its handshake, tickets and all, and judges the certificate only then, as nginx does.
class LateJudges : public AskedChannels {
 protected:
  LateJudges() { SSL_CTX_set_num_tickets(context_.get(), 2); }
};

TEST_P(LateJudges, HaveNotAcceptedUsByTicketsSilenceOrCloseNotify) {
  ASSERT_TRUE(deliver(SIZE_MAX));
  channel_->send("pay");
  crash();
  time_now += std::chrono::hours(1);
  EXPECT_TRUE(channel_->may_be_refused(std::uint64_t{1} << 30));
  SSL_shutdown(peer());
  ASSERT_TRUE(deliver(SIZE_MAX));
  crash();
  EXPECT_TRUE(channel_->has_close_notify() && channel_->may_be_refused());
}

TEST_P(LateJudges, HaveAcceptedUsByTheirFirstData) {
  ASSERT_TRUE(deliver(SIZE_MAX));
  crash();
  EXPECT_FALSE(may_be_refused_after_data());
  crash();
  EXPECT_FALSE(channel_->may_be_refused());
}

class TrustedJudges : public LateJudges {
 protected:
  TrustedJudges() { assumes_acceptance_ = true; }
};

TEST_P(TrustedJudges, HaveAcceptedUsByTheirHandshake) {
  ASSERT_TRUE(deliver(SIZE_MAX));
  EXPECT_FALSE(channel_->may_be_refused());
}

// It also sends data behind its Finished, and reads no further by itself.
class EarlyTalkers : public AskedChannels {
 protected:
  void advance_peer(int flight) override {
    if (flight != 1) return;
    char byte = 0;
    std::size_t count = 0;
    ASSERT_EQ(SSL_read_early_data(peer(), &byte, 1, &count), SSL_READ_EARLY_DATA_FINISH);
    talk();
  }
  void talk() {
    std::size_t count = 0;
    ASSERT_EQ(SSL_write_early_data(peer(), "x", 1, &count), 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Client, EarlyTalkers,
                         testing::Values(std::tuple(Role::client, TLS1_3_VERSION)));

TEST_P(EarlyTalkers, AreInDoubtHoweverLongTheyTalkUntilTheyAnswerAKeyUpdate) {
  for (int round = 0; round < 4; ++round) {
    channel_->send("pay");
    release();
    time_now += std::chrono::seconds(20);
    talk();
    ASSERT_TRUE(deliver(SIZE_MAX));
    ASSERT_TRUE(channel_->may_be_refused());
  }
  EXPECT_EQ(heard_by_peer(), "paypaypaypay");
  EXPECT_FALSE(may_be_refused_after_data());
}

TEST(Credentials, MayHaveAnyByteInABundlesName) {
  const Identity identity;
  std::ofstream(identity.file, std::ios::app) << "    friendlyName: Bank Zl\5ski\n";
  EXPECT_NO_THROW(Tls::server({identity.file, identity.key_file}));
}

TEST(Credentials, AreReadAgainAfterACopyThatKeepsTheirSizeAndDate) {
  const Identity identity;
  const ExitGate gate;
  Files files;
  files.at(identity.file);
  EXPECT_FALSE(files.renew(identity.file));
  const auto date = std::filesystem::last_write_time(identity.file);
  const auto changed_at = [&] {
    struct stat status{};
    stat(identity.file.c_str(), &status);
    return std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  };
  for (const auto before = changed_at();
       changed_at() == before;) {  // The kernel's clock is coarse.
    std::fstream(identity.file) << "-----BEGIN";
    std::filesystem::last_write_time(identity.file, date);
  }
  EXPECT_TRUE(files.renew(identity.file));
}

TEST_P(Channels, RefuseAStateThatIsCutOrFromALaterRelease) {
  for (std::size_t size = 3; size < saved_.size(); ++size) {
    EXPECT_THROW(Channel({saved_.substr(0, size)}, input_, output_), std::runtime_error);
  }
  ++saved_[0];
  EXPECT_THROW(Channel({saved_}, input_, output_), std::runtime_error);
}

INSTANTIATE_TEST_SUITE_P(All, Channels,
                         testing::Combine(testing::Values(Role::server, Role::client),
                                          testing::Values(TLS1_2_VERSION, TLS1_3_VERSION)));
INSTANTIATE_TEST_SUITE_P(All, Tls13Channels,
                         testing::Combine(testing::Values(Role::server, Role::client),
                                          testing::Values(TLS1_3_VERSION)));
INSTANTIATE_TEST_SUITE_P(All, AskedChannels,
                         testing::Values(std::tuple(Role::client, TLS1_3_VERSION)));
INSTANTIATE_TEST_SUITE_P(All, LateJudges,
                         testing::Combine(testing::Values(Role::client),
                                          testing::Values(TLS1_2_VERSION, TLS1_3_VERSION)));
INSTANTIATE_TEST_SUITE_P(All, TrustedJudges,
                         testing::Combine(testing::Values(Role::client),
                                          testing::Values(TLS1_2_VERSION, TLS1_3_VERSION)));
INSTANTIATE_TEST_SUITE_P(All, PaddedChannels,
                         testing::Values(std::tuple(Role::server, TLS1_3_VERSION)));

}  // namespace
}  // namespace holdfast::tls
