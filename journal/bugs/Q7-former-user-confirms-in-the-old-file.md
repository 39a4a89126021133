# Q7. After a change of `user`, the former user's confirmation succeeded, and it paid again

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it. It is
[Q6](Q6-fenced-owner-confirms-in-a-deleted-file.md) by another way: the fix of
[G6](G6-former-user-keeps-records.md) copies the records for the new user, and left them valid in the old file.
They are now revoked in the same way, before the copy gets its name. If the daemon dies in between, a session
with a save that was not confirmed is reset.

`test_a_former_user_confirms_nothing_once_the_next_has_resumed` in `tests/daemon/test_security.py` shows it.
