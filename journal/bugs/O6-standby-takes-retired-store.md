# O6. A standby serves a retired store, which nobody resumes afterwards

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** A gateway went from four workers to two, and the previous release stood by with four. It took the left-over stores as they retired, and accepted
connections into them. When it was stopped, half of 60 sessions hung until their hold time ended.

**Cause.** The supervisor took retirement to be final.

**Fix.** It notes the number of the lease's last holder when a store retires, and starts a worker again as soon as the store has had another. That worker follows the
standby, and takes the store when the standby goes. Asking only whether the store is held, five times a second, would miss a short tenure.
Letting a standby open any free store, which would cure [O7](O7-standby-with-new-key.md), would have made this bug commoner.

**Test.** `test_a_retired_store_gets_a_worker_again_once_a_standby_has_served_it` in `tests/server/test_supervision.py`.

**Cost.** While such a standby runs, the gateway keeps one waiting process for each store that the standby has taken.

**Since 0.5.0** [no store is left over](../shards.md), so these rules have gone, and `tests/server/test_shards.py` tests what replaced them.
