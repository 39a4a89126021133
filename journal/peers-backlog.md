# Input that waits with its sender

## Problem
A withheld ACK, a zero window or a frozen table keeps input in the peer's own buffer. It looks new when it arrives, so a time-out or a later connection could overtake it.
Several rules each guessed how long such a *backlog* takes to come, and a narrow, long or lossy link beat every one.

## The rule
The filter notes since when it may have kept each peer waiting (`src/protocol/backlog.hpp`). An ACK that is 0.2 s late counts, and so does a window that we have shut. An upstream can also be held up by a prompt ACK, but only by its wait in each round trip, so such a backlog is taken to be at most 32 of those waits old.
Only the peer ends any other:

| What it sends | How sure that is |
|---|---|
| A FIN in sequence | It is exact. |
| An empty segment at our ACK, once it has shown that it has that ACK and an open window | It is exact, unless the peer corks or paces, or [its writer was blocked](bugs/CH2-long-turn-ends-a-backlog.md). |
| Two answers to probes, where it cannot show that | It is wrong only if the path has lost every copy of our ACK. |
| Two writes, as PSH shows them, that end in a short segment, leave room in the window and are of its usual length. After a stall, its [flights must also have shrunk](bugs/BJ6-writes-kept-apart-end-a-backlog.md). | It is a strong hint. A busy link gives nothing better. Unless an upstream has merged its writes meanwhile, [deadlines are marked for a time](bugs/BW2-flat-flights-end-a-backlog.md). |

None of these counts while the peer's SND.NXT is known to lie beyond what has arrived. After a move or a loss of the table, a retransmission looks like new input, so the peer must first show its SND.NXT.

A probe leaves only when a deadline or a new connection waits for the answer. The waiting worker asks for it, so it needs no daemon. An idle peer is not probed after a move or a table loss, since a NAT may have forgotten it.

In the engine, `LateInput` keeps the filter's date until all that arrived under it is handled. A deadline asks the filter after the clock is read, and does not rely on the last poll.
After a start, a stall or a change of the table, the first row that is due begins a `RollCall` of all terminals, 256 at a time. Nothing says which of them has a row's answer.

## How it is tested
`engine-simulation --senders` gives each peer a send buffer, a path and an entry that the real `backlog.hpp` keeps, and orders connections with the real `Turnstile`.
It requires that nothing unmarked goes ahead of input which a host that acknowledges at once would have had. `engine.catches_EN15` and `engine.catches_EN16` take the two waits out, and it finds both.
Its paths lose nothing and its windows stay open, so those cases are left to `tests/protocol/backlog_test.cpp` and `tests/order/test_backlogs.py`.

## What was tried and dropped
- [The first trial](experiments/backlog-by-timer/README.md) started the daemon's timer at each late ACK. That probed peers for which nothing waited, and it took a short segment beyond a hole for the end.
- Counting an upstream's flights from the application's side covered neither terminals nor new connections, and took a lost flight for silence (AP1, AP4).
- At first an echo counted only if it was 20 ms later than our ACK, so it took two probes. Linux answers one in half a second (`tcp_invalid_ratelimit`), and 150 queued connections
  took over 20 s after a table loss. I had suspected the daemon's wider list of sockets, but a capture showed the unanswered probes. The first probe now has a TSval of its own, and waits for the ACK of any output in flight.
- Any two answers at first ended a backlog. The engine's simulation showed that on a long path they can answer probes from before our latest ACK. Without an echo, an answer now counts only a second after the last of those.
- A probe with one old byte would escape that limit, but the filter has no byte of the stream to send.
- One short segment is not enough. Linux sends the end of each packet buffer as it is, so a backlog can have them too.

## What is left
- A wait ends, with a mark, once a peer has left probes unanswered for 3 s, or has had room for 30 s. A send buffer is taken to hold at most 8 MiB for an upstream, and 4 MiB for a terminal.
- A peer shows what it has kept back only after its first ACK, so a queue of unread connections moves by one in a round trip. With more than 32 at one address, or once one has proved silent, their peers are not waited for, and what goes ahead is marked.
- An unprotected upstream has only the estimate of release 0.5.0, `PeerBacklog`. Without it, a row passed an answer behind 3 MB on a link of 8 Mbit/s. Nothing is known under a filter older than 0.6.0.
- A timer asks only upstreams and its own session, since one slow upload would otherwise stop every heartbeat. Other terminals, and connections that have yet to be accepted, get `kCatchUp`.
- The age of input still rests on `Line::backlog_until`.
- A terminal's blocked writer is noticed only if its backlog stops at a full segment.
- Input that the path has lost is not waited for, unless a FIN has come from beyond it.

## Cost
An entry grows by 168 bytes. A timer that fires costs one call, and so does each turn in which an upstream has or may have input. A deadline can come a round trip or two later.
An upstream that sends only full segments delays deadlines by up to 30 s, and a terminal that was uploading in a stall does so to its address's new connections. The effect on the main job's speed was not measured.
