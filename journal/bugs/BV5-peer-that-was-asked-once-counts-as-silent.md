# BV5. A terminal that is probed only once counts as silent, and a row is marked without need

Status: open

**Found by** a run of fresh schedules with `--senders`.

**How it shows.** Seed 771542 fails with "needless mark". Nothing was overtaken.

**Cause.** A terminal was probed just as its backlog was acknowledged. That did not prove the backlog's end, and the wait that had asked for it ended otherwise. The filter's 3 s for silence run from the first probe, whether or not more follow.
A roll call asked again after 2.9 s, and the time ran out before the answer could come over a round trip of 0.2 s. The filter then reported the terminal as unheard, so two rows were marked.

**To try.** Count only the time in which the peer is being asked. Starting the 3 s again at each answer would make every peer that answers and proves nothing, such as one with a blocked writer, hold deadlines back for 30 s.

Seed 9920350 without `--senders` also reports a needless mark. It has no filter, so its cause is another, which has not been traced. Neither has that of seed 5530581 with `--senders`.

**Script.** `failing_schedule.py SEED=771542`.

**Since 0.6.0,** a row just after a restart or a stall [is marked in any case](../marks-from-history.md), so this shows only with a short `doubt_seconds`. The simulation runs that seed with none.
