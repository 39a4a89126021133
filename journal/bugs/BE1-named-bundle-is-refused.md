# BE1. A PEM file that `openssl pkcs12 -nodes` wrote stops the start, if the bundle's name has certain letters

Status: fixed

**Found by** an independent test of the fixes to TLS and Streams, by a model that had not written them.

**Kind.** regression; the gateway does not start. 5c613f5 does not have it.

**Promise.** P-tls-9, and docs/tls.md: remarks are passed over. Holdfast's own error text advises this very command.

**Trigger.** the bundle's friendly name is "Bank Śląski", "Poartă" or "管理". OpenSSL 3.0 prints only each letter's low byte after `friendlyName:`, so ą (U+0105) becomes the byte 5.

**How it showed.** "it has damaged DER, or other binary data" (3 of 3). 5c613f5 serves with the same file (3 of 3).

**Control.** with the name in ASCII it serves (3 of 3).

**Cause, by reading.** `has_binary_data` in `src/tls/credentials.cpp` refuses any byte from 1 to 6, wherever it is.

**Possible cure.** pass over `friendlyName:` lines, or refuse only what looks like DER or compressed data.

**Also newly refused,** once each in `files_matrix.py`: a certificate withdrawn by a `#` before only its BEGIN line, or before both marker lines; a banner `-----BEGIN ROOT CA-----` around a block; a last Ctrl-D; a key beside its encrypted copy ("it needs a password"); and, as documented, an RSA and an EC identity in one file.

**Script.** `named_bundle_is_refused.py`.

**Fix.** The search for binary data passes over `friendlyName:` lines. The other files above are still refused, each with its reason.

**Test.** `MayHaveAnyByteInABundlesName` in `tests/tls/channel_test.cpp` fails with the fix taken out. The script failed before the fix, and holds with it.
