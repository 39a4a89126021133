# X20. A passing failure of `on_open` hung every terminal that had dialled in it

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** A sound handler's database was away for 2 s after a restart. After 100 s, none of 20 terminals had a greeting or a reset. Peers that were turned away also used up the descriptors.

**Cause.** An attempt at [K40](K40-bad-release-loses-sessions.md), which was in no release, set such sessions aside unread. With every terminal waiting, none could pass `on_open` and so end the probation.

**Fix.** That attempt is undone. A terminal that is reset before anything was acknowledged simply dials again. Another attempt would have to call `on_open` again, and to watch for the peer's FIN.

**Test.** `test_a_session_whose_on_open_fails_is_not_left_waiting` in `tests/server/test_blame.py`, which failed without the fix.

**Cost.** That part of K40 is open again.
