#include "tls/pkcs12.hpp"

#include <openssl/pkcs12.h>
#include <openssl/provider.h>

#include <stdexcept>

namespace holdfast::tls {
namespace {

using Bags = STACK_OF(PKCS12_SAFEBAG);

void free_bags(Bags* bags) { sk_PKCS12_SAFEBAG_pop_free(bags, PKCS12_SAFEBAG_free); }
void free_safes(STACK_OF(PKCS7) * safes) { sk_PKCS7_pop_free(safes, PKCS7_free); }

template <typename Part>
Part* readable(Part* part) {
  if (part != nullptr) return part;
  throw std::runtime_error(
      "part of its PKCS #12 cannot be read. Save it as PEM, with `openssl pkcs12 -legacy -nodes`");
}

class Reader {
 public:
  Reader(Credentials& found, const char* password) : found_(found), password_(password) {}

  void take_safe(PKCS7* safe) {
    const bool is_encrypted = PKCS7_type_is_encrypted(safe) && safe->d.encrypted != nullptr;
    const PKCS7_ENC_CONTENT* const content = is_encrypted ? safe->d.encrypted->enc_data : nullptr;
    const Owned<Bags, free_bags> bags(
        is_encrypted ? static_cast<Bags*>(PKCS12_item_decrypt_d2i_ex(
                           content->algorithm, ASN1_ITEM_rptr(PKCS12_SAFEBAGS), password_, 0,
                           readable(content->enc_data), 1, library_.get(), nullptr))
                     : PKCS12_unpack_p7data(safe));
    for (int i = 0; i < sk_PKCS12_SAFEBAG_num(readable(bags.get())); ++i) {
      take_bag(sk_PKCS12_SAFEBAG_value(bags.get(), i));
    }
  }

 private:
  void take_bag(const PKCS12_SAFEBAG* bag) {
    const int kind = PKCS12_SAFEBAG_get_nid(bag);
    if (kind == NID_keyBag) {
      take_key(PKCS12_SAFEBAG_get0_p8inf(bag));
    } else if (kind == NID_pkcs8ShroudedKeyBag) {
      const Owned<PKCS8_PRIV_KEY_INFO, PKCS8_PRIV_KEY_INFO_free> key(
          PKCS12_decrypt_skey_ex(bag, password_, 0, library_.get(), nullptr));
      take_key(key.get());
    } else if (kind == NID_crlBag) {
      found_.lists.emplace_back(readable(PKCS12_SAFEBAG_get1_crl(bag)));
    } else if (kind != NID_secretBag) {  // Java keeps its symmetric keys in those.
      found_.certificates.emplace_back(readable(PKCS12_SAFEBAG_get1_cert(bag)));
    }
  }

  void take_key(const PKCS8_PRIV_KEY_INFO* key) {
    found_.keys.emplace_back(readable(EVP_PKCS82PKEY(readable(key))));
  }

  Credentials& found_;
  const char* password_;
  // OpenSSL 1.1, Windows and old Java use RC2 even with no password. No handshake sees this
  // library.
  Owned<OSSL_LIB_CTX, OSSL_LIB_CTX_free> library_{readable(OSSL_LIB_CTX_new())};
  Owned<OSSL_PROVIDER, OSSL_PROVIDER_unload> usual_{OSSL_PROVIDER_load(library_.get(), "default")};
  Owned<OSSL_PROVIDER, OSSL_PROVIDER_unload> old_{OSSL_PROVIDER_load(library_.get(), "legacy")};
};

// Writers encode "no password" in two ways.
const char* password_of(PKCS12* bundle) {
  if (PKCS12_mac_present(bundle) == 0 || PKCS12_verify_mac(bundle, "", 0) == 1) return "";
  if (PKCS12_verify_mac(bundle, nullptr, 0) == 1) return nullptr;
  throw std::runtime_error(kNeedsPassword);
}

}  // namespace

bool take_pkcs12(Credentials& found, const std::uint8_t** der, long size) {
  const Owned<PKCS12, PKCS12_free> bundle(d2i_PKCS12(nullptr, der, size));
  if (!bundle) return false;
  Reader reader(found, password_of(bundle.get()));
  const Owned<STACK_OF(PKCS7), free_safes> safes(readable(PKCS12_unpack_authsafes(bundle.get())));
  for (int i = 0; i < sk_PKCS7_num(safes.get()); ++i) {
    reader.take_safe(sk_PKCS7_value(safes.get(), i));
  }
  return true;
}

}  // namespace holdfast::tls
