# A test of the fixes to the clients and to the Netty channel

This was an independent test, by a model that had not written the code. I read the changes to the Java binding, the client library, the C and Python interfaces and the TLS module
between commits 82d184c and c1e536a. I then wrote small programs of the kind that a payment gateway has, and ran each against both the new code and 82d184c, with the real daemon
and kernel in private network namespaces. Each find below passed at 82d184c, repeated on the new code, and passed with its trigger left out (`CONTROL=1`). The causes come from
reading the code. The build of 0.3.0 that I had lacked its jar, so no Netty case was run on that release.

## Finds

**Y80. A bad release whose upstream throws first is acquitted, and then resets every terminal.** The release could not handle the issuer's format in either direction. The issuer's echo
came first, so its link was set aside, and since the fix of U80 `upstream()` gives null for such a link. The program declined each payment, as it must without a link, and those steps
counted as proof that the release works. The issuer was reset and dialled again, and each terminal's next payment threw and was reset at once. Six of six terminals and the issuer were lost.
At 82d184c the release stopped itself, and the rollback served them all. (`null_upstream_acquits_bad_release.py`)

**Y81. An asynchronous stage that throws after a time-out has answered resets the terminal.** The chain was `thenApplyAsync(authorize, group).orTimeout(200 ms).whenCompleteAsync(reply, hold())`,
and the authorization threw after 500 ms, having saved nothing. The time-out had already removed the stages that heed a failure, so the second fix of U33 took the exception for an ignored one.
The decline was undone, and four of four terminals were reset. The same happened with `completeOnTimeout()`, with `applyToEither()`, and with another stage before the time-out.
With the slow call in `supplyAsync()` itself, 82d184c resets too. (`late_failure_after_timeout.py`)

**Y82. One bad answer from an issuer stopped a gateway on Streams for good.** The gateway had one request at a time with its issuer, and left the others waiting. One answer made the
handler throw. Since the fix of U82, that Stream's last try waited for another Stream to consume something, and none could. The process died every 10 s, and no terminal was answered in 65 s.
At 82d184c and on 0.3.0 all were answered in about 2 s. It was fixed during the test, and they were then answered in 12.6 s. (`bad_answer_never_reset.py`)

**Y86. Y82 remains if the issuer sends the bad message on two links.** The process then died about once a second, and no terminal was answered in 45 s. At 82d184c all were answered in 4.1 s.
The account of Y82 mentions this limit. (`bad_answer_never_reset.py`, with `CASE=two`)

**Y83. A step that waits for its channel's timer stalls for 10 s after a restart.** A rate limit released one held message at each tick of a timer that sets itself again. Since the fix of U87,
the postponed tick waits for the open step, which waits for the tick. Four of four replies came after 10.3 s, against 0.3 s before. The manual does state the 10 s. (`timer_waits_for_step_that_waits.py`)

**Y84. A stranger's garbage kept ending a Python gateway.** Its framing function was right for good input, but its error branch raised a class that had not been imported. Since the fix of U84
that exception was passed on, and one HTTP request ended the gateway 26 times in 25 s. At 82d184c and on 0.3.0 only the stranger was reset. It was fixed during the test, and the case then passed.
(`garbage_ends_stream_program.py`)

**Y85. Any peer whose lines make a Netty handler throw fills the store and the memory.** Since the fix of U81, all messages behind the first are kept as rows, even for a peer that has never
had a message handled. After 6,000 such connections in 12 s, the store had 141 MiB and the restarted process 292 MiB, against 13 and 78 MiB at 82d184c. No session was lost.
The account of U81 names this cost. (`strangers_fill_the_store.py`)

Y80, Y81, Y83 and Y86 showed at c1e536a, the last commit that I ran. Y85 was last run at 0e4d127, and the Java code did not change after that.

## Fixes that I ran, and that held

- U80, U81 (the Netty half), U82, U84, U85, U86, U87 and U88 passed the finders' own scripts, in their default forms. The first scripts of U33 and Y45 still pass. For Y61 I ran only the random test below.
- V84: none of 67,500 new connections was reset in 675 kills.
- N91: the manual's loop was given both requests of a terminal that had reset, and went on. A message that was handled after a reset was not given again after a crash. That also held when
  the daemon was down at the reset, when the table was lost, and when the successor asked before it resumed. (`ended_message_once.py`)
- Earlier testers' random tests found nothing wrong: a Netty switch under kills and upgrades, a saving codec with its timer in a transient field (three forms, 27,000 bills),
  Python Streams (25,742 payments), and a TLS relay (52,618 debits).
- With one waiting terminal and a database that was locked for 15 s, the session survived, but its answer came 10 s after the lock had ended, as the manual says. (`lone_stream_meets_locked_database.py`)

## Fixes that I only read

These were N90's SQL statements, the handlers' half of U81 in the server layer, and the decoder's change for Y64, which reopens Y43. I reached `holdfast_step_break_off()` only through Netty,
and the Streams only through Python.

## Leads that I did not follow

- The server layer has the rule for upstreams that U80 copied. A bad release may be acquitted there as in Y80.
- A framing function counts as working once it gives any positive size, even for a header that is not yet whole. A misspelt name further on may then reset every session, as in U84.
- The check of U88 finds an authority's issuer by name and key identifier, and not by signature. An authority with no such identifier may stay trusted if its revoked issuer has a successor of the same name.
- That check's time at the start grows with the square of the number of revoked certificates in the file of authorities. I did not measure it.
- Each asynchronous stage now costs several failed look-ups of a field through JNI. I did not measure that either.
