# An independent test of the fixes in the clients

This test covers Streams, the Python binding and the Netty channel, at commit fa064e0. Each find repeated in at least two runs, and
passed with its trigger left out (`CONTROL=1`). L1 to L10 also pass on 0.3.0, so the fixes brought them in. The scripts of L5 and L11
need a built 0.3.0, whose `bin` folder is named by `OLD`.

## Netty

L1, L2, L3 and L9 come from the fix of K11, which saves messages for which a decoder passed nothing on and gives them to the pipeline again.

### L1. A decoder that saves its own state counts its input twice
A decoder adds up a bill's items, writes the sum to the connection's state in each step, and loads it in `channelActive`. That is
what the manual advises for fields that must last. After an ordinary restart, 10 of 10 bills of 30 were charged as 60, in every run.
This breaks the promise that input is read once. The new decoder starts from the saved sum and is then given the saved messages too.
A cure to try is to save no message, and to drop those saved, when its step set the state or changed a row. That would leave a decoder
unprotected if it does both, so making the replay something that a decoder asks for is safer. Script: `decoder_state_doubled.py`.

### L2. A decoder that takes the sign-on stops the gateway at every start
A decoder with no fields writes the first line to the state, answers it, and passes all later lines on. Ten terminals sign on and stay
idle. After a restart the server channel closed as unfit at three starts in a row, and no terminal was served. With two terminals, both
were reset (one run). This breaks the promise that sessions survive a restart. The replay presents the sign-on with the state that
followed it, so the decoder passes it on, and `Input.gatherAgain` takes that for a broken release. L1's cure applies.
Script: `sign_on_replayed.py`.

### L3. A handler ahead of a filtering decoder handles answered messages again
A handler deals with payments and passes other lines to a decoder, which drops one heartbeat. That decoder counts as holding until its
next input, so every later payment is saved. At a restart of the idle gateway, five answered payments ran through the handler again,
and their effect outside the store happened ten times. With 300 payments of 1 kB the session was reset instead. The manual admits a repeat
only in the decoder, and K11's entry says that this case was avoided. A cure to try is to save a message only if it reached a decoder
that then held it. Script: `handler_between_decoders.py`.

### L8. A failure that a chain of futures handles resets the terminal
With `thenApplyAsync(check, CurrentStep.hold()).exceptionally(...).thenAccept(reply)`, an exception from `check` reset 10 of 10
terminals, where 0.3.0 answers "declined". The manual now says that such a callback's exception resets, but the application has handled
this one. `Futures.runStage` looks only at the first stage. A cure to try is to blame the step only if that stage has no dependent stage,
or else to name this in the notes on upgrading. Script: `handled_failure_resets.py`.

### L9. Heartbeats make a restart reset idle terminals
A `ByteToMessageDecoder` answers heartbeats and keeps nothing. Once 256 KiB of them have come with no other message, a restart resets the
session: 10 of 10 with heartbeats of 1 kB, and one of one with 16,000 of five bytes. The manual states the limit, but its way out is
`@Sharable`, which Netty forbids for that class. A cure is a way to opt out that any decoder can use. Script: `heartbeats_reset_idle.py`.

### L10. Closing an unreachable terminal does not bring `channelInactive`
A handler closes a silent terminal on an `IdleStateHandler` event, and the terminal's link is cut. `channelInactive` had not run after 100 s,
where 0.3.0 runs it at once. It waits for the CLOSED step, as the manual now says, and that waits for the ACK of the FIN. A sign-on that is
freed there stays taken in just the case for which the time-out exists. A cure is a short limit on such a close, followed by a reset.
Script: `close_never_completes.py`.

### L11. A rollback to 0.3.0 silently drops a committed write
One step writes to the upstream and blocks. Another's write to it therefore commits as a reserved row, and its terminal reads "accepted".
The process is killed, and 0.3.0's daemon, library and jar take over. The upstream received the next payment and never that one, on a
connection that stayed open. This breaks the promise that a committed step's writes are sent. 0.3.0 opens the store and does not know the rows.
A cure is to make 0.3.0 refuse such a store, or to state that there is no way back. Script: `queued_write_lost_in_rollback.py`.

## Streams and Python

### L4. The level-triggered loop of 0.3.0 hangs
That manual told such a loop to poll for writing exactly while `wants_write()`. It must also stop polling for reading once the input has
ended, or it would spin. A terminal that half-closed received 75 kB of a reply of 4 MB, and no more. The fix of K6 made the descriptor an
epoll set, which is never writable. The test is in Python, which calls `holdfast_stream_fd()`, so this bears on the promise that the C interface
is binary compatible. A cure is to keep the old behaviour under the old symbol version, or to make old programs fail at their start.
Script: `level_loop_hangs.py`.

### L5. An upgraded program runs out of files
The manual's loop served 700 terminals with 1,024 files on 0.3.0. Restarted on the new library, it answered 311 and died when it could not
open a file, since each stream's descriptor is now a second file. K6's entry admits the cost, but the changelog does not, and the Redis
example still pays it. L4's cure applies. Script: `upgrade_runs_out_of_files.py`.

### L6. A forked child of a Python program never exits
One thread is in `Steps.next()`, and another forks a child that calls `sys.exit()`. The child had not ended after 4 s. The new `atexit`
function frees every `Steps`, and `free()` waits for a thread that the child does not have. A cure is to clear `_open` with
`os.register_at_fork`. Script: `python_child_exits.py`.

### L7. One store's stalled database stops another store's replies
Two threads each have their own `Owner`, database and address. While the first database was locked for 6 s, the second store's confirmed reply did
not leave. K4's entry admits this cost between threads, but it has no limit and reaches stores that share nothing. A cure is one order of
snapshots for each store, or an option for that. Script: `one_store_stalls_another.py`.

### L12. `watch()` reports a stream that has been freed
While a forked child lives, the program's epoll set reported the key of a stream that had been aborted and freed. A key that is a pointer
would dangle, and the program has no descriptor with which to remove it. `StreamEvents::detach` relies on the close, so it should
remove the socket and timer from each set, though not in a child. Script: `watch_reports_ended_stream.py`.

## What held
Earlier testers' checkers ran once each at 07457fe, with kills, takeovers and table losses, and found nothing: 22,300 lines through Netty with
replies on an executor group, 73,640 payments through the PostgreSQL example, and 19,670 messages through Streams on three threads.
A forked child of a Python program with one thread exits and harms no session.

## Changed tests
| Test | Verdict |
|---|---|
| `python/test_client.py`: the level-triggered loop, and `wants_write` | The old ones were right, and checked a documented contract that the fix withdrew. Their successors poll for reading, so they hide L4. |
| The same file: `bare_owner()`, and `socket_to()` | Outdated by K8 and K6, and as strict. |
| `client/stage.hpp`, `concurrency_test.cpp`: `without_versions` | Outdated by K8. But all tests on that fixture, those of Streams and versions too, now run without the default setting. They should opt out one by one. |
| `stream_rules_test.cpp`: `AReplyWaitsForNoOtherStream`, deleted | It was right for 0.3.0, and K4 gave the property up on purpose. Its successor is weaker, since it covers only the stream's own snapshots. See L7. |
| The other `Forwarding` tests and `ASuccessorForwardsNothing...`, moved | All have successors. Those of `Forwarding` are stricter, with four ways in and the FIN. I saw only the name of the last one's. |
| The tests of stray reads, writes and closes, and `stream_test.cpp` | Outdated by K6. They find the socket another way, and are as strict. |
| `AMessageThatKeepsEndingTheApplicationCostsItsSession` | Stricter, since the reset must come without a resume. |
| `capi/echo.c` | It now calls `finish_recovery()` after a resume too, which is right. `ASuccessorThatHasResumedEverySessionNeedNotSaySo` covers the old order. |
| `java/test_binding.py` | Stricter, since the exception must be logged and is no longer erased from the log. |
| `java/test_netty.py`, `jvm.py`, `switching.py` | Only helpers changed. |
| `tls/test_room.py`, deleted | Its test moved to `test_callbacks.py`. |

## Not tested, and leads
TLS, bare Sessions and compiled C programs were only read in their diffs, and the Redis example was not run.
- `Stream::resume()` lists all served sessions at each call while stored output waits, which is quadratic for a program that resumes one at a time.
- A row that is loaded only for a standby's `dry_run()` is never judged, and may hold up another store's stored output in that process without a limit.
- With `stepsPerConnection` above 1, one dropped heartbeat or one handled decoding error may be enough for L9.
- An upstream whose first message after a restart throws is set aside for a minute, since no other upstream can outvote it.
- An encoder's exception on one terminal's channel resets the step's own session, which may be the upstream's.
- Reserved rows that 0.3.0 has ignored (L11) may be sent late and out of order after the next upgrade.
