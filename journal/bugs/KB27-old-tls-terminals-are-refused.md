# KB27. Old TLS terminals are refused after the upgrade from 0.4.0

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** After the upgrade from 0.4.0, TLS terminals that send no extensions are refused unless the policy is `legacy`.
One later trial saw `legacy` serve such a GnuTLS client, with an empty `openssl.cnf`.

**Cause.** The default policy refuses such a ClientHello.

**Test.** `tests/finds/left/hello_without_extensions_is_refused.py` is expected to fail. Its control shows that `legacy` serves that client, on a host whose `openssl.cnf` allows SHA-1. With Debian's own, `legacy` refused it too.
