# BF4. With a busy upstream, a slow callback each second stops all time-outs

Status: fixed

**Found by** an independent test of the order of input and time-outs, by a model that had not written it.

**How it shows.** There is no fault. One callback in each second takes 0.3 s, and the issuer sends 200 kB a second, with which the handler keeps up. A timer of 2 s ran after 8.3 s and 10.3 s in two runs, and had not run when three others ended, after 20, 20 and 62 s. With a callback of 0.1 s it runs after 2.1 s. It is a regression from the fix of [CH2](CH2-long-turn-ends-a-backlog.md): 5c613f5 ran it after 4.3 s, in 2 of 2 runs.

**Cause.** By reading: each absence piles up 8 KiB by itself, so that read sets `may_prolong_` in `PeerBacklog`. The next absence then moves both `until_` and `latest_`, while `since_` stays at the first absence. Only `kMostBytes` moves that on, after 10 to 20 MiB, which is 50 to 100 s at this rate. Syncs of over 0.25 s are absences too.

**Fix.** `PeerBacklog` is gone, and [the peer's TCP shows](../peers-backlog.md) where a backlog ends. That alone left the script broken. Each absence renewed the older date in `LateInput`, and the filter took no write of 2,000 bytes for a sign.
It now weighs whole writes against the peer's usual ones, starting with its first. The script's timer then ran after 3.3 s.

**Test.** `LateInput.NorDoesAServerThatIsOftenAway`, `Backlogs.WritesOfSeveralSegmentsEndOneIfTheyAreAsLongAsUsual` and `slow_callbacks_stop_all_time_outs.py`. It depends on the sizes of reads, and did not show at 50 kB a second.
