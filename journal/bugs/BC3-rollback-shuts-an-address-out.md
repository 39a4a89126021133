# BC3. A rollback to 0.4.0 with a message waiting shuts that address out of the other processes

Status: fixed

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it showed.** Two steps processes share a port, as docs/steps.md describes. One is stopped in order while a step is out, and 0.4.0 is started on its store. That answers the message, and the terminal stays connected and idle. Of 20 new connections from that address, 6 to 10 had no answer, in 4 of 4 runs. That is about the share of the process which is still on this release. One run watched for 75 s, which is past the hold time. `holdfast verify` fails. Unlike CL11, this needs no loss of the table. If this release is started again in place of 0.4.0, all 20 are answered (2 of 2).

**Cause.** The newer library had declared a debt, which 0.4.0 never withdraws. The daemon forgave debts only for an owner that had named its own.

**Fix.** That of [CL11](CL11-old-process-shuts-addresses-out.md), which covers declared debts as well as presumed ones.

**Test.** `test_a_rollback_leaves_no_debt_of_the_newer_release` in `tests/releases/test_older_owners.py` failed without the fix.

**Cost.** None.
