# V85. A takeover after the daemon's upgrade from 0.3.0 resets the connections that were being accepted

Status: open

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** The daemon was upgraded under a running gateway, which later froze while it accepted a burst, and was taken over. In eight such takeovers, 156 of 1,600 new connections were reset as
`no_record`. The application had seen none of them. It lasts until that gateway is restarted.

**Cause.** It is the cost of the fix of [V33](V33-fenced-in-the-middle-of-a-rejoin.md). The daemon of 0.3.0 does not note which file of version records an owner began with. So the new daemon cannot rule out that a
fenced owner has a record in another file, and could still confirm a request.

**Why it stays.** The finder suggested assuming the present file, if the new daemon did not make it. But the daemon of 0.3.0 may have replaced the file while that owner hung, and the request would then be
confirmed twice, as in V33. The file's time of birth would show that only while nobody sets the clock. An explicit reset is the lesser harm. Neither cure was built.

**Test.** `test_a_takeover_after_an_upgrade_gets_a_connection_that_was_being_accepted` in `tests/known/test_daemon.py` is expected to fail. It passes if the owner's file keeps that note.
