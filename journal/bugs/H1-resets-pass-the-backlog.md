# H1. Terminals that reset and dialled again passed the limit on waiting records

Status: fixed

**Found by** an independent test of the changes in this release, by a model that had not written them.

**How it showed.** With the back end away and a limit of 1 MiB, 30 MiB waited after 8 s.

**Cause.** The fix of [E1](E1-acknowledged-never-handled.md) offered an ended session's input whatever the backlog. I had thought
that bounded by what the store held, and overlooked that each new session is acknowledged for more.

**Fix.** An ended terminal's input waits for the backlog like any other, and its `on_close` with it. A session that opens while
the backlog is full is not read, so nothing is owed to it.

**Tests.** `tests/server/test_limits_and_endings.py`: `test_terminals_that_give_up_and_dial_again_do_not_pass_a_full_backlog`.

**Cost.** Such a new terminal sees no acknowledgment until the back end returns, as in an outage, and may give up. Inside TLS,
what comes along with the end of the handshake is still acknowledged.
