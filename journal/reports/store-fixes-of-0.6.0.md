# An independent test of the store's changes, by a model that had not written them

The runs were at a22c3640 unless another commit is named. The changes to admission, the drain, `gateway-switch` and the change of roles got no test aimed at them, for lack of time. Only the diffs of admission and `gateway-switch` were read.

## Finds

| ID | What happens | a22c3640 | 5c613f5 |
|---|---|---|---|
| BD1 | A store with a backup of hard links cannot start on a nearly full disk. | Broken in 3 of 3; its control held. | Held in 2 of 2. |
| BD2 | Such a store is refused after a reboot and a kill in the first start. | Broken in 3 of 3; its control held. | Held in 2 of 2. |
| BD3 | A returning mirror's delivered records fill and fail the sound copy. | Broken in its one run, so it was not repeated, and its control was not run. | Held in 1 of 1. |

At cd22be37, which has the fix 10d6b3d9, BD1 and BD3 held and BD2 was still broken, in one run each.

A first attempt at random faults under load never started, through a mistake in my wrapper. Two runs at cd22be37 then made 55 faults, and one of them changed back and forth between the gateway of that commit and of 5c613f5, under the newer daemon. None of 24,510 payments was lost, all 8,212 due rows were sent once, and no reply was wrong.

## The changed tests, up to cd22be37

A bug was planted only for the first. The other verdicts come from reading.

- **The NAT test is as strict as before for its bug.** With `vary_repeat` disabled, the new and the old form each failed 3 of 3 times (299 s against 400,000). Without it the new form passed once. It no longer covers a retransmission between the resume and the commit.
- **Slightly looser in time:** `client/test_records` allows 3 s of pauses for the offer, in place of `accept()`. `daemon/test_records` allows 9 s from the end of `drop-state`, in place of 10 s from its start, which is looser only if that takes over 1 s. Their properties are still asserted.
- **Narrower staging, same assertions:** `test_absences`, `test_no_listener`, `test_absent_peers`, `test_bad_disks`, `test_mishaps`, `test_old_copies`, `test_unanswered` and `test_restart`.
- **Changed with the product's rule:** `test_high_water` now expects `may_repeat` after every reboot, so the promise that the mark rules a repeat out is withdrawn. `test_lineage`, `wire/test_gateway` and two cases of `test_bad_disks` now accept a loss where 5c613f5 simply started.
- **As strict or stricter:** all of `tests/store`, `faults.cpp`, the testbed, the harness, `.ci/quick`, `.ci/repeat` and the Makefile. `.ci/run` keeps every group and stops earlier on a failure. Cases marked `races_a_clock` run in a group of their own, also under AddressSanitizer. The label `finds` is left out of the logic group.

## Leads

- 5c613f5 does not know `half-made`, so a rollback after an interrupted repair should leave that file in a whole copy.
- The old and the new `gateway-switch` lock different files, so they do not exclude each other during a package upgrade.
- No bug was planted for the tests that halt the clock.
