# V24. Sessions that a plain server kept used up its limit on open files

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** After a fall-back to `plain`, 4,064 of 12,000 redials were reset with 7,955 files open, of 20,000.

**Cause.** A new session was admitted by the number of all sessions, including those that this server can never give a socket.

**Fix.** Those are left out of the count.

**Test.** `test_sessions_that_a_plain_server_keeps_take_none_of_its_open_files` in `tests/server/test_unjudged.py`, which failed without the fix.

**Cost.** A kept session whose address comes late may then have to wait for a free descriptor.
