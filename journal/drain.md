# Draining a host

A reboot resets every session, and `holdfast reset --rate` could only spread those resets, in the middle of whatever each session was doing.

The filter could send FINs by itself, for any program. But it does not know where a message ends, and the store would not know of the FIN. So the loop closes
its own sessions. The daemon keeps the rate in a file that is good for one boot, and writes each owner's share to its [health page](health-page.md). A restarted
gateway or daemon thus carries on with the drain, and no new message is needed. With four workers and 4,000 terminals at `--rate 400`, each full second
closed 398 to 402, and none was reset (one run). Shares are equal, so the rate falls once a worker has none left.

## Between messages

An empty input is not enough. A switch has finished with a payment long before the issuer answers, and a FIN in between would lose the
answer. No layer of ours knows which requests get answers, so the engine counts (`Requests`). A message that its own transaction does not answer adds one,
and any other transaction that sends to the session takes one away. The drain waits for zero, or for 30 s from the last such message. In a session that has never had output only the first 16 start a wait, or a one-way stream would never close.

Two refinements keep busy terminals from staying for ever. If a session has never had a late answer, and none of its messages was passed on to another session or a due row, one prompt answer settles all. And copies of one short message
that does nothing but set a timer start the wait only once. So do the further requests that one call of `on_input` seems to have taken, to judge by what it has passed on, and a message that is both answered at once and sent to an upstream.

Nor does the input have to be empty: see [GR7](bugs/GR7-trailing-byte-stops-a-drain.md).

A program on Streams has no transactions to count. There the version record notes whether the last confirmed input had output after it.

A request can still cross the FIN. Discarding it, as `close()` does, would acknowledge bytes that nobody handles, which loses a stream's data. So it is
handled, and its answer is dropped, as if the terminal had hung up.

## New connections

Closing the listener is not enough either. While a service has sessions, the filter answers SYNs for a missing listener, so a
terminal that had just been closed would be held on the same host. The daemon marks a draining service as vacant, and the kernel refuses them.
