# K40. A bad release still lost sessions

Status: partly fixed

**Found by** the project itself, as a stated limit.

**How it showed.** One that got at most three requests in each life reset those sessions, and any release reset new ones.

**Cause.** Up to three exceptions were always taken for the sessions' fault, and only stored sessions were on probation.

**Fix.** That of [S9](S9-bad-release-with-upstream.md).

**What is left.** A session whose `on_open` throws is still reset, but has been acknowledged for nothing. I kept such a session unread and out of the store, so that the next
owner was offered it as new. That worked, but was undone, since it hung the terminals of a sound release ([X20](X20-passing-failure-of-on-open.md)). A handler that catches its exception and closes the connection has asked for that, and nothing can tell it from one
that means to.

**Tests.** `tests/server/test_blame.py`: `test_a_bad_release_with_few_requests_loses_neither_stored_nor_new_sessions`.
`test_a_session_that_opens_under_a_bad_release_is_there_after_the_rollback`, in the same file, is expected to fail.

**Cost.** That of S9.

## In Netty

**How it showed.** A release whose pipelines threw lost its sessions if it got at most three requests in a life, lost every new
session, and lost all if a handler caught the exception and closed.

**Cause.** Three failures were always taken for the peers' fault, only stored sessions were excused, and a close was taken at its
word.

**Fix.** `Probation.java` has the server layer's rule: it counts sessions and not calls, excuses new sessions too, and resets one
only once as many have passed as have failed, or after a long wait. The rule could not be written once, since the C++ class judges
callbacks inside the library's loop, and steps have no call by which to report an exception.

A close from `exceptionCaught` is undone and waits in the same way, and then the handler has its way. It never stops the server.
Netty hands a handler its own exception directly, so the channel finds this case on the stack, and looks only while input is on
probation. A time-out from Netty's own handlers is never the release's fault. A process that gives up notes whose input failed,
and the next one does not give up for those again.

**What remains.** Once a kind of step is off probation, an exception resets its session at once, as in the server layer. So an
outage of a database still costs the sessions whose handlers let its exception through.

**Tests.** `tests/java/test_netty_life.py`: the two tests named `test_a_bad_release_...`, and
`test_a_few_bad_messages_stop_one_process_and_not_the_next`.

**Cost.** On a quiet server just after a restart, a session that sends nonsense waits up to a minute for its reset, or an hour if
more than three have.
