# The fixes to TLS, Streams and Netty since 5c613f5

This is an independent test by a model that had not written them. It ran on 8966be95, 132bc3be and 47d5c7c9, and looked above all for regressions.
The change to the Netty channel, d6a27bf2, came in the last minutes. Only its handling of kept fields and pauses was read.

## Finds

Each failed in 3 of 3 runs, but BE6 in 2 of 2 for each form, and every control passed. None is in 5c613f5. The causes come from reading, and none was confirmed with a patch.

- **BE4.** A stale row's `unsent()` gives back a payment that was delivered. A program that does as `stream.hpp` says pays twice.
- **BE3.** If a TLS 1.3 upstream checks our certificate and sends no tickets, the payments that it answered are called unacknowledged when it closes without `close_notify`: 200 of 200 in the script, and 14,525 and 21,210 in two loads. Its FIN is also told as `reset_by_peer`.
- **BE6.** Netty refuses a `@Kept` class that has a `writeObject()` and a transient lock, or a base class with a constant, and resets its sessions.
- **BE1.** A file from `openssl pkcs12 -nodes` stops the start if the bundle's name has a letter such as ą, ă or 理.
- **BE2.** With a partner's issuing authority in the file, the first revocation by our own root stops the start, or has a standby refuse every handshake.
- **BE5.** A program that gave up root refuses every handshake after its root-only authorities are installed again unchanged and a worker crashes.

BE2, BE5 and the longer list of BE3 follow from choices that docs/tls.md now states. The changelog has no step yet for these or for the other new refusals: a second key, an upstream without RFC 5746, partial wildcards and security level 2.

## What held

- **Changing between 5c613f5 and the new build** at every restart, with TLS handlers, steps and Streams: 1,259 sessions, 41 faults and 75,442 exact replies. No segment that was sent again differed. Another 53 connections were reset before their first reply; they were put down to KB25, and not traced.
- **The same with an upstream,** in clear text and in TLS with and without tickets: 24 kills, and 494,689 messages, each once and in order.
- **A new snapshot with unsent text** loads in 5c613f5, which ends it as `tls_unfinished` and loses that text, as in TL15 (one run).
- **Files.** Of 59 from OpenSSL, GnuTLS, keytool and editing, 45 load in both builds, 4 only in the new one, and 10 only in 5c613f5. BE1 and BE2 list those ten.
- **Uploads in TLS** under a `max_memory` of 16 MiB and through a kill reset nobody: 19,700 requests from 100 terminals, and 8,800 from 8. In the second run 11 newcomers waited 0.1 s at most; the first staged none.
- **The earlier loads.** Streams passed 905 sessions and 14 faults. Netty passed 29,800 payments and 16 faults before d6a27bf2. After it, one run gave no verdict within the 55 s that it was allowed.
- **The earlier TLS scripts,** at 8966be95: 18 of 20 hold. TL14 was still broken. TL3 was not staged, since its restart never came, which agrees with the new refusal of such a file.

## Changed tests

These files have lost or changed lines since 5c613f5. None under `tests/capi` or `tests/examples` has. The verdicts come from reading.

| File | Change | Verdict |
|---|---|---|
| `python/CMakeLists.txt`, `tls/CMakeLists.txt` | Each list gains a file and loses none. | As strict. |
| `python/test_waiting_messages.py`, `tls/test_trust.py`, `tls/test_upstreams.py` | Only an import changed. | As strict. |
| `java/CMakeLists.txt`, `java/test_netty_fields.py` | Each list gains cases and loses none. | As strict. |
| `java/Rules.java` | The same check of a refusal now takes a task. | As strict. |
| `java/Tills.java` | A new variant, and a helper is no longer private. | As strict. |
| `tls/certificates.py` | An optional path length, with the old default. | As strict. |
| `tls/wire.py` | The hash follows the secret's size, and is the same for the old secrets. | As strict. |
| `tls/test_endings.py` | The program exits only under the `slow-exit` library, and not under any preloaded one. | As strict. |
| `tls/records_test.cpp` | It expects exactly one request, and not just some. | Stricter. |
| `tls/records_fuzz.cpp` | The new count is reduced to the old flag. | As strict. Comparing the counts would also cover TL8. |

`tls/test_floods.py` is newer than 5c613f5. Its later change halves the crowd, but keeps the inequality and adds a lower bound.

## Leads

- `StreamCore::finds_refusal` may call any reset `tls_failed` while a verdict is awaited, if the last bytes hold any error alert.
- A very long revocation list that has changed is now parsed during a takeover, and again by each replaced worker, which should lengthen the stall.
- Output kept for a verdict is card data that can outlast the 8 s of erasure without limit, if the upstream only reads.
- A Stream whose socket has neither input nor room gets no event at the deadline of its withheld output.
- Streams at the limit on files were read, but not run.
- Netty's changes to timers and probation were not read, and no stored Netty session of 5c613f5 was upgraded.
