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
share one, and an address gets about a ninth of the loop's time for them. That collapsed behind a NAT, and surveys now read [a shortlist](shortlist.md). Entries grew by about 100 bytes, and a line takes about 110.

The waiting connection is simply not read. So it needs no stored state: after a second crash it still
has no input, and waits again. Steps acknowledge input before they handle it, so their worker declares
a debt ahead of the commit. A step that commits in its message's own batch declares nothing.

## What the first version missed

- A reset ended the wait although the payment's callback was still running. The owner now says when it is done.
- A debt that an old copy of the store does not have held its address for a hold time. The daemon now
  forgives what a store's new owner has not repeated.
- A terminal's step that could never commit shut its address out for good. Release 0.5.0 set it aside after 30 s, which lost
  the order in any longer outage of a database.
- Paused input held later connections back. In the audit, with no fault at all, handlers that pause for slow readers made new connections wait
  up to 123 s, against 3 s before. So 0.5.0 set that aside too. Both now [keep their place](waiting-input.md), up to the service's limit.
- **A shared address never recovered.** An independent test put 600 terminals behind one address, with
  2 s of patience. After an outage of 11 s, 0.4.0 was back at 1,700 requests a second in 3 s. Strict
  order stayed at 220, since each connection waited a step and a sync for the last, while 300 a second
  dialled again. The first cure relaxed the order: in a crowd of more than 32, input under 0.5 s old held nobody. The test then recovered
  in 12 s, but terminals with 0.4 s of patience were overtaken 49 times. [The order is strict again](#a-crowd-behind-one-address).
- **Surveys swamped a large host.** Each session's first input surveyed its whole address, however long ago it had opened. At the end of `headroom.toml`, 250,000
  terminals speak within 5 s, many for the first time and up to 640 to an address. The more of them waited, the longer each survey took. Calls to the filter took half of the
  gateway's time, 170,890 replies waited over 3 s, and the worst 9.2 s. A survey now also clears every connection that opened before the oldest input that it found. No
  reply then waited over 3 s, as at 0.4.0. These are single runs on a quiet machine. Resume p99.9 in them was 0.91 and 1.07 s, against 0.43 and 0.62 s at 0.4.0, and
  how much of that the surveys cause is not known. The daemon's [mark of handled input](#a-lost-table) now spares such a connection its survey altogether.

## A crowd behind one address

The same test ran with the relaxation taken out: 600 terminals, three workers and an outage of 11 s. These are single runs on a machine with a load of 45 to 65 on 32 cores.
Terminals dial again 300 times a second, so any lower rate never catches up.

| Change, each added to the last | Connections served in a second |
|---|---|
| The daemon offers an address's connections from the outage in runs, one to each worker | 20 to 100. Every survey made a group that then looked at all 8,000 connections by itself. |
| A connection needs no survey while an earlier one of its worker waits | 100 to 200. The runs drained, but the redials had been dealt out at random, and each waited for a sync. |
| In a crowd, a program on the listeners deals new connections out in runs of 0.1 s | 15 to 100, except for handlers after a kill. I blamed the disk. A trace showed the loop asleep: the next connection was in another group, which looked every 50 ms. |
| **An address has one queue, which looks often while anything ahead of it moves** | Handlers had caught up within 3 s, and steps within 18 s, after a kill and after a freeze. None was out of order. |

The last was not measured without the others. Steps are slower because this test makes one in 300 take 0.5 s, and strict order runs an address's first steps one at a time. That limit
is the rule's own: an address whose terminals dial faster than its first steps complete never catches up.

Runs end a second after the last long wait, so no address is tied to a worker. Having the filter choose the listener would not need a crowd to form first, but `bpf_sk_assign` cannot choose among listeners that share a port.

## A lost table

A new table cannot know whose input was waiting, so it presumes the worst until it is told.

| What was lost | Where it comes from |
|---|---|
| When a connection opened | Its version record, whose time and TSval are now dated back to the SYN. The format is unchanged. |
| Its debt | One is presumed for every record, even of a session that its peer has reset. Each owner remembers what it has declared and says it again, and the daemon then forgives the rest. |
| Uncommitted input | It counts as unknown until the socket is adopted, or after a resume until [its peer has shown](peers-backlog.md) that it has no more. |
| The input's age | At each sweep the daemon notes, in the file of records, a time before which all input has been handled. Input counts from then, so its age errs high by up to a sweep's gap, or by the daemon's absence. |
| A connection that nobody had accepted | The daemon finds its socket, and names its address to the owners, whose surveys wait until it is claimed. The socket gives its age, to a tick of the kernel. |

Keeping each debt in the version record was the other choice. The record has no free bit that 0.4.0 would ignore, and a frozen or dead worker could not note its unread input there anyway.
Reading the old table would mend only the rehearsal with `drop-state`.

With four losses under a stalled or killed gateway, none of 19,622 requests was out of order, where one loss had put 476 and 295 out. Nine ages were 0.6 to 0.8 s too high, and none was too low.
The price is that after a table loss, the idle sessions of a worker that is down hold their addresses' new connections back until it returns or the hold ends.

## A FIN that does not come

I expected the filter to have seen the FIN of a terminal that hung up. It has not, because it answered
the request with a zero window, and Linux keeps its FIN back from that.

| Attempt | Result with this machine's Linux 7.3 as the peer |
|---|---|
| Use only a FIN that came | `peer_closed()` was false in the ordinary case. |
| Pulse the window before the resume | It worked only before the peer's first retransmission: 1 of about 300 was dropped under load. My explanation is that a time-out leaves a congestion window of one segment. |
| **Also store and acknowledge the request, and then wait for the peer's answer** | It missed 0 to 7 of about 300. |

A connection that a living worker has accepted, and that only waits for its turn, has had no outage and is not sounded. After two kills of one worker among three, 44 to 61 such requests were handled with their FIN unseen.
Sounding those too still missed 28, and the queues no longer drained between the faults, so it was taken out again.

So a FIN cannot be had for nothing. The peer's TCP sends the same retransmissions whether or not its application has closed, and only an ACK of the request, which promise 1 allows only after a sync, reliably frees the FIN. To know before
the request is handled, a server must wait that sync and a round trip for every waiting terminal, and more for one that has not closed. By default `peer_closed()` therefore says only what has reached this host.

The pulse stays, since it is all that Streams get. Both together added about 1.5 s to the worst wait, with
seven redials a terminal, and the pulse lets backlogs past the pacing. Resume time is the main job, so the option
`abandoned` is off by default. The order does not depend on it.

## Streams

Streams at first had no order, since the application has its own loop and transactions, and the library does not know which unconsumed bytes are whole messages.

A new Stream now simply reads nothing until its turn, by the same `Turnstile` as the server layer. Whichever Stream is pumped or confirmed advances the queue for all, and wakes those whose turn has come.
An earlier Stream counts as handled only once that is confirmed, even in the same process, because its transaction may be another thread's or may be rolled back. So an address's queue moves by one connection for each transaction.

A Stream that is saved with input unconsumed declares a debt. A framing tells whether that input is a message. Without one, input is incomplete once the application has looked at it and consumed nothing.
An application that consumes some and does not look at the rest gets one more event, or a peer that stopped in mid-message would shut its address out. The audit's gateway never looked at input once it had ended its output, and so held new connections back for 30 s. A turn of a Stream that can no longer answer therefore counts as a look.
A new call by which the application says so would have been exact, but no existing program makes it.
