# A test of the cures in the filter, TLS, Netty and Streams

A model that wrote none of this code tested it as it landed. The machine was very busy, so the waits below say little about speed. Multipath terminals were
left out, since that kernel has it off. Only the audit's trials are in the suite. The other loads and staged cases were not kept.

## What was promised, and what was seen

| Promise | Test | Result |
|---|---|---|
| An ACK that bypasses the filter acknowledges nothing. | The audit's new trial `leaky` removes the daemon, the rules and the egress hook under load. Each escaped ACK and SACK block is compared with what was synced. | Before the shift, 687 of 5,104 segments were early. With it and the fixes below, none of 5,722. |
| An upgrade from 0.4.0 loses nothing, and going back works or is refused. | The new `back-and-forth` swaps daemon and gateway in any order, amid table losses. It also ran with TLS, Netty, Streams, SYN cookies and strict conntrack. | No session was lost without an excuse, and no byte was wrong. One rollback was refused without need ([AB1](../bugs/AB1-rollback-refused-after-a-stop.md)). |
| An entry knows its numbering after a table loss. | 48 cases had an unaccepted connection, with either library and daemon. | 36 went on. The 12 with a SYN cookie and input were reset (K41). None hung. |
| A hold does not end while a gateway keeps coming back. | 900 sessions had a hold of 8 s. For 36 s the disk was stalled, full or failing, also with kills, a new daemon, a table loss or a standby. | None was lost in 8 cases. Two of them had lost all, until stores were admitted before their first sync. |
| A refused start extends nothing, and every hold ends. | An old copy was started each second, or a stalled gateway was killed for good. | All 900 were reset. |
| TLS sessions pass between the releases. | Up to ten suites of TLS 1.2 changed release three times, by kill and by standby, with half a record and 400 kB waiting. | All went on. A client's certificate outlived a rollback, in TLS 1.2 and 1.3. |
| No nonce is used twice. | [The argument](../tls-nonces.md) was read against the record layer, the state, the handshake and the channel. The audit compares repeated segments. | No flaw was found. The later encryption of a Stream's saved output was not reviewed, and CBC's timing was not measured. |
| Netty keeps or refuses each field. | 30 terminals made 99,750 contended requests through 50 faults, with kept fields, an attribute, a timer, a numbering encoder, exceptions, pools and futures. | Every reply and number was right. Three handlers gave wrong answers, as below. |
| A Stream never hands out its socket, and an ended one gives each message once. | A relay took 40,956 messages from terminals that then reset, through 143 kills, restores and table losses. It also wrote to `fileno()`. | No stray byte arrived, and nothing came twice. Without a restore, each message was forwarded or was in `undelivered()`. |

## Findings

| Finding | Outcome |
|---|---|
| A peer on the same host hung after a crash, if the input chain dropped what conntrack calls invalid. 0.4.0 passed 5 of 5 runs, and the shift none. | Fixed, and checked again |
| The old daemon accepted a refilled table under shifted sockets, which then hung. | Fixed, and checked again |
| A half-open socket's ACK could reach the wire 2^30 too high. | Fixed. It is now that much too low, and the audit accepts exactly that value. |
| A step replaced a Netty handler with one of the same class and another key. A restart silently brought the old key back. | Now refused |
| A `ChannelGroup` in a field needed no declaration, and lost its members in a crash. | Now refused |
| A map that two channels kept was silently forked by a restart. | Now refused |
| Undoing a step reset a session that kept an `Arrays.asList`. | Fixed, and checked again |
| A TLS 1.2 terminal that sends no extensions was served by 0.4.0's default. It is now refused, since the server would have to sign with SHA-1. | The changelog has the step. Nobody has seen `legacy` serve it, because that host's `openssl.cnf` forbids SHA-1. |
| After a table loss, and at times after a daemon's restart, an ended Stream's messages go to `undelivered()` before the hold time is over. | The manual now says so. Nothing is lost. |
| With no fault, the trial `handlers` had 161 long waits, of up to 47 s, where it had had none. New connections [waited for paused input](../order-of-connections.md) from their address. | Fixed. The same trial then had none. |

## The audit on the merged code

Twelve trials ran with the fresh seed 7731, 240 terminals and 80 s of faults, and five were clean. Four had only long waits (K65), `handlers` among them. `late` showed
[N110](../bugs/N110-new-connections-reset-after-the-hold.md) again, with 120 resets. Two findings were the audit's own: its disk took a mirror's repair for new batches. It read
an offset that it had damaged itself, and it threw at the end of a partial batch. With that mended, neither came back.

## Replaced tests

The changes to older tests of the filter, TLS and Netty were read. For Netty's fields, futures and expected failures, only the names of the cases were compared. They are as strict, with these exceptions:

- K18's expected failure wanted the handshake refused. Its replacement wants a reset with nothing served, which is all that the cure promises.
- The live upgrade of a TLS session from 0.3.0 became a test of saved states, since the gate no longer has s2n-tls.
- Netty's test of a half-close behind a waiting reply had gone with the old order of writes. It is back.
- The tests of the guard on control groups passed without the guard, once ACKs were shifted. They now check that no segment leaves, and fail without it.
