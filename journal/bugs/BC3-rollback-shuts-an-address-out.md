# BC3. A rollback to 0.4.0 with a message waiting shuts that address out of the other processes

Status: open

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it shows.** Two steps processes share a port, as docs/steps.md describes. One is stopped in order while a step is out, and 0.4.0 is started on its store. That answers the message, and the terminal stays connected and idle. Of 20 new connections from that address, 6 to 10 had no answer, in 4 of 4 runs. That is about the share of the process which is still on this release. One run watched for 75 s, which is past the hold time. `holdfast verify` fails. Unlike CL11, this needs no loss of the table. If this release is started again in place of 0.4.0, all 20 are answered (2 of 2).

**Cause.** By reading. The new library has declared a debt for the stored message in the filter's table, and 0.4.0 never clears it. `LapsedDebts::list_recovered` forgives only for an owner with `has_named_debts`. That is the root of CL11 too, but the cure given there drops only presumed debts, and this one was declared.

**Fix.** None yet. A cure to try: drop every debt of a store, those of ended sessions included, once an owner that does not know of debts has recovered it.

**Test.** [`tools/rollback_shuts_address_out.py`](../../tests/finds/tools/rollback_shuts_address_out.py) shows it, and is expected to fail.
