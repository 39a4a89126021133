// A TLS 1.3 echo server on Mbed TLS that wants a certificate and sends no ticket.
// Usage: server CERTIFICATE KEY AUTHORITIES
#include <mbedtls/error.h>
#include <mbedtls/net_sockets.h>
#include <mbedtls/psa_util.h>
#include <mbedtls/ssl.h>
#include <stdio.h>

int main(int count, char** words) {
  static mbedtls_ssl_config config;
  static mbedtls_ssl_context tls;
  static mbedtls_x509_crt own, trusted;
  static mbedtls_pk_context key;
  mbedtls_net_context listener, peer;
  if (count != 4 || psa_crypto_init() || mbedtls_x509_crt_parse_file(&own, words[1]) ||
      mbedtls_pk_parse_keyfile(&key, words[2], NULL, mbedtls_psa_get_random, NULL) ||
      mbedtls_x509_crt_parse_file(&trusted, words[3]) ||
      mbedtls_ssl_config_defaults(&config, MBEDTLS_SSL_IS_SERVER, 0, 0)) {
    return 2;
  }
  mbedtls_ssl_conf_rng(&config, mbedtls_psa_get_random, NULL);
  mbedtls_ssl_conf_min_tls_version(&config, MBEDTLS_SSL_VERSION_TLS1_3);
  mbedtls_ssl_conf_authmode(&config, MBEDTLS_SSL_VERIFY_REQUIRED);
  mbedtls_ssl_conf_ca_chain(&config, &trusted, NULL);
  if (mbedtls_ssl_conf_own_cert(&config, &own, &key) || mbedtls_ssl_setup(&tls, &config) ||
      mbedtls_net_bind(&listener, "198.18.0.2", "9000", MBEDTLS_NET_PROTO_TCP)) {
    return 2;
  }
  while (mbedtls_net_accept(&listener, &peer, NULL, 0, NULL) == 0) {
    unsigned char data[256];
    int size = 0;
    int reads = 0;
    mbedtls_ssl_session_reset(&tls);
    mbedtls_ssl_set_bio(&tls, &peer, mbedtls_net_send, mbedtls_net_recv, NULL);
    for (; (size = mbedtls_ssl_read(&tls, data, sizeof data)) > 0; ++reads) {
      mbedtls_ssl_write(&tls, data, size);
    }
    mbedtls_strerror(size, (char*)data, sizeof data);
    printf("ended after %d reads: %s\n", reads, data);
    fflush(stdout);
    mbedtls_net_free(&peer);
  }
}
