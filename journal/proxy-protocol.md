# The PROXY protocol

## The problem

A balancer that proxies TCP gives every terminal its own address. A new connection waits for the input of its address's earlier ones, so behind HAProxy 300 terminals that each sent one request to a back end of 0.2 s were served one after
another. The last reply came after 66 and 69 s in the study that found this, and `holdfast why` could find no terminal.

| 300 new terminals, 2 ms apart | The last reply, in seconds |
|---|---|
| Directly | 1.0, 1.0, 1.0 |
| Through HAProxy 2.6 | 67.8 |
| Through HAProxy, with `send-proxy-v2` and `balancers` | 0.9, 0.9, 0.9 |

Connecting takes about 0.7 s of those. With 5,000 terminals at once it was 2.1 s through HAProxy and 1.7 s directly, in one run each. All ran on four cores of a busy machine, with one process on steps and its store in memory.

## Who reads the header

| Option | Result |
|---|---|
| The filter, which then moves the peer's first sequence number | Every interface would get it for nothing. But it needs a parser of IPv6 text in eBPF, and would acknowledge bytes that nobody has committed. Not built. |
| `Owner::accept()`, before the session has a ticket | The ticket would never change. But a part of a header could not be committed, and a sender that follows Nagle's rule sends the rest only after that ACK. Not built. |
| **`StreamCore`, ahead of TLS** | Chosen. The server layer and Streams share it, and both already knew a session that is not yet established. |

Until it is whole, the header is input like any other, so a crash at any byte needs no new rule. The core peeks, and reads only the header's bytes. The request behind it must stay in the socket, since unread input is how a connection waits for its turn.

The setting is the application's and not the daemon's. A `plain` server has no daemon and must still read the header, and an old library would ignore a daemon's setting in silence.

Debian has no library for this protocol in C or C++. The parser is a pure function of about 130 lines. Its fuzzer checks that the verdict depends neither on where the input is cut nor on what follows the header, and found nothing in 427,000 runs.

## Where the address is kept

It goes into 20 of the ticket's 28 spare bytes, with the header's size. Every store and snapshot has the ticket, so no format changed, and 0.6.0 passes over those bytes. A flag would have made it refuse the ticket.
The price is that a ticket changes once. The store writes a session's origin only in an image, so a header that comes after the first save forces a second image. The destination address did not fit, and is not kept.

The version record has no room either. So a rebuilt table lacks the names until each session is adopted or resumed.

## Order

The library tells the filter each session's terminal, with one call. A session whose header nobody has read is *unnamed*, and may be any terminal's. That is the hard case: after an outage, a payment can still be in another worker's accept queue
while its reversal is being read.

| Option | Result |
|---|---|
| Move a named session to its terminal's list in the filter | The unnamed ones still need the balancer's list. An ended session that shares its entry with a newer one, a moved table and a rollback would each need a rule. Not built. |
| **Leave the lists alone, and give each answer a hash of the terminal** | Chosen. Whatever loses a name only makes others wait longer. |

A survey of the balancer costs as much as it has active sessions, as for a NAT. One serves all of the terminals that ask in one turn. If each terminal then watched the earlier unnamed connections by itself, 1,000 new ones behind 1,000 unnamed would
make a million looks. So they first wait together until those have names, and a test holds that to three looks each. That first wait is only a saving. The second looks for unnamed sessions again, because a table loss can take a name away between the two.

A terminal that dials again may get another balancer, so each survey covers all that are named by a single address. The members of a subnet cannot be listed. Using the ones that a worker happens to have seen would make the order rest on a guess.

## Under load

Sixty threads played a balancer for a gateway of three workers, with headers cut at random. Through 12 kills and then 12 takeovers by a standby, 18,299 connections had every reply right. After a final kill with a table loss, the filter named all 933 that were still open correctly.
A second run kept enough sessions open to allow early replies. Its 20,656 connections and 5,157 names were all right too.
