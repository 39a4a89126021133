# MI1. A kill during a repair let an abandoned history overwrite the true store

Status: fixed

**Found by** an independent test of the mirror, by a model that had not written it.

This file is also the account of MI2 and MI19.

**How it showed.** All three begin with a backup that is restored and serves while the mirror's disk is away. The disk then returns with the abandoned history,
which has the higher sequence number. If the start that repaired it was killed between two writes, the next start copied the mixture over the true store (MI1).
A clean stop did so with no fault at all (MI2), and so did any start of a `plain` server (MI19). Each time all 20 answered payments were lost, and none was
reported.

**Cause.** Sequence numbers fork at a restore, and `choose_copy` ranked by them wherever the marks said nothing. The repair had overwritten the row by which the
marks refute a copy. The erasure after a stop opened the store with an empty gate. A plain server has no marks.

**Fix.** A `Store` cannot be opened without a gate, which gives each copy's base as well. If the copy with the lower sequence number was opened later, and the
other does not continue it, the start is refused. A copy that is being remade has the file `half-made`, which is synced before the first write, and is never
chosen. The erasure after a stop admits only the same store at the stopping server's position or beyond.

**What lost.** Never judging by the bare sequence number after a fork would refuse a true store whose row is damaged. Letting the later opening win in a plain
server would rest on the clock alone, and would erase the other history unasked. Our first version refused a half-made copy only if it was chosen, so a
half-made mirror with empty logs beside a missing directory became a new store.

**A restored copy that had overtaken the old mirror** still overwrote it in a plain server, since that mirror looked as if it had merely fallen behind. The store
now keeps where each of its last eight openings began. If a later one lacked the mirror's batches, the two have parted, and the start is refused
(`test_a_plain_store_that_overtakes_its_old_mirror_overwrites_only_its_own_past`). Once eight more openings have begun beyond the mirror's end, nothing shows
that, and the abandoned history is overwritten. The history that has served last loses nothing either way.

**In the simulation.** `engine-simulation --places` finds MI1 to MI5 when their fixes are taken out, as [its account](../engine-simulation.md#two-disks) says.

**Tests.** `tests/store/two_histories_test.cpp` stops a repair at every write, with either copy as the abandoned one. MI2 has
`test_a_clean_stop_does_not_prefer_an_abandoned_mirror_that_has_returned` in `tests/server/test_returning_copies.py`. All failed without the fix.

**Cost.** Remaking a copy takes six more syncs. Where two histories disagree and no mark decides, the operator must move one away. One row has 128 more bytes.
