# A test of the latest fixes to Netty, Python, the client library and TLS

This test covers the fixes of B17, J8, J10, K7, K14, L11 and U1 to U10, at commits df21742 and 271754b. All eight finds are in the Netty channel.
Each repeated in at least three runs, the last of them at 271754b, and passed with its trigger left out (`CONTROL=1`).
Y1 to Y4 pass on 0.3.0. Y2, Y3 and Y6 pass with the jar of 563a749, so these fixes brought them about.

## Lost messages and wrong answers

### Y2. Messages are committed unhandled when their pipeline is replaced
With `stepsPerConnection(8)`, a handler checked each payment on a pool and passed it on with `fireChannelRead()`. A decoder read the session's
state in `channelActive`. One payment lost a race for a row while five others were on the pool. Only that one was booked and answered. The terminal
stayed connected, and nothing was logged. No fault is needed. This breaks the promise that each acknowledged message is handled.

Since the fix of U1, such a decoder has its pipeline replaced after every lost race. Netty then removes the old handlers, so the five messages
reach the pipeline's tail, and their steps commit. The fix of U2 refuses only a step that asks whether the old channel is open.
A cure to try is to refuse all of that connection's open steps in `Children.rebuild()`. Script: `message_dropped_by_replaced_pipeline.py`.

### Y5. A timer that ends a saved batch still loses it
U1 is listed as fixed, but the second script of its report still fails: nine of ten bills were never charged. This breaks the promise that a decoder
which saves its input is loaded again after a lost race. On 0.3.0 the timer charges nothing, and each bill goes into the next.

A timer's step calls `Input.undo()` only if the decoder is `holding`, and `Timers` repeats it on the emptied fields. A cure to try is to follow a
timer's step also when the decoder has saved, and not to repeat it on the old pipeline. Script: `saved_batch_lost_by_timer.py`.

### Y6. A closed step comes again before its new pipeline has loaded
`channelActive` loaded the terminal's name on a pool, within its step. Five terminals hung up together, and their closed steps raced for a row.
The upstream read "logoff null" for four of them. No fault is needed. This breaks the promise that `channelInactive` has the session's state and takes effect once.
0.3.0 is wrong too.

Since the fix of U9 nothing waits for the pipeline of a connection that has ended, not even its own closed step. A cure to try is to roll back a step
whose own connection is still being built. Script: `closed_step_overtakes_loading.py`.

### Y7. A task of `submit()` that throws at a restart goes unseen
`channelActive` loaded a sum in a task of `submit()`, which threw in a new release. Nothing was logged. All ten sessions went on from zero, answered 5
in place of 35, and overwrote their state. With `execute()` they were held for the rollback. This breaks the promise that an exception which nobody
takes fails its step. 0.3.0 does the same.

`Submitted` looks at the exception just before the commit, and a pipeline that is built again never commits. A cure to try is to look at the end of
every step. Script: `failed_load_goes_unseen.py`.

### Y8. A batching handler's write is still sent twice
An outbound handler gathered writes until a flush, and completed each promise when it took the write. One step wrote a payment and blocked, another
flushed, and the gateway was killed. The upstream got the first payment twice. This breaks the promise that a step's writes are sent only with its commit.
0.3.0 does the same.

The fix of J10 notes the writer only while the promise is incomplete. A cure to try is always to note it, at the cost of more flushes.
Script: `batched_write_sent_twice.py`.

## Lost sessions and lost service

### Y3. Hang-ups make a bad release reset every session
A new release's timer, set in `channelActive`, threw for every session. A health check connected and hung up ten times a second. All ten stored
sessions were reset. Without the health check the server gave up, and the rollback found all ten. This breaks the promise that a bad release's
sessions stay held for a rollback.

The fix of U4 runs each peer's FIN as a step of the cause `BEGUN`, so `Probation` counts it as a timer that has worked. A cure to try is to give that
step a cause of its own, or not to judge it. Script: `hang_ups_acquit_a_bad_release.py`.

### Y4. Four timers stop the gateway at every start
A timer from `channelActive` fired an exception if a terminal had not signed on within 3 s, which ordinarily resets that terminal. Four such terminals
were stored at a restart of the same release. The server closed as unfit at three starts of three, although it had answered the twenty others.
This breaks the promise that a restart costs only a stall.

The fix of U5 excuses closed steps, and the notes excuse input, but nothing excuses timers. A cure to try is to write the notes for timers too.
Script: `four_timers_stop_every_start.py`.

### Y1. Two slow steps undo each other without end
Two terminals had decoders that load in `channelActive`. Each sent a message whose handler found the other's channel, waited 3 s on a pool, and wrote
to it. One of them lost one race. The two steps then ran 33 times in 55 s, and neither committed. With waits of 200 ms they got through after 17 runs.
No fault is needed. This breaks the promise that an undone step comes again and takes effect.

The fix of U2 refuses the step that wrote to a replaced channel. That replaces its own pipeline, which makes the other step's channel the old one.
A cure to try is to pass a write on from the old channel to the new one. Script: `two_steps_undo_each_other.py`.

## Connections that failed before their first reply
Those that were traced are the two kinds that the documents admit. `chaos.py` now prints each, with its times and the bytes that were acknowledged.

- In the clear, kills and stops alone failed none in one run. With table losses, all nine failures of the traced run had dialled within 150 ms of a kill that
  a table loss followed. None had a byte acknowledged. That fits K41. A table loss under a running gateway failed none.
- With TLS, all seven failures of the traced run had dialled within 40 ms of a kill or a stop. Five failed in the handshake, and two had only their
  ClientHello acknowledged. In each of six runs, `holdfast resets` listed as many as had failed.

Two of those six runs each had one approval that was neither delivered nor reversed. In the one that was traced, `upstream()` had given zero, and the
test's program had ignored the failed `send()`. The interface allows that, so it is no find.

## What held
- The earlier scripts of U1 (but for the timer), U2, U3 (the last handler), U4, U5, U6, U8, U9 and U10 pass, and so does that of the revocation lists.
- `server.channel()` found a live terminal's channel in two runs that aimed at a slow replacement of its pipeline.
- `chaos.py` carried 11,738 payments through pipelines whose decoders load in `channelActive`, with races and no faults. None was lost, repeated or out of order.
- The fixes of B17, K7 and L11, and the changes to version records, were only read.

The README's known issues still list B17, and say that TLS checks no revocation.

## Changed tests
These verdicts come from reading the tests.

| Test | Verdict |
|---|---|
| `test_a_block_whose_step_was_refused_raises` | It was an expected failure that the fix outdated. Its successor is stricter, since it checks the error's number, the row, and a stop. |
| `test_a_write_follows_no_reused_number_in_a_process_that_is_out_of_files` | It was an expected failure, and must now pass. It keeps the 20,000 racing writes and the old check, and adds that the session can still write. |
| `test_a_revoked_certificate_is_refused` | It was an expected failure. It is stricter, with both versions of TLS and a certificate that must pass. |
| `test_the_certificate_is_verified` | It only gained a revoked certificate. |
| `test_a_committed_write_is_sent_by_a_successor_that_does_not_know_its_row` | Only its reason changed, to the case that remains. |
| `Tills.java` and `Codecs.java` | They gained variants. The old ones behave as before. |

## Leads that were not followed
- `upstream()` can give zero for a stored upstream whose connection survives, probably just after a restart. A program that reverses in a closed step must roll back then.
- A handler that waits for a task of `submit()` and asks only `isSuccess()` should now have its session reset, although it has dealt with the failure.
- A handler that flushes its queue in `channelReadComplete` should pass by the probe of J10.
- With a ruined file of version records, `confirm()` should now fail with `no_record` when the table is only busy.
- The close for a peer's FIN can now wait in a row, which 0.3.0 would never carry out after a kill.
