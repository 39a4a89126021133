# CE1. A window stays zero after a table loss under a frozen Stream program

Status: fixed

**Found by** an independent test of the engine, by a model that had not written the code.

**How it shows.** In 3 of 6 runs, a terminal's window was still zero 6 s after its reply.

**Cause.** The window waited for a commit, and the adoption had already made it.

**Fix.** An adoption that commits all input ends that wait.

**Test.** It has no test of its own. `test_input_that_no_worker_has_read_keeps_its_place_and_age` in `tests/order/test_table_loss.py` takes that path.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
