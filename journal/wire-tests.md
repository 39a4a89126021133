# How the wire tests judge the filter

## Problem
The wire tests were written before the filter ran, from the promises alone. Such tests can be wrong
in two ways: they demand what was never promised, or they cannot fail.

## What they demanded wrongly
Most failures of the first run were the tests' own. The guesses that were wrong:

- **Every splice announces a window.** It does only if the peer was told a zero window. The tests
  now ask that the host's last word leaves room.
- **An application may read several segments before it commits.** After a loss, or with ten tiny
  segments in flight, the peer sends no more until it gets an ACK. Two tests deadlocked just as a
  server that commits only whole messages would.
- **Captured timestamps never fall at all.** Under load they fell by one tick between segments
  captured within a millisecond, when two CPUs sent for one session. The check then allowed 10 ticks
  between neighbours within 10 ms of each other, and still caught a probe that ran 2^30 ticks ahead.
  That was more than the evidence, and falls could add up. It now allows 2 ticks below the highest so
  far (the one seen, and the one that Linux's PAWS forgives) within 10 ms of it, and none otherwise.
  That still failed by chance: at a load of 50, overtaken segments were 4 and 6 ticks old. A fall of up
  to half a second then passed too, on a segment with no new byte, ACK or echo. That was a guess, and
  [a count](#how-far-a-timestamp-may-fall) has replaced it.
- **The host discards no SACK block on a duplicating path.** With 10% duplication plain TCP
  discarded 60 and a protected session 53, nearly all D-SACKs of data that was sent only once. The
  check now excepts those. It therefore misses a block that is shifted to below the ACK, which the
  scripted test of SACK translation covers.
- **A random walk ends within a minute.** Linux without timestamps keeps a backed-off timer across
  losses. For such a peer each step of the last upload now has a minute plus that timer, so those
  seeds find a hang and no longer a slow wake-up. [Plain TCP does the same](stalls.md). At
  first every seed had the allowance; those with timestamps are back to one minute in all.
- **A router forwards any packet of over 64 KiB.** Linux 6.18 gives an IPv6 one an 8-byte option, and a
  router then finds its segments too big, on plain TCP as well. The test's router now has 8 bytes more
  room, and the capture reads past the option.

## Whether they can fail
Eleven faults were planted, one at a time, and the tests aimed at each were run.

| Planted fault | Tests that failed |
|---|---|
| A zero window without the SEQ one past our own | 2 of 2 (the model peer) |
| SACK blocks passed to the peer | 2 of 2 |
| The window reopened by the advancing ACK itself | 1 of 1 |
| No checksum check | 10 of 10 |
| ICMP quotes not translated | 2 of 2 |
| Timestamps not shifted | 4 of 10 |
| A rebuilt session proved by any segment | 6 of 10 |
| The peer's SACK blocks not translated | 8 of 8 |
| Any RST in the window believed | 8 of 8 |
| The new socket's window scale ignored | 3 of 8 |
| Old duplicates kept in the input copy | 2 of 2 |

## What they found
Forwarded traffic to the service's port was dropped; frames of another VLAN could reset a session;
a splice never finished once `tcp_timestamps` had been turned off; a SYN with data got no answer
under cookieless Fast Open; naming only a bridge's port as the interface dropped every SYN in
silence; and a rebuild's probes ran ahead of the clock.

## How far a timestamp may fall

The filter stamps segments in order, under the session's lock, but two CPUs then race to the wire. In a
run of all 760 wire and peer tests on Linux 6.18, at a load of 20 to 60, the checks met a fallen
timestamp 491 times, repeats included. Four fell by 2 to 4 ticks and the rest by one, and none came more
than 4 ms after its overtaker. So the limit is 50 ms for fall and lateness together, with an echo or
without. Within it, a late segment is held against *every* segment that overtook it: it may have no
higher ACK than any, and echo nothing that the peer sent after the first. New output passes only at one
tick, since a probe that overtakes it does not show that it exists.

Some 1,000 more tests passed under that rule, and the worst used 18 of the 50 ms: one segment, 21 ticks
behind, in a test that loses the table. It was not kept. It may have been an adopted session's first word,
whose clock lags by as long as the library took between reading it and calling the filter.

No fall at all would be the true rule for each CPU, but a capture does not say which CPU sent a segment.

## The host's own timestamp at its wrap

The kernel derives a socket's clock from a secret of the host's, so a test cannot choose it beforehand.
Searching address pairs for one that wraps within 20 s would take some 200,000 tries. Instead the test
moves an open socket's clock with `TCP_REPAIR`, in three steps that the peer's PAWS takes for forward
ones, and dates the ticket to match. Both cases with a plain crash fail if the filter compares timestamps as
plain integers.

## A peer that throttles itself

One random walk missed its 60 s while its BBR peer sent two segments every 2.4 s into an open window,
each acknowledged in 21 ms. In 26 replays of that seed the rate collapsed five times, and three such peers
that were switched to Reno finished within 4.4 s. [Plain TCP does it too](stalls.md), so the walk cannot
demand otherwise. At first every peer was switched when the faults were over. Now only one is whose own
estimate would keep its backlog for over ten seconds, and the others end the walk on BBR.
