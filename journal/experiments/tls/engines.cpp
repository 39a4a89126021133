// `engines time CERTIFICATE KEY SUITE...` times records and handshakes. With `store` in place of
// `time`, it prints lines of tests/tls/sessions-of-0.4.0.txt. The certificate is self-signed, for
// the DNS name gateway.example. Build it in a built tree, with -DOLD for 6fc8108:
//
//   g++ -std=c++20 -O2 -Iinclude -Isrc engines.cpp build/src/client/libholdfast_stream_core.a \
//     build/src/base/libholdfast_base.a -Lbuild/lib -lholdfast -lssl -lcrypto -lfmt
#include <openssl/ssl.h>
#include <time.h>

#include <cassert>
#include <cstdio>
#include <optional>

#include "tls/channel.hpp"

using namespace holdfast;

const char* certificate;
const char* key;

double cpu_us() {
  timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

SSL_CTX* context_for(std::string suite) {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  if (suite.starts_with("TLS_")) {
    SSL_CTX_set_ciphersuites(context, suite.c_str());
  } else {
    SSL_CTX_set_max_proto_version(context, TLS1_2_VERSION);
    SSL_CTX_set_cipher_list(context, suite.c_str());
  }
  SSL_CTX_set1_groups_list(context, "X25519:P-256");
  SSL_CTX_use_certificate_chain_file(context, certificate);
  SSL_CTX_use_PrivateKey_file(context, key, SSL_FILETYPE_PEM);
  return context;
}

struct Pair {
  Pair(const Tls& tls, SSL_CTX* context) : peer(SSL_new(context)) {
    SSL_set_bio(peer, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    tls.is_server() ? SSL_set_connect_state(peer) : SSL_set_accept_state(peer);
    for (int flight = 0; flight < 4; ++flight) {
      SSL_do_handshake(peer);
      input.append(from_peer());
      handshake_us -= cpu_us();
      if (!channel) channel.emplace(tls.config(), Address{}, input, output);
      channel->receive();
      handshake_us += cpu_us();
      to_peer(release());
    }
  }
  ~Pair() { SSL_free(peer); }

  std::string from_peer(std::string_view clear = {}) {
    if (!clear.empty()) SSL_write(peer, clear.data(), clear.size());
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(peer)), 0);
    BIO_read(SSL_get_wbio(peer), bytes.data(), bytes.size());
    return bytes;
  }
  std::string to_peer(std::string_view records) {
    BIO_write(SSL_get_rbio(peer), records.data(), records.size());
    std::string heard;
    char buffer[1 << 14];
    for (int count; (count = SSL_read(peer, buffer, sizeof buffer)) > 0;)
      heard.append(buffer, count);
    return heard;
  }
  std::string release() {
    channel->seal();
    channel->drop_input_before(consumed);
    channel->save(consumed, saved);
    channel->confirm(output.end());
    std::string records(output.view());
    output.drop_before(output.end());
    return records;
  }
  std::string echo(std::string_view records, std::size_t most = SIZE_MAX) {
    input.append(records);
    assert(channel->receive());
    const std::string_view clear = channel->input(consumed).substr(0, most);
    channel->send(clear);
    consumed += clear.size();
    return release();
  }
  void crash() {
#ifdef OLD
    channel.emplace(saved, input, output);
#else
    channel.emplace(tls::SavedChannel{saved}, input, output);
#endif
  }

  SSL* peer;
  StreamWindow input, output;
  std::optional<tls::Channel> channel;
  std::uint64_t consumed = 0;
  std::string saved;
  double handshake_us = 0;
};

double time_echo(const Tls& tls, SSL_CTX* context, std::size_t size, int count, bool crashes) {
  Pair pair(tls, context);
  const std::string request(size, 'x');
  std::vector<std::string> records(count);
  for (auto& each : records) each = pair.from_peer(request);
  const double start = cpu_us();
  for (auto& each : records) {
    if (crashes) pair.crash();
    each = pair.echo(each);
  }
  const double took = cpu_us() - start;
  for (auto& each : records) assert(pair.to_peer(each) == request);
  return took / count;
}

void print(std::string_view bytes) {
  printf(" ");
  for (unsigned char each : bytes) printf("%02x", each);
}

int main(int count, char** arguments) {
  certificate = arguments[2], key = arguments[3];
  const bool times = arguments[1] == std::string("time");
  for (int i = 4; i < count; ++i) {
    std::string suite = arguments[i];
    const bool client = suite.starts_with("client:");
    SSL_CTX* context = context_for(suite.substr(suite.find(':') + 1));
    const char* policy = times || suite.find("TLS_") != suite.npos ? "20240503" : "test_all_tls12";
    const Tls tls = client ? Tls::client({"", "", certificate, "gateway.example", policy})
                           : Tls::server({certificate, key, "", "", policy});
    if (times) {
      double handshakes = 0;
      for (int each = 0; each < 200; ++each) handshakes += Pair(tls, context).handshake_us;
      printf("%-32s handshake %5.0f  300 B %5.1f  after a load %5.1f  16 KiB %5.1f\n",
             suite.c_str(), handshakes / 200, time_echo(tls, context, 300, 10'000, false),
             time_echo(tls, context, 300, 5'000, true),
             time_echo(tls, context, 1 << 14, 2'000, false));
      continue;
    }
    Pair pair(tls, context);
    assert(pair.channel->established());
    if (SSL_version(pair.peer) == TLS1_3_VERSION)
      SSL_key_update(pair.peer, SSL_KEY_UPDATE_REQUESTED);
    assert(pair.to_peer(pair.echo(pair.from_peer("hello;"))) == "hello;");
    assert(pair.to_peer(pair.echo(pair.from_peer("debit;cred"), 6)) == "debit;");
    printf("%s", suite.c_str());
    print(pair.saved);
    print(pair.input.view());
    print(pair.from_peer("it;"));
    pair.channel->send("approved");
    const std::string reply = pair.release();
    assert(pair.to_peer(reply) == "approved");
    print(reply);
    printf("\n");
  }
}
