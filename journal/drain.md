# Draining a host

A reboot resets every session, and `holdfast reset --rate` could only spread those resets, in the middle of whatever each session was doing.

The filter could send FINs by itself, for any program. But it does not know where a message ends, and the store would not know of the FIN. So the loop closes
its own sessions. The daemon keeps the rate in a file that is good for one boot, and writes each owner's share to its [health page](health-page.md). A restarted
gateway or daemon thus carries on with the drain, and no new message is needed. With four workers and 4,000 terminals at `--rate 400`, each full second
closed 398 to 402, and none was reset (one run). Shares are equal, so the rate falls once a worker has none left.

## Between messages

An empty input is not enough. A switch has finished with a payment long before the issuer answers, and a FIN in between would lose the
answer. No layer of ours knows which requests get answers, so the version record notes whether the last confirmed input had output after it, and the
drain waits up to 30 s for that. A session that has never had output waits only once, or a one-way stream would never close.

That guess has limits. With two requests outstanding, the first answer seems to settle both. A terminal that has had replies, and sends unanswered heartbeats more often than every 30 s, is never closed,
and the command then fails and says how many are left.

A request can still cross the FIN. Discarding it, as `close()` does, would acknowledge bytes that nobody handles, which loses a stream's data. So it is
handled, and its answer is dropped, as if the terminal had hung up.

## New connections

Closing the listener is not enough either. While a service has sessions, the filter answers SYNs for a missing listener, so a
terminal that had just been closed would be held on the same host. The daemon marks a draining service as vacant, and the kernel refuses them.
