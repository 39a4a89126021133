# S17. An upstream that was silent is reached half a minute after its return

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** An upstream dropped all packets for 40 s. It was reached 28 s after its return, although the manual promises an attempt every 2 s.

**Cause.** An attempt was never given up, so the kernel's back-off for an unanswered SYN set the pace.

**Fix.** Each attempt has a deadline of 4 s, or the time between attempts if that is longer. The finder's script now reaches the upstream after 1.0 s.
A deadline equal to the time between attempts would need no constant, but that starts at 250 ms and may be set to 1 ms, so a far upstream could never be reached.
[S3](S3-twin-upstreams-swap.md) has the cost.

**Test.** `test_a_silent_upstream_gets_new_attempts` in `tests/server/test_upstreams.py`.
