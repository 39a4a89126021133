# X7. A session was offered as new although its fenced owner could still confirm it

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it, and 0.3.0 has it too. An owner
hung with a session's first request in hand, the file of version records was deleted, and the daemon was
restarted. The successor got the session as new, and paid. The first then woke, its `confirm()` succeeded in the
deleted file, and it paid too.

It is [Q6](Q6-fenced-owner-confirms-in-a-deleted-file.md) with a file that the new daemon cannot reach, and so
cannot revoke. A session with no record cannot be resumed from a store, but it could still be offered. The
daemon now notes each owner that it fences without having given it the present file. Such an owner's session is
reset as `no_record`, and not offered, if the present file has no record of it. A dead owner's is still offered.

`test_no_session_is_offered_as_new_that_a_fenced_owner_could_confirm` in `tests/daemon/test_records.py` shows all
three cases. The cost is those sessions. If the fenced owner confirms and ends, and the daemon is restarted a
second time before the successor has finished its recovery, nothing remembers that owner.

Asking the table at each session's first confirmation was the other design. It adds a call to every new
session, and another way for that session to fail during a table loss.
