# Balancers that time a zero window, and NATs that forget

## A pulse in a long zero window

F5's default ends a connection after 20 s of zero window, which a stopped plain server would not show. In a model of that rule, 65 and 105 of 400 windows stayed zero for longer
after an outage of 19 s, because the paced recovery adds to it. No real balancer was tried.

A pulse has a danger: if the path delivers the open window and loses the zero one, a peer that has used up its retries gives up at its next time-out.

| Option | Result |
|---|---|
| Only document the setting | Promise 3 has no margin behind such a balancer. |
| A pulse at a fixed time | It may fall just before a time-out. Not built. |
| An open window from an old SEQ, which peers ignore | It would satisfy the model and no real proxy. Not built. |
| **A pulse 0.1 s after the peer's first segment from 8 s on** | Chosen. 0 of 400 stayed zero for 20 s, and the longest for 16.3 s, in one run. |

The peer's next time-out is then at least 8 s away, and the zero window goes out four times within a second. The peers' own timers spread the pulses. lwIP, libslirp, gVisor and the Windows model
pass their outages of 20 s with it, and no failure in 8 million schedules of the simulation was traced to it.

It costs five packets for each session that waits so long, and needs the daemon. There is one pulse in each wait, because each uses up a SEQ of the table's band. So it covers an outage of
20 s and its recovery, and not a whole hold time.

## No probe for an idle peer

A rebuild sent every peer an ACK and a probe. A NAT that had forgotten an idle flow answered with a RST, and 20 of 20 such sessions were lost, although their next request would have revived the mapping.

An adopted socket's peer is now sent nothing if it can be waiting for nothing. The hard part is a reopening that the lost table was still repeating, since some stacks never probe a zero window.
The filter therefore tells the owner of each commit that reopens, and the owner says at the adoption how long ago that was. Without that, the simulation finds a hang within seconds.

My first version missed one way, which came three times in 6 million schedules. A refilled entry sent a zero window, and was lost in its turn before the owner had seen it. The owner now also
says how many lost tables it knows of. The next 20 million had two more hangs: an adoption that itself brought a stalled commit, and a window that a rebuilt entry had shut at an ACK for output.
The owner now claims no calm in either case.

Ignoring a RST that answers our probe would have covered more cases, but nothing tells it from a peer's own. It was not built.

**What is left.** If the application dies with the table, nobody knows which peers were told a zero window, so all are still probed. So are the peers that the pacer samples in a large outage.
A peer whose RST the path has lost is now found only by the next output or keep-alive, as on plain TCP.
