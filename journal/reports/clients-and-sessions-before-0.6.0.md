# An independent test of the clients and connectors

This is a test of 253af765, by a model that had not written it. It ran the real daemon and real programs in network namespaces, on three cores.
Each find has an account in `bugs/` and a script. The causes come from reading the code, and no fix was tried.

## Finds

| Name | What happens | In 0.5.0 |
|---|---|---|
| BQ1 | With a Python framing function, the manual's loop silently drops a suspect's acknowledged messages. It did so for 16 of 190 terminals, in a loop that never sleeps. | The same |
| BQ2 | After a database outage, a sound Stream is tried in the same batch as a bad message until it is reset, 13 minutes later. That was so in 3 of 3 runs. | Not run |
| BQ3 | One bad message gets another thread's sound Stream convicted, in 4 of 7 runs. The two that were watched to the end were reset after 917 s. | Reset sooner |
| BQ4 | In Netty, a subclass of `DefaultFullHttpResponse` that is written from the upstream's step resets the upstream. It comes from BM3's fix. | Works with `HttpResponseEncoder` |
| BQ5 | In Netty, a captured kept object under a computed name is empty after a restart, and one in a list can be replaced by another. It is a remainder of BM4. | Empty in both |
| BQ6 | A rollback to 0.3.0 resets convicted Streams, which brings Y23 back. | Works |
| BQ7 | Twelve deaths in a few seconds turn an ended Stream's acknowledged payment into doubtful input. It is a remainder of U82. | The same |
| BQ8 | A copied Netty message still shares some transient parts, unwatched. It is a minor remainder of BM2. | Resets the writer |
| BQ9 | The example switch debits a declined payment again, and approves it by the first debit's late answer. | The same |
| BQ10 | A session that finishes during a resize answers its terminal's handled last message with a RST. That was so for handlers, Streams and bare Sessions. | The same |

The scripts of BQ1, BQ3 and BQ10 depend on timing, and can pass by chance. That of BQ2 takes four minutes, since the library's pauses are real.

## Bare Sessions under load

`bare.cpp` is a server that was written from `docs/api.md`, and `bare_load.py` is its load and checker. Each session draws whether it uses the library's reads and writes or the descriptor.
It commits singly, in batches or with its reply, pauses, and is sometimes destroyed and resumed. Terminals check every byte and half-close in either order.
At each kill the checker makes sure that no terminal has an ACK for more than the store holds.

Thirteen runs finished 36,867 sessions through kills, takeovers, freezes, broken sockets, packet loss, restarts of the daemon, table losses, resizes and two outages of 19 s. Three of them also had connections to an upstream.
No byte was wrong, no ACK was early, and no session hung. Eight sessions got no last ACK. Five of those were at resizes, and led to BQ10.
The other three came in the first two runs, whose checker had a race at that very point, so they show nothing. Five connections were reset before their first reply when the table and the program were lost together, as K41 says.

In a further run, 15,000 bare Sessions went through two kills, an outage of 19 s, a kill with a table loss, and a resize. All were answered rightly each time, within 2.9 s of the start.

## What else held

- The earlier load for Streams passed twice, with 22,092 messages through 69 faults. It excused one reset at the last ACK. The load for their order booked 33,676 requests through 16 faults.
- The TLS load passed for Streams, steps and handlers, with 122,230 replies through 45 faults.
- The Netty load passed twice, with 37,358 payments through 29 faults. The ISO 8583 switches passed with 49,406 payments through 17 faults.
- The PostgreSQL gateway gave 73,153 replies through 47 faults, and its books agreed.
- The scripts of BM1, BM2, BM3, BM5 and BM7 pass. So do BM4's mended forms with a field and with one computed number, also through two kills.
- An outage alone cost no live Stream its session in 100 or 150 s. The waiting terminals were answered 13 to 49 s after the database's return.
- A rollback to 0.5.0 served every convicted Stream. One to 0.4.0 reset none, but took up to a minute.
- The example switch kept serving while it swept 400,000 old rows.

## What was not tested

Two runs with a delayed link could not be staged, because `tc` would not add `netem`, so every load had a short round trip. Four runs of the Redis counter were staged wrongly, and were repeated.
The C interface was used only through Python, and Python steps only through the TLS load and in filling the switch's store. The handling of TLS files was only read.

## Leads

- BQ10 probably also follows a daemon's start that moves the table, such as an upgrade.
- A Session that was destroyed and resumed beside resizes got `session_owned` 26 times in one run. A later try succeeded, but `docs/api.md` does not name that error as one to repeat.
- A conviction is cleared only by a confirmed save that consumed input. If that save lands and the process dies before it confirms, one death much later may be final.
- A convicted Stream is hidden for a minute after each start, so a program that restarts more often for another reason may keep it waiting much longer.
- `holdfast resets` gave `aborted` as the reason for convicted Streams. I did not check whether another field names the cause.
- A Python worker flushes its files but does not close them, so a compressed log may lack its end.
- Bare Sessions were not run over IPv6.
