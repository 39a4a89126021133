# The order of connections

In an outage the filter accepts redials, which plain TCP would refuse. With 2,000 terminals that hung
up after 5 s, an outage of 19 s and four workers, 512 had a later connection's request carried out
first. A reversal can thus overtake its payment. With what follows, none had (one run, 2,255 abandoned requests).

## Who knows what waits

| Option | Why not, or why |
|---|---|
| Give each address to one worker | A NAT would overload that worker, and stored sessions cannot move. |
| The daemon offers connections in order | It knows nothing of steps, a frozen worker needs no offer, and accepting has to work without the daemon. |
| A file that the workers share | No worker knows of a connection that it has yet to accept, or of input in a socket that it has yet to poll. |
| The filter counts waiting sessions for each address | It costs every request two atomic writes, and one lost decrement would shut an address out for good. |
| **The filter lists sessions by address, and a new connection looks through them** | Only new connections pay. The list is a hint, and each session's entry is the truth. |

Only the last was built. An eBPF program cannot lock two entries, so the list is not linked. Lines are
numbered, a removed entry's line is just deleted, and a survey notes the gaps that it finds. A wrong or
missing note costs only time. A survey visits every session of the address, so new connections
share one, and an address gets about a ninth of the loop's time for them. Entries grew by about 100 bytes, and a line takes about 110.

The waiting connection is simply not read. So it needs no stored state: after a second crash it still
has no input, and waits again. Steps acknowledge input before they handle it, so their worker declares
a debt ahead of the commit. A step that commits in its message's own batch declares nothing.

## What the first version missed

- A reset ended the wait although the payment's callback was still running. The owner now says when it is done.
- A debt that an old copy of the store does not have held its address for a hold time. The daemon now
  forgives what a store's new owner has not repeated.
- A terminal's step that could never commit shut its address out for good. It is now set aside after 30 s. Doing that at once would lose
  the order in every brief outage of a database.
- Paused input held later connections back. In the audit, with no fault at all, handlers that pause for slow readers made new connections wait
  up to 123 s, against 3 s before. A pause now sets input aside.
- **A shared address never recovered.** An independent test put 600 terminals behind one address, with
  2 s of patience. After an outage of 11 s, 0.4.0 was back at 1,700 requests a second in 3 s. Strict
  order stayed at 220, since each connection waited a step and a sync for the last, while 300 a second
  dialled again. In a crowd, input under 0.5 s old that has met no outage now holds nobody. The same test then recovered
  in 12 s, with none out of order. The price is that terminals with 0.4 s of patience were overtaken 49 times
  while a worker stalled. Not tried: offering an address's connections to the workers in runs, which would spare most of the syncs.
- **Surveys swamped a large host.** Each session's first input surveyed its whole address, however long ago it had opened. At the end of `headroom.toml`, 250,000
  terminals speak within 5 s, many for the first time and up to 640 to an address. The more of them waited, the longer each survey took. Calls to the filter took half of the
  gateway's time, 170,890 replies waited over 3 s, and the worst 9.2 s. A survey now also clears every connection that opened before the oldest input that it found. No
  reply then waited over 3 s, as at 0.4.0. These are single runs on a quiet machine. Resume p99.9 in them was 0.91 and 1.07 s, against 0.43 and 0.62 s at 0.4.0, and
  how much of that the surveys cause is not known.

## A FIN that does not come

I expected the filter to have seen the FIN of a terminal that hung up. It has not, because it answered
the request with a zero window, and Linux keeps its FIN back from that.

| Attempt | Result with this machine's Linux 7.3 as the peer |
|---|---|
| Use only a FIN that came | `peer_closed()` was false in the ordinary case. |
| Pulse the window before the resume | It worked only before the peer's first retransmission: 1 of about 300 was dropped under load. My explanation is that a time-out leaves a congestion window of one segment. |
| **Also store and acknowledge the request, and then wait for the peer's answer** | It missed 0 to 7 of about 300. |

The pulse stays, since it is all that Streams get. Both together added about 1.5 s to the worst wait, with
seven redials a terminal, and the pulse lets backlogs past the pacing. Resume time is the main job, so the option
`abandoned` is off by default. The order does not depend on it.

## Streams

A Stream's application has its own loop and transactions, and the library does not know which of its
unconsumed bytes are whole messages. So Streams get the age and the close, and no order.
