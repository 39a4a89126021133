# CA3. Another user's plain trial of a backup has the real, running store refused

Status: partly fixed

**Found by** an independent test of the last fixes to the store and the order of connections, by a model that had not written them.

**Kind and promise.** Lost sessions after one crash of a worker (P-brief-4). It is a regression for other users, which the fix of V20 (71efaf52) brought.
The manual says that after an acceptance "the other copy is the old one", so this could be called intended. But it also says that an acceptance does not apply beside a running server, and V20's account rejects a design because a trial of a backup would have the real store refused.

**How it shows.** A gateway serves ten idle terminals. Its store is copied, and another user starts the copy with `plain` and `accept_loss`, on another port and with a socket path where no daemon is. The copy is stopped and deleted.
The real gateway serves on, and says nothing. When its worker is killed, every new worker is refused with "it is an old copy", and no terminal was served again within a hold time of 20 s (3 of 3 runs, one of them at 1026ea37). A restart of the whole gateway is refused too (`WHOLE=1`, one run).

**Control.** All ten are served without the trial, at ef6499bb (two runs) and at 0.5.0. They also are if the real store has written one batch since the backup (`BUSY=1`), so it takes a quiet or stopped store. By reading, one such store among a gateway's several is enough to have a start refused.

**Cause.** The trial leaves a trace with the position of the backup, which a quiet store still has, and `is_behind_marks()` refuses a position that is at or below it. Any reader of a backup knows the id that proves a trace, so the trace now counts whoever made it.
By reading, ef6499bb did the same after a trial by the service's own user.

**Fix.** A trace counts for other users and containers only if the plain start had the very files that served last. A copy leaves one as it did before, for its own user alone.
`test_another_users_plain_trial_of_a_copy_does_not_outdate_the_real_store` in `tests/server/test_doubtful_starts.py` tests that.

**What is left.** The real store is still refused after such a trial by the service's own user or, by reading, on a snapshot that keeps the files' birth times. Its sessions stay held, and nothing stale is served.
`test_a_plain_trial_of_a_copy_leaves_the_real_store_current` in `tests/known/test_stores.py` is expected to fail.

**Script.** `plain_trial_refuses_the_real_store.py`.
