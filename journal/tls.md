# TLS that survives a crash

This is the design of 0.3.0, on s2n-tls. [OpenSSL has since replaced that library](tls-on-openssl.md) and the module. What is stored, and when, has not changed.

## The problem

A TLS session's keys and sequence numbers are in the process, so a successor got a TCP connection that it
could not decrypt. Saving them is dangerous: a successor that starts from a state one record too old
encrypts other bytes under a nonce that the wire has seen.

An earlier trial chose the library. GnuTLS, mbedTLS and Debian's wolfSSL cannot restore a session, OpenSSL
can only with a record layer of one's own, and the test kernel has no kTLS. s2n-tls's serialization took
100 of 100 sessions through three kills. That trial also reused nonces in two ways. It could not serialize
after the peer's `close_notify`, and went on sending from a state that was no longer saved. And a session
that was refused as stale sent an alert.

## Two states, and no connection

Serializing ends an s2n-tls connection, and refuses one that is half closed. So each save needs a wipe and
a deserialization anyway. `experiments/tls/state_cost.cpp` times a request and its reply of 300 bytes each,
in TLS 1.3:

| | One session | 4,000 sessions | Memory for each |
|---|---|---|---|
| A connection that is never saved, as the floor | 1.8 µs | 3.3 µs | 41 kB |
| A connection for each session, saved once for each request | 8.8 µs | 12.2 µs | 33 kB |
| **A state for each direction, and a connection for each thread** | 14.8 µs | 14.6 µs | 352 bytes |

That is one run on a 32-core AMD EPYC virtual machine. The second row's lead mostly goes once its connections no longer fit in the cache.

The second row needs a special case for each half-close: keep the state from before the peer's alert, and never
seal our own until the input has ended. The third has none. Each direction has its own copy of the
state, and only its own half of that copy ever moves. A `close_notify` ends that copy and leaves the other
alone, so the trial's first reuse cannot be written. The copy for reading has an old sequence number for sending,
and is given nowhere to send to. An idle session costs a successor no cryptography at all.

The connections of the first two rows keep their space for handshakes. `s2n_connection_free_handshake()`
would release it, but the next wipe allocates it again. A fourth way, patching the sequence numbers in the
serialized bytes, would come near the first row. It was not built: the layout is not documented, and a
miscount is exactly a reused nonce.

s2n-tls's own allocator aligns and locks pages for each buffer. On a busy machine it took a wipe from 2.3 to 22 µs, and a send
from 1.8 to 15 µs, so the module gives it `malloc`. `s2n_init()` took 45 ms, to parse the system's authorities for a default
configuration that is never used. That is on the path from exec to the first reply, so the module
hides them from it while the process has one thread. My first version left `SSL_CERT_FILE` alone if it was set, which it
was on the machine that measured. Replacing it for that one call took a gateway's start from 56 to 18 ms of CPU, against 10 ms without TLS.

## What is stored as input

| Option | Why not, or why |
|---|---|
| Clear text, with TCP's offset in the TLS state | It was my first plan. The entry's input offset is what the version record, the resume and the drill's check of acknowledgments read, and all three would have needed the key. A partial record would have been written again with each batch. |
| Clear text, moved so that it ends at TCP's offset | Each record moves what is already logged, so a long message is written over and over. |
| **The records, from the last known state before the unconsumed bytes** | The store, the snapshot and the filter do not change. A successor decrypts that part again. Unconsumed input is in memory twice. |

The price is that a limit on clear text no longer limits memory: one unconsumed byte keeps every later
record, padded or empty. A session is reset once its records are 1 MiB more than 128 times their data.

Output is encrypted when the batch is made, and not at each `send()`. Many sends then make one record and
one deserialization, and undoing a callback only cuts clear text. Steps encrypt at each send, because
they note where each message ends. A `Stream` that rolls back a snapshot goes back to the earlier state. That
encrypts twice under one nonce, but the first record never left, and whoever could read it in the
database could read the keys beside it. That reasoning [was wrong](tls-nonces.md#what-writing-it-down-found).

## What reading s2n-tls's source found

Each of these made a test fail until it was dealt with.

- **After the handshake, TLS 1.3 records need not be protected.** Version 1.5.7 takes an alert in clear text, so
  anyone on the path could end the input in what looked like good order. It also authenticates a constant in
  place of the record's type, and then skips a type that it does not know, so one changed byte removed a record
  from the stream in silence. The module refuses any header but `17 03 03`. I had assumed that a
  library's record layer needed no such check, and all tests with real clients passed without it. s2n-tls
  has since fixed both, in its commit 394875aec, but no build with that loads on Debian 12.
- **A requested key update is not serialized.** The flag is lost, and no call reads it. The state counts
  the peer's updates, and every one is answered, which the RFC allows. Two Holdfast ends therefore
  keep answering each other, with 27 bytes a message, once either has reached its limit of 2^24.5 records.
- **Nor is the first part of a handshake message that spans records,** and serializing does not refuse it. A
  server's tickets can do that. A client therefore keeps its old state, and the records, until application data follows.
- **The handshake does not look at the first byte.** A request in clear text was taken for a long record, and waited for the time-out.
- **It makes its generator libcrypto's, for the whole process.** That showed as a leak at exit. The module takes it out again.

## Failures send no alert

An alert is a record, and would have to be saved and confirmed before the reset that follows it. The peer
would learn a little, since s2n-tls hides most causes anyway. A bare RST has no nonce, and is the same path as
every other end. s2n-tls would also sleep for 10 to 30 s before it reports a bad record, against timing
attacks on CBC. That would stall every session, so it is off, and the default policy has no CBC.

A FIN without `close_notify` is common, and its sender still waits for replies. Resetting would lose those, and
calling it `finished` would hide a truncation. It ends the input, and has a reason of its own.

## An optional module

Linking s2n-tls into libholdfast would have made the packages need conda-forge. A second library that the
application links would have needed a change to it, and to each binding. libholdfast loads a module from
its own folder instead. Of conda-forge's builds, 1.5.7 needs only libcrypto 3.0, and 1.5.9, 1.5.11, 1.5.14, 1.5.27
and 1.7.7 need a symbol of 3.4.

A release that lacks the module must not serve stored ciphertext as if it were clear, nor drop those
sessions. It refuses to start. At first it found that out only after `--take-over` had ended the gateway that was
serving, so it now reads the stores before it asks.

## What it costs

These are from `bench/tls/run` on a 32-core AMD EPYC virtual machine, before that last change to the start, with one run
each unless two are given. CPU is that of the gateway's whole side. No session was lost, and three to six unfinished
handshakes were reset in each run of the main job. In `scenarios/tollgate.toml` with `gateway.tls = "1.3"`, all four
promises held, and the worst resume took 1.04 s.

| Sessions | | CPU for a request | Resume p99.9 after a kill | After an outage of 2 s |
|---|---|---|---|---|
| 1 | Clear | 346 µs | None waited | 0.02 s |
| | TLS 1.3 | 387 µs | 0.06 s | 0.05 s |
| 1,000 | Clear | 173 µs | 0.06 s | 0.15 s |
| | TLS 1.3 | 210 µs | 0.16 s | 0.24 s |
| 60,000, the main job | Clear, two runs | 135, 141 µs | 0.20, 0.19 s | 0.30, 0.37 s |
| | Clear, with a store key | 147 µs | 0.31 s | 0.42 s |
| | TLS 1.2 | 170 µs | 0.39 s | 0.82 s |
| | TLS 1.3, two runs | 167, 192 µs | 0.44, 0.54 s | 0.53, 0.89 s |

On the main job TLS adds
24 to 36% to the CPU for a request. Resuming takes 0.44 to 0.54 s after a kill where clear text takes 0.2 s, and 0.53 to 0.89 s after an
outage of 2 s where it takes 0.30 to 0.37 s. That misses the goal of 1.5 times.

I had expected little more than 15 µs for each waiting session, spread over 16 workers. What is known of the rest:

- The store key alone took the first figure to 0.31 s in one run, which is already the whole allowance.
- About 40 ms was the start of s2n-tls, which is gone, and was not timed again on the main job.
- In a profile of the first 0.15 s of two restarts with 4,000 sessions, which also had that start, libcrypto and s2n-tls had 352 samples, libc 252 and
  libholdfast 313. Nothing stood out in the last.
- The drill's terminals encrypt a whole outage's backlog on the same machine. Their share was not measured.

I guessed that decrypting every entry of the logs came next. A profile of one worker with 3,750 sessions, on a busy
machine, said otherwise. From its start to its first splice, libcrypto had 7 to 8% of the samples and page faults
37 to 47%, the largest part of them in the buffer for the log. That buffer now asks for huge pages, and decrypted entries
share a few large blocks. What that gains by itself was not timed: the runs of the commit before it were given too short a limit.

Three runs of `bench/tls/run main` afterwards, on an idle machine of the same kind, lost no session:

| | CPU for a request | Resume p99.9 after a kill | After an outage of 2 s |
|---|---|---|---|
| Clear | 144, 146, 147 µs | 0.19, 0.21, 0.18 s | 0.28, 0.35, 0.30 s |
| TLS 1.3 | 197, 195, 198 µs | 0.45, 0.34, 0.38 s | 0.52, 0.81, 0.76 s |

The medians are 2.0 and 2.5 times those in clear text, so the goal is still missed. Once splicing has begun, s2n-tls and
libcrypto had 10 to 16% of the worker's samples, which does not explain that much. The terminals' own cryptography is still
not measured apart, and is the next thing to look at.

## The drill

A TLS 1.3 client has finished its handshake one flight before the server, so the drill cannot ask OpenSSL whether a reset was allowed. It
asks TCP: the handshake was saved if its last byte was acknowledged. The gateway's FIN may also answer a `close_notify` before the terminal's
own FIN has left, which the check of the wire took for an early FIN once in 4,000 sessions. Inside TLS only the terminal judges a FIN.
