# K40. A bad release still lost sessions

Status: partly fixed

**Found by** the project itself, as a stated limit.

**How it showed.** One that got at most three requests in each life reset those sessions, and any release reset new ones.

**Cause.** Up to three exceptions were always taken for the sessions' fault, and only stored sessions were on probation.

**Fix.** That of [S9](S9-bad-release-with-upstream.md). A session whose `on_open` throws is still reset, but has been acknowledged
for nothing. A handler that catches its exception and closes the connection has asked for that, and nothing can tell it from one
that means to.

**Tests.** `tests/server/test_blame.py`: `test_a_bad_release_with_few_requests_loses_neither_stored_nor_new_sessions`.

**Cost.** That of S9.
