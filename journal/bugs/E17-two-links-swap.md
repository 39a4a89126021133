# E17. Two links to one issuer change places in a restart

Status: fixed

**Found by** an independent test of steps, by a model that had not written them.

**How it showed.** Two connections to one issuer signed on as 0 and 1. After 28 of 30 kills, what a step sent to `upstream(0)` went down the second.

**Cause and fix.** It is [S3](S3-twin-upstreams-swap.md), seen through steps. The finder's script would also have passed if repeated addresses were refused,
so the test demands that each connection keeps its index.

**Test.** `test_upstreams_with_one_address_keep_their_places` in `tests/server/test_upstreams.py`.
