# A fourth test of the clients and connectors

This is an independent test, by a model that had not written the code, at commit 82d184c. It covers Streams, handlers, steps, the C and Python bindings, TLS,
upstreams and the Netty channel. I read the code and wrote a small program for each likely fault. Every case ran the unchanged daemon and library as separate
processes, with Linux terminals and an issuer in another network namespace. The Netty programs have only stock codecs and ordinary handlers. Each find repeated in at least two
runs, and passed with its trigger left out (`CONTROL=1`). The causes come from reading the code. The build of 0.3.0 that I had lacked its jar, so no Netty case was run on that release.

## Lost data

**U80. In Netty, one exception leaves the upstream deaf for a minute while payments still go to it.** This is H9, which was fixed only in the server layer. After a restart, the
issuer's first message made the handler throw, and the link was set aside. `server.upstream()` still gave it. Three payments were debited, and their approvals were acknowledged and never
handled. After a minute the link was reset, and no row kept them. With a second link that stays silent, a later bad message had the same effect, in the one run that I made. (`netty_deaf_upstream.py`)

**U81. An exception drops the acknowledged messages behind it, with no step and no row.** In Netty, with no fault, the issuer sent a message that the handler could not parse and five
approvals in one burst. The channel resets a session by `abort()`, which the library takes for the application's wish to drop what waits. A handler with no `on_close` lost three approvals
in the same way, after they had been acknowledged in the 2 s for which its link was set aside. Release 0.3.0 does the latter too. The journal's E1 names it as intended, but both manuals
promise a step or a row. (`netty_exception_drops_acknowledged.py`, `handler_exception_drops_acknowledged.py`)

**U89. While one step is slow, `ReadTimeoutHandler` closes a terminal that is talking.** A handler on a `StepExecutorGroup` waited 5 s, behind a time-out of 3 s. The terminal sent an advice every
half second. The library acknowledged them and kept them back, so the pipeline saw no read. The close then dropped them all. On Netty's own channel the same pipeline handled all ten.
(`netty_idle_handler_meets_own_wait.py`)

## Lost sessions

**U82. A locked database or a bad release resets every waiting Stream.** The fix of Y22 covers a death during a save. But the manual's loop writes its posting before the snapshot, so the first
statement to fail does so while the Stream is being handled, and twelve such deaths reset it. Five of five innocent terminals were reset within 15 s of a lock, and about 10 s of a release with
a wrong table name. The shipped Redis counter lost its client after 64 s of a lock. With the same posting after the snapshot, 68 deaths cost nothing. Release 0.3.0 has it too.
(`handle_meets_locked_database.py`, `example_counter_locked.py`)

**U84. A typo in a Python framing function resets every Stream at once.** This is E10, which was fixed only for steps and handlers. `Stream.message()` takes any repeated exception for a bad
message. A trial of 2 s reset 20 of 20 sessions, and the rollback served none. The same typo in the handler cost nothing. Release 0.3.0 has it too. (`stream_framing_typo_resets.py`)

**U87. Y45 remains in two forms.** After a slow restart, a postponed watchdog closed four of four terminals whose messages were waiting to cancel it. In one form the handler cancels only
`if (!watchdog.isDone())`, and the future says that it is done. In the other it runs on a `StepExecutorGroup`, and the timers are let go when the last step is given out and not when it is over.
(`timer_done_guard.py`)

**U90. In Netty, a disk stall looks like silent terminals.** This is S8, which was fixed only for the library's timers. A preloaded library stalled the store's syncs for 5 s, so ten terminals
waited for their replies. `ReadTimeoutHandler(3)` closed all ten. (`netty_idle_handler_meets_own_wait.py` with `CASE=disk`)

## Other finds

**U83. An upstream that the application has closed for its silence is not dialled again until TCP gives up.** A firewall on the path dropped the link's packets and passed new connections.
`IdleStateHandler` closed the channel, and `channelInactive` ran, but the next dial came after 941 s. The FIN is never acknowledged, and the link keeps its place until it ends.
Steps and handlers in Python had not dialled after 30 s either, and nor had steps on 0.3.0. (`closed_upstream_never_redialled.py`)

**U88. A revoked intermediate authority is still trusted if the file of authorities also has the one below it.** The file had a root, a policy authority and an issuing authority, and the root's
list revoked the second. Terminals and the issuer passed in TLS 1.2 and 1.3, even when they presented the revoked certificate. With only the root in the file they were refused. The check seems
to see a chain only as far as its first trusted certificate. (`tls_chains.py`)

**U85. Y21 remains for a paused Stream that is not protected.** With `plain`, its peer's reset gave no error, and a `select()` loop used a whole core. A paused session of that kind is not read, and nothing
asks for its socket's error. Release 0.3.0 has it too. (`paused_plain_stream_spins.py`)

**U86. Python takes a socket option that does not fit.** `Stream.set_option()` and `socket_options` accepted 2^32 + 5, which ctypes wraps and `Session.set_option()` refuses. Release 0.3.0 has it too.
(`python_numbers_wrap.py`)

## The recent fixes

I ran the script that first showed each of these, and each passed.

| Fix | What else I ran | Result |
|---|---|---|
| Y20 | A kill during the silence, and a CBC upstream with and without a kill | It holds. |
| Y21 | A paused Stream that is not protected | U85 |
| Y22 | An outage of 95 s, a release whose postings fail after the snapshot, terminals that dial in the outage, and the manual's own loop | The first three hold, and the last is U82. |
| Y23 | Nothing | It holds. |
| Y24 | A second run, with 14,019 redials | It holds. |
| Y45 | A guarded cancel, and a handler on a group | U87 |
| Y48 | Nothing | It holds. |

The earlier scripts for U27, U35, U36 and U40 pass too.

## What held

- `c_tls_switch_chaos.py` is a switch in C on steps, with three threads, random roll-backs, and TLS on both sides. Terminals and the issuer spoiled records and half-closed, and the issuer also reset.
  Two runs had 65 faults: kills, upgrades, takeovers from a frozen process, and losses of the daemon and the table. Of 110,888 debits none was made twice, and each was approved at its terminal or reversed.
  82 were both, which the manual allows for a listed message. No established terminal that behaved was reset. 18 connections failed before their first reply, and I did not trace them.
- `python_tls_relay_chaos.py` is a relay on Python Streams, SQLite and asyncio, with TLS on both sides and random roll-backs. Through 31 faults the issuer's one link got each of 52,936 payments once, and
  every reply was right. Five connections failed before their first reply, and the program logged three interrupted handshakes.
- Ten other certificate chains were judged rightly, as terminal and as issuer, in both versions of TLS. They included revoked leaves and intermediates, wrong dates, and a leaf that had signed another.
- The earlier testers' random runs of Netty (7,559 payments) and of the Stream's descriptor (3,070 echoes) found nothing.

## Leads that I had no time for

- By reading, U80 also follows from `exceptionCaught` with `ctx.close()`, and U89 also closes an upstream.
- By reading, every reset that the Netty channel makes for a decoder drops waiting messages, as in U81.
- By reading, U83 also follows if a hung issuer has shut its window, and then TCP may never give up.
- After a database outage, a Stream's last try counts even if the database fails again a moment later. A database that takes heartbeats and refuses payments should cost each paying session.
- A C or C++ program on steps that ends by `exit()` or an uncaught exception for every message should lose its sessions one by one, although the manual says that such a failure resets nobody if the program ends in order.
- I only read the bare Session, the C++ interface and Java's plain steps, and ran nothing from installed packages.
