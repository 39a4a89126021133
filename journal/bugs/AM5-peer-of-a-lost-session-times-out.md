# AM5. The peer of a session that is already lost can time out before its RST

Status: open

**Found by** the simulation, with the seeds 18214365168163984, 18214365173626493 and 19968124439314314.
That run was on [a branch of 0.5.0](../experiments/front-and-speed/README.md).

**How it shows.** A session's version record is damaged, and then the table is lost, so the session cannot go on. One of the peer's few retries arrives in the milliseconds before the refill, and gets no RST.
The path loses the others, or the host is down for them. So the peer sees a time-out where it should see a reset.

**Cause.** The late answer of [K36](K36-unanswered-before-the-refill.md) needs an entry. The simulation counts the same coincidence under [K41](K41-unclaimed-reset-at-table-loss.md) if there is no ticket either. With a ticket it fails the run, and no excuse was added.

**To try.** The daemon could send a RST for a missed segment that has no entry. That was not built, because the flow may be an ordinary connection that the host translates, or a socket that its owner has yet to adopt.
Only the host's own stack can tell, so the filter would have to keep the segment and deliver it after the refill.

**Test.** The first of those seeds still fails on 0.6.0. [`left/simulated_peer_gives_up.py`](../../tests/finds/left/simulated_peer_gives_up.py) runs its shrunk scenario and is expected to fail, as 29 of 100,000 schedules did.
