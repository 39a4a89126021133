# DR3. A crash's new connections waited for every idle session's splice

Status: partly fixed

**Found by** [the table of where the time goes](../where-the-time-goes.md), in which the class `churn` made two faults far slower than the rest.

**How it showed.** After a crash or an upgrade, a few new connections waited 0.5 to 1.1 s for their first reply, and with them all later ones of their addresses.
They were those that the old gateway had accepted and not stored, or that the filter accepted in between. The main job has such a connection only in some faults.

**Cause.** We logged each such connection's offer, splice and turn. All were offered within 0.2 s, and spliced in the very millisecond in which their worker had resumed its last idle session.
Offers and stored sessions drew on one stock of marked sockets. The offers ordered theirs and came back in the next turn, by which time the stored sessions' splices had used them up.

Two smaller delays came before that. A sweep ticked every session of the dead owners before it offered any, which took 50 to 130 ms for 5,400 sessions on four crowded cores.
And a service with upstreams ended its recovery only after its last splice, because the daemon then searched the whole table for unstored upstream sessions. Until then it was offered nothing that its store had claimed.

Our first guesses were a dropped SYN and its repeat after 1 s, and a sweep that was put off. The log showed neither.

**Fix.** Offers have a stock of their own. A sweep offers first, and again between its batches of ticks. The filter lists the outbound sessions, so every service ends its recovery as soon as it accepts.
A SYN that is dropped because its listener has just died is [kept](../listen-queue.md) for the next one.

| Worst wait in each fault, s | Kills with a standby | Upgrades |
|---|---|---|
| Before | 0.49, 0.62, 0.47 | 0.15, 0.21 |
| With the new daemon alone | 0.44, 0.41, 0.95 | 0.21, 0.90 |
| With all of it | 0.22, 0.09, 0.22 | 0.17, 0.20 |

Each row is one run on four crowded cores, with 5,000 stored sessions, four workers and 400 new connections a second.

**This does not meet the target for a hand-over at shared addresses,** which is 0.2 s and two round trips. At a scale of 0.25, `dials-in-a-hand-over.toml` gave new connections a p99 of 2.0 s in the upgrade and 0.19 s in the kill at 3579d2e3, with worst waits of 2.5 and 1.8 s.
With the fix it gave 1.7 and 1.6 s, although every session was spliced within 1 s (one run each, on crowded cores). That wait was for terminals without timestamps, which took 1.9 s to show that they had kept nothing back. They [now take 0.6 s](../redials.md#what-stands-in-the-way), but late ACKs keep coming in a busy switch, and at full size new connections still wait 1.2 to 3.3 s.

**Test.** `test_an_offer_is_taken_between_the_resumes_of_other_sessions` in `tests/daemon/test_unclaimed.py`, and `bench/scenarios/dials-in-a-hand-over.toml` for the time.

**Cost.** The list takes 16 bytes for each of `max_sessions`, rounded up to a power of two.
