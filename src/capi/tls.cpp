#include "capi/handles.hpp"
#include "tls/config.hpp"

using namespace holdfast;
using namespace holdfast::capi;

namespace {

const char* or_empty(const char* text) { return text != nullptr ? text : ""; }

}  // namespace

int holdfast_tls_server(const char* certificate, const char* private_key, const char* authorities,
                        const char* policy, holdfast_tls** out) {
  return guarded([&] {
    create(out, Tls::server({.certificate = or_empty(certificate),
                             .private_key = or_empty(private_key),
                             .authorities = or_empty(authorities),
                             .policy = or_empty(policy)}));
  });
}

int holdfast_tls_client(const char* certificate, const char* private_key, const char* authorities,
                        const char* server_name, const char* policy, holdfast_tls** out) {
  return guarded([&] {
    create(out, Tls::client({.certificate = or_empty(certificate),
                             .private_key = or_empty(private_key),
                             .authorities = or_empty(authorities),
                             .server_name = or_empty(server_name),
                             .policy = or_empty(policy)}));
  });
}

int holdfast_tls_assume_acceptance(holdfast_tls* tls) {
  return guarded([&] {
    Tls& own = need(tls).tls;
    TlsOptions options = own.config()->options();
    options.assume_acceptance = true;
    own = own.is_server() ? Tls::server(options) : Tls::client(options);
  });
}

void holdfast_tls_free(holdfast_tls* tls) { delete tls; }

int holdfast_options_set_tls(holdfast_options* options, const holdfast_tls* tls) {
  return guarded([&] { need(options).server.tls = need(tls).tls; });
}

int holdfast_options_set_upstream_tls(holdfast_options* options, const char* upstream,
                                      const holdfast_tls* tls) {
  return guarded([&] {
    const Address address = Address::parse(text_of(upstream));
    need(options).server.upstream_tls.insert_or_assign(address, need(tls).tls);
  });
}
