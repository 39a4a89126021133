# BC5. A single Server's mirror was left behind when its store moved into `store-0`

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** `holdfast store rows` listed the old mirror as the store, a dry run failed, and 50 booked card numbers were never erased.

**Cause.** `serve()` refused a single store's files only in the directory, so nothing told the operator to move the mirror's.

**Fix.** It refuses them in a mirror that has no `store-N` yet. Where an earlier release has made one beside them, the operator must delete the old files.

**Tests.** `test_a_mirror_that_is_still_a_single_servers_is_refused` in `tests/server/test_doubtful_starts.py`.

**Cost.** None.
