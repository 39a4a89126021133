# X5. A note outlived a rollback to 0.3.0, and let an unfit takeover through

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** After a mistaken start with `plain`, 0.3.0 resumed the sessions. A takeover with `plain` was then not refused, and the terminals hung.

**Cause.** The note of [V4](V4-foreign-session-bars-standby.md) said that no server could resume them, and 0.3.0 keeps sections that it does not know.

**Fix.** The note names the opening that wrote it, and excuses a successor only while that is the store's last. Each start that leaves the session alone writes it again.
Its time counts only while the session has the same version. I first tied that to the opening too, but the erasure after each stop is an opening. So a session that 0.3.0 resumed and that
stayed idle keeps its old time, and due rows do not wait for it at a second mistaken start. It is then reset if they miss it.

**Test.** `test_a_trial_with_plain_leaves_nothing_that_misleads_a_later_start` in `tests/releases/test_from_0_3_0.py`.

**Cost.** None.
