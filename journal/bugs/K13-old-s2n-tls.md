# K13. TLS runs on s2n-tls 1.5.7, which lacks later security fixes

Status: fixed

The documents of 0.3.0 admit it. conda-forge's newest build, 1.7.7, was tried. It needs one symbol that Debian 12's libcrypto lacks,
`EVP_MD_CTX_get_size_ex` of OpenSSL 3.4, and it is linked to bind at once, so it does not load.

Its own libcrypto cannot be loaded beside the system's, since both are `libcrypto.so.3` and the library and its host already use the latter.
Editing the binary to run on a libcrypto that it was not built for would be no gain in safety. What remains is to build s2n-tls from source, as
`docs/tls.md` advises for production. The checks of [K14](K14-any-certificate-passes.md), [B7](B7-address-from-a-name.md) and
[F1](F1-authority-commented-out.md) do not depend on the version.

Other sources were looked at too. Every conda-forge build from 1.5.9 on wants OpenSSL 3.4 or later. Debian has no package of s2n-tls, and the npm package `aws-crt`,
which is built on it, ships none of its source. Debian 13's `aws-crt-python` is at 0.24.0, which is only months newer than s2n-tls 1.5.7.

That advice was then tried with s2n-tls 1.7.17 on Debian 12's libcrypto. The module builds unchanged, and sessions in TLS 1.3 and in three suites of TLS 1.2
passed from 1.5.7 to it and back through kills. Five of the 90 tests in `tests/tls` failed at first, because the policy `default_tls13` no longer has CBC suites there. The manual
named that policy for old terminals, which the newer version would have refused. The manual and the tests now name `20240503`, which is what `default_tls13` means in 1.5.7, and those five then passed.

**The fix** was to [replace s2n-tls with the system's OpenSSL](../tls-on-openssl.md), which the distribution keeps current. `test_an_installed_tree_has_tls` in `tests/tls/test_gateway.py`
now installs only the components that the packages have.
