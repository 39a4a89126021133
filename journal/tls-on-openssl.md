# TLS on the system's OpenSSL

## The problem

[The first design](tls.md) used s2n-tls, because it alone could save a connection. Debian has no package of it, so TLS was in none of Holdfast's packages, and the only
build that loaded was too old for security fixes ([K13](bugs/K13-old-s2n-tls.md)). Holdfast had already had to guard its record layer, check certificates for it, and trick it into revealing a KeyUpdate.

| Option | Why not, or why |
|---|---|
| conda-forge's newest s2n-tls | It needs one symbol of OpenSSL 3.4, so it would serve only Debian 13. |
| A pinned source of s2n-tls in the build | The module passed its tests with 1.7.7 and 1.7.17. But each security fix would need a release of Holdfast, and each record would still cost a deserialization. |
| The kernel's TLS | It encrypts in `send()`, and a record must be saved before it is sent. |
| **libssl's handshake, and our own records on libcrypto** | The distribution fixes the parts that parse certificates and hellos. The price is about 550 lines of record layer that are ours to get right. |

A prototype of 388 lines moved 40 live sessions from s2n-tls. It had no CBC and no way back, and it would have reset each Java client at its end, since Java sends
`user_canceled` ahead of `close_notify`. [The argument about nonces](tls-nonces.md) found two more faults, one of them in the released product.

The library already linked libcrypto, so the module went too, and with it the loader and the rehearsal that looked for a missing module.

## The saved state

| Option | For | Against |
|---|---|---|
| Save the derived keys, as the prototype did | A session's first request after a restart is 5 to 10 µs cheaper. | 0.4.0 could not continue any session that this release had touched. |
| **Keep s2n-tls's layout, and derive the keys once in each process** | A rollback loses nothing, and there is one format to read. | That cost. For 60,000 sessions on 16 workers it should come to 20 to 40 ms, if all are waiting. |

A client's certificate has a section of its own for the same reason. 0.4.0 refuses a longer state, and keeps a section that it does not know.

`experiments/tls/both_releases.py` passed 30 live sessions in six suites, two of them CBC, from 0.4.0 to the new engine and back, through kills with replies and requests under way. It did so in three orders, and lost none.
That was before the store had a mirror, so it says nothing of the rest of a rollback.
`tests/tls/sessions-of-0.4.0.txt` keeps 14 saved sessions, so that the tests need no s2n-tls. The table of suites also has DHE and 3DES, which s2n-tls's policies could name. No stored session of
those was tried: this OpenSSL offers no 3DES suite, and 0.4.0 did not complete a DHE handshake with it.

## CBC

Checking CBC's padding in constant time is what most libraries have got wrong at least once. OpenSSL 3 has moved that check into its providers, and libssl reaches it through public parameters.
With `tls-version` and `tls-mac-size` the cipher removes the padding and finds the MAC, and gives a random MAC if the padding is bad. With `tls-data-size` HMAC takes a time that depends only on the padded length.
Holdfast makes the same calls, and compares the two MACs. `CbcRecords` in `tests/tls/records_test.cpp` builds records with plain CBC and HMAC, with every length of padding. The timing itself was not measured, and
[the random silence](bugs/K20-tls-timing-and-split-alert.md) before the reset stays. Encrypt-then-MAC is turned off, since the saved layout has no room to say so and old terminals lack it.

## Policies

s2n-tls has about a hundred named policies. Holdfast now has four, each a superset of the one before, and the three names that its manuals gave still work. Any other name stops the start.
Passing an OpenSSL cipher string through was rejected, because it could name a suite that the record layer lacks. OpenSSL's default level refuses SHA-1 and short keys, so `legacy` lowers it.

An independent test, by a model that had not written the engine, found that 0.4.0's default served a terminal that sends no extensions, by signing with SHA-1. That now needs `legacy`, and the log says so.
I tried a security callback that lets a server sign with SHA-1 under any policy. It changed nothing, since the test host's `openssl.cnf` has its own list of signatures. Holdfast leaves such a list in force, and
RFC 9155 forbids those signatures, so the callback was dropped. That list also refuses both kinds of terminal under `legacy`, so it is untested that `legacy` serves them on a host without one.

## What it costs

`experiments/tls/engines.cpp` times one thread's CPU, in µs, with X25519 and a P-256 certificate. A request is opened, answered with as many bytes, and saved. These are three alternating runs on a busy
32-core virtual machine. "Old" is a release build of 6fc8108.

| | | Handshake | 300 bytes | The same after a load | 16 KiB |
|---|---|---|---|---|---|
| TLS 1.3, AES-128-GCM | Old | 174, 211, 218 | 13.5, 16.4, 16.5 | 13.2, 18.1, 17.9 | 27.7, 30.7, 33.3 |
| | New | 192, 256, 197 | 1.8, 1.8, 1.9 | 7.5, 7.0, 7.6 | 11.6, 12.6, 11.3 |
| TLS 1.2, AES-128-GCM | Old | 395, 386, 385 | 13.6, 17.2, 17.6 | 16.8, 18.0, 18.2 | 35.1, 31.4, 33.4 |
| | New | 179, 163, 194 | 1.9, 1.7, 2.0 | 10.4, 9.4, 11.3 | 12.4, 11.0, 11.7 |
| TLS 1.2, AES-128-CBC | Old | 303, 395, 372 | 16.7, 22.1, 21.7 | 17.0, 22.5, 22.6 | 44.9, 49.9, 49.4 |
| | New | 186, 163, 177 | 8.9, 11.2, 8.8 | 19.3, 20.2, 18.9 | 48.1, 45.7, 46.0 |

A short request costs about an eighth as much with AES-GCM, and half with CBC. A TLS 1.3 handshake costs about the same, and one of TLS 1.2 half as much.
Each call makes and frees its cipher's context, so that no key stays behind in libcrypto.

The first runs showed 2 to 3 ms for a TLS 1.3 handshake in both engines. The client had offered only a P-384 share, which OpenSSL 3.0 computes with generic arithmetic. Terminals that do
so cost the loop ten times as much for each handshake.

## Checks

`tls_records_fuzz` plays a peer that has the keys, spoils some of its bytes, and requires the same result with and without a restart after each record. It also loads spoiled states.
It found nothing in 843,000 inputs, which took 15 minutes under ASan and UBSan. `tests/tls/test_clients.py` runs the clients of OpenSSL, GnuTLS and Java through crashes, with key updates, padding, short records and their closing alerts.
As an upstream, only OpenSSL has been tried.
