# The library's latest changes: a Stream's descriptor, failing batches, the TLS silence and claims

This is an independent test, by a model that had not written the code. It took about 20 minutes, and covered the changes to the C++ library, the C
interface, Python and TLS from commit 6fc8108 to cf4dac0.

## How it was tested

I read each change and its page in the journal, and wrote a case for each likely fault. Every case ran the unchanged daemon and a small Python program on
the library as separate processes, with Linux terminals in another network namespace. Each find has a control, which passed.
Python calls the C interface, so both were exercised. I ran no C, C++ or Java program of my own.

## Finds

**Y20. The silence after a TLS failure takes messages that never leave, and does not report them.** Since the fix of K20, a session with a CBC suite
stays silent for 10 to 30 s after a bad record. A step that sends to it in that time gets true from `send()`, and commits. The terminal gets only a
reset, and the closed step lists nothing as unacknowledged. So a switch would neither deliver an approval nor reverse it. No crash is needed, and a kill or
a restart in the silence changes nothing. It showed in every run. With a GCM suite, `send()` gives false. The cause is that `StreamCore::seal` ignores the
failure while the reset is pending, so the connection goes on taking clear text that is never encrypted.

**Y21. A reset during that silence makes a level-triggered loop spin.** The terminal sent a bad record, gave up and reset the connection. A `select()` loop
on the Stream's descriptor then used a whole core until the silence ended, for 18 to 27 s, in three runs of three. The descriptor hangs up for good when
the socket fails, but `pump()` neither reads nor asks for the error during the silence. A loop on `event_fd()` did not spin.

**Y22. A database that refuses commits now costs innocent sessions a minute, and then resets them.** Four terminals each sent an ordinary request while
another process held SQLite's write lock. The program saved the Streams that it had handled, exited when its commit failed, and was restarted.
After 36 deaths, the fix of C6 had set all four aside, so none could show that the database worked. With a lock of 25 s, the replies came about 50 s after
the database was back. With one of 95 s, a terminal was reset at 76 s, and the others waited until about 150 s. Each showed in two runs of two.
Version 0.3.0 answered all within 0.1 s of the database's return. A program that saves every changed Stream escapes a locked database. It does not escape
a release whose postings fail: after the rollback, its terminals waited another minute. The reset comes because staggering makes each save a lone one,
and a lone last try counts even if nothing else has been saved. The project's own test stops at 17 deaths, before any Stream is set aside.

**Y23. A rollback to the library of 0.3.0 resets every session of a failing batch.** A release on the new library had a wrong table name, and died 13 times
in 2 s with 20 ordinary requests in its batch. The sound program on the old library then reset all 20 as `crashes_application`, in four runs of four.
All were served after 11 deaths, or if both programs had the same library. The new mark for a staggered Stream is a large number in the record's count of
crashes, which 0.3.0 takes for a count over its limit. The changelog gives no step for this.

**Y24. A terminal that resets and dials again from the same port can be held until it is reset.** This is U40 with no `ss -K`. Sixty terminals did that
repeatedly, while the server was paused for up to 20 ms at a time. Before the fix of U40, and in 0.3.0, one or two redials in a thousand got no answer.
After it, two runs had none, and eight runs had from 1 to 17, out of 10,000 to 45,000 each. Such a session shows as held, and is reset when the hold time
ends. Without the pauses, none of 60,344 failed. I have the cause only from reading. The dead socket's claim takes the newer session, whose own socket
is still in the accept queue. The owner's splice is refused because that session is live, and is not tried again. The real socket's claim is refused too.

**Y25. A truncated file of version records still kills two kinds of program.** One blocks all signals in its serving thread. The other enables
Python's `faulthandler` after it has opened its Owner, which the journal admits but the manual does not. Each showed in two runs of two. With no handler, or one that was
installed earlier, the program survived. The README, the operations page and the ticket format's page still described the state before the fix of K28.

## What held

- The descriptor that stands in for a Stream's socket served four threads with different epoll loops: by level, one-shot, by edge, and for reading only.
  Terminals sent up to 1 MB, half-closed, read late or reset, and the process was killed 24 times in two of three runs. All of about 8,900 echoes were exact,
  no session stalled, no row was left, and the idle process used no processor time.
- A paused Stream reported its peer's reset at once.
- A TLS server that ran as an ordinary user, and so was really not dumpable, survived a kill and a takeover from a frozen process.

## Leads that I had no time for

- By reading, Y20 also applies to an upstream with a CBC suite, which would swallow forwarded payments for up to 30 s.
- By reading, the mark for a Stream that is set aside has the same effect on 0.3.0 as that of Y23.
- The kernel sets the dumpable flag anew when a process changes its user. A program that loads TLS and then drops root may dump core again where
  `fs.suid_dumpable` is not zero. Testing that needs a guest.
- `input()` can end a Stream's stagger. If the program ignores that result, the next confirmation drops the timer, and no event may announce the input.
- The descriptor is now a Unix socket, so `setsockopt(SO_KEEPALIVE)` on it should succeed and do nothing. A program that missed the changelog's step would get no error.
- I only read the changes for Python's callbacks (U27), a child forked in a step (U35) and certificates' names (U41), and saw nothing wrong.
  I did not test the timing that the TLS silence is meant to hide, a JVM's bus errors, or the descriptor under Asio.
