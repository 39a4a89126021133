# O7. A store is left unserved when a standby gives it to a worker that cannot read it

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** A standby had a key that the serving gateway lacked. A worker was killed, and the standby stood in and encrypted the store. The replacement asked for the store
back, and then could not read it. Both gateways ran, and terminals waited 26 to 44 s or were reset. It took 3 of 20 kills.

**Cause.** A standby starts a worker only for a store that it sees held, and it looks every 50 ms. The replacement held the store for less than that.

**Fix.** A standby that was asked to leave a store takes it again if it is free a second later. It takes no other free store, because of [O6](O6-standby-takes-retired-store.md).

**Test.** `test_a_standby_takes_back_a_store_that_its_successor_cannot_serve` in `tests/server/test_supervision.py`. It stops the standby's supervisor during the short
tenure, so that the race goes wrong every time.

**Cost.** None.
