# MI14. `accept_loss` never lapsed while restarts went through a standby

Status: fixed

**Found by** an independent test of the mirror, by a model that had not written it.

**How it showed.** The option came in with an upgrade by standby, and was left in. No start warned of it, and sixteen minutes later it accepted a backup that
had been put back by mistake.

**Cause.** Only the preflight kept the mark that times the option, and a start beside a running server has no preflight.

**Fix.** Such a start now keeps the mark and gives the warning, once its rehearsal has passed.

**Tests.** `test_a_standby_begins_and_ends_the_time_in_which_accept_loss_counts` in `tests/server/test_doubtful_starts.py`.

**Cost.** That start makes one more connection to the daemon.
