# Judging a release

`gateway-switch` said "is serving" of a release that reset 100 of 100 sessions, because it asked only whether any was held. A loop over
forty hosts would have done that to all of them. `holdfast verify` now judges the host, and the script watches with it for 30 s.

## A moment, not a snapshot

Comparing with a saved `status` was the first plan. Its counters start again with the daemon, and it needs forethought. Resets and events are
on disk with their times, so any moment will do, also across an upgrade of the daemon. Only the counts of requests and replies are in memory.

## Lost sessions

| Rule | Why not, or why |
|---|---|
| Any reset fails | Among 60,000 terminals, some peer always resets or sends rubbish. No rollout would finish. |
| Over 1% of the sessions fails | A release that resets each payment, at ten a second, would pass for a minute. |
| Compare with the mean of the last hour | The first try of a bad release would excuse the second. |
| **Compare with the median of five earlier periods** | It needs no setting. Three bad periods of the five still raise the bar. |

A reason that only the host can cause, such as `stale_store`, fails at the first. The thresholds are judgments, and no real fleet has tried them.

## Stopped replies

A release can commit each request and answer none. Then nothing waits and nothing is reset. The sockets' times of last input and output
would show it, but so they would for any terminal whose heartbeats need no answer. So the library counts commits with input and with output, and
the service is compared with its own last hour. After a restart of the daemon, or in the first upgrade from 0.4.0, there is no such hour, and the command says so and passes.

That was not enough. An independent trial had a release ignore every second request. Its 60 terminals each waited for a reply and sent no more, so all hung within 10 s, while half of all
requests had been answered. `verify` passed it. The library now also counts the sessions whose last input has had no output, and that too is compared with the time before.

## Passing faults

A sound worker can crash once. So a watch tolerates a missing owner or held sessions for 10 s, and two deaths of one store's owner.
A release that answers nobody, or throws for everybody, is therefore taken back after about 10 s, and one that resets sessions after the 3 s in which the script waits for the resume.
`--back` is not watched, since a fault of the host would then bring the bad release back.

`tests/daemon/test_fleet.py` rolls a release over five hosts. It is bad only for the terminals of the last three. Two hosts end on it, the third goes back, and two are never touched.
