# Z83. A worker that let go of its store closed the port on others that were starting

Status: fixed

**Found by** an independent test of the fix of [N71](N71-redial-refused-after-a-restore.md), by a model that had not written it.

**How it showed.** Two owners of a service had yet to listen. One released its store, the other reset the last session, and that terminal's redial was refused.

**Cause.** That fix ended the wait for a listener when an owner let go, but the wait belongs to the whole service.

**Fix.** That part is undone. The port closes anyway once its address is forgotten.

**Test.** `test_a_gateway_that_resets_every_session_before_it_listens_gets_the_redials` in `tests/hosts/test_no_listener.py` now has such a worker, and failed without the fix.

**Cost.** N71's 5 s also apply after a gateway that exits before it listens.
