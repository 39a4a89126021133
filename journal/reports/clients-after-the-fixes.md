# A second independent test of the clients

This test covers the Netty channel, steps, Streams, the C interface, TLS and the PostgreSQL example, at commits 563a749 and 4169eff.
Each find repeated in at least two runs, the last of them at 4169eff, and passed with its trigger left out (`CONTROL=1`).
Ten of the eleven are in the Netty channel. U4, U5, U7 and U9 pass on 0.3.0, and U2 and U6 do less harm there.

## Wrong answers and lost messages

### U1. A decoder that saves its input loses it when a step loses a race
A decoder adds up a bill, saves the sum with `setState()` for each item, and loads it in `channelActive`. The manual says that such a
session goes on, and gets a new pipeline after a lost race. Ten terminals ended a bill of 30 together, and their handlers raced for one
row. In both runs, eight were charged 0. No fault is needed. After a restart, one lost race is enough (one of two terminals, in both runs).

`Input.undo()` builds the pipeline again only if `Probes.hasSaved` is set. That happens only for a message of which the decoder passed
nothing on, and a new pipeline has seen none. So the last message comes again to a decoder that it has already emptied.
A timer that ends such a batch has the same effect at its first lost race, since nothing is rebuilt after a timer's step: eight or nine
of ten bills were never charged, in three runs.

A cure to try is to rebuild after every undone step that ran a watched decoder, or that set the state of a connection which has one.
A timer must then not be repeated on the old pipeline. Scripts: `saved_batch_lost_in_race.py` (also with `RESTART=1`) and `saved_batch_lost_by_timer.py`.

### U2. A write is lost if its channel's pipeline is built again meanwhile
The upstream's step found a terminal's channel, called a database, and then wrote an approval. In between, a step of that terminal lost
a race, so its channel was replaced. The write's future failed with `ClosedChannelException`, and the step committed. The terminal stayed
connected and never got the approval, and its closed step listed nothing (two runs of two). This breaks the promise that all of a step's
writes, to any channel, are durable with it and then sent. On 0.3.0 the approval arrives.

`Children.rebuild()` closes the old channel although the connection lives, and `tryWrite()` treats that as the connection's end.
A cure to try is to fail any step that writes to a channel which was retired for a rebuild, so that it comes again.
The same should hold if `server.channel()` gives null for that reason. Script: `write_lost_in_rebuild.py`.

### U3. Two kinds of decoder lose held input in a restart, and are not reset
The manual says that a restart resets a session whose decoder holds messages that it has not passed on, saved or answered. In two cases
the session went on, and 10 of 10 bills of 35 were charged as 5, in two runs of each. 0.3.0 does the same.

In the first, the decoder is the last handler, and answers the whole bill itself. `Probes` does not watch it, and the manual does not say so.
In the second, the decoder has passed a heartbeat on since the items, which clears `holding`. The manual's words "until the decoder next
passes something on" cover that, but neither it nor the known issues say that the items are then lost.

A cure to try for the first is to watch a last decoder too, since saving or answering now excuses a message. The second probably needs
a warning, or a call by which a decoder says that it holds input. Script: `gathered_input_lost.py`, with `CASE=last` or `CASE=ping`.

### U4. A terminal that half-closes gets a FIN in place of its reply
One step had broadcast a notice and was still in a call to a database. Ten terminals each sent a request and a FIN. Their steps
committed, and all ten read an orderly end with no reply, in both runs. No fault is needed, and 0.3.0 sends the reply. The closed steps
did list the replies. This breaks the promise that a committed step's writes are sent before the connection closes.

The reply commits as a row, since another step's write is ahead of it. The library then closes the connection, because its input has
ended and all its messages are committed. A cure to try is for the channel always to take the `ENDED` step, and to queue the close
in `Output` behind the rows. Script: `reply_lost_at_half_close.py`.

### U10. After a stall of 10 s, a message is read by a closed pipeline
A saved batch's last step lost a race, and the next handler on its thread of the `StepExecutorGroup` blocked for 13 s. The message
was then committed with no reply, the bill of 30 was never booked, and the terminal stayed connected (two runs of two).
This breaks the promise that an undone step comes again and takes effect once.

`Children.watchReplays()` stops waiting after 10 s, while the old channel is still in `channels`. So `dispatch()` gives the message to it.
A cure to try is to roll back the steps of a connection whose rebuild is under way. That would cure U9 too.
Script: `message_read_by_closed_pipeline.py`.

## Lost service

### U5. Four closes stop the gateway at every start
`channelInactive` throws for a terminal that never signed on, which costs nothing before the first restart. After a restart of the same
release, four such terminals hung up. The server channel closed as unfit, and so it did at each of the next three starts, in both runs.
The twenty other terminals had been answered each time. 0.3.0 goes on serving. Restarting the same program does not help, so this
breaks the promise that a restart costs only a stall.

The four closed steps are rolled back and come first at each start. `Probation.giveUp()` writes its notes only for messages, and
`putAside()` excuses only those. A cure to try is to note every kind of step, or never to give up for closed steps.
Script: `four_closes_stop_every_start.py`.

### U6. One failed future stops every payment to the upstream
The chain is that of L8: `source.thenApplyAsync(check, CurrentStep.hold()).exceptionally(...)`. If the source fails, the JDK never
calls the executor, so the step stays open. This one had written to the upstream first. Its terminal got nothing in 20 s. Ten other
terminals read "accepted", and none of their payments reached the upstream, in both runs. Nothing was reset. On 0.3.0 that one terminal
hangs, and the ten payments arrive. The known issues admit a hang of one session, for a task of `carry()` that never runs.

Later writes wait behind the open step without limit. A cure to try is a limit on how long a hold may stay unused, after which the step
is undone and the reason is logged. The manual should also allow only `whenCompleteAsync` and `handleAsync` on `hold()`.
Script: `failed_future_hangs.py`.

### U7. Every restart resets idle terminals whose keep-alives a byte decoder skips
A `ByteToMessageDecoder` with no fields skips empty lines. A restart reset 10 of 10 idle terminals in both runs, and none on 0.3.0.
L3 admits this for a filter, but the way out that the manual and the changelog give is `@Sharable`. Netty refuses that for this class,
and then no terminal is served at all (one run). L9 cured only heartbeats that are answered. A cure is a way to opt out that any decoder
can use, such as a marker interface. Script: `keep_alive_resets_idle.py`, also with `SHARABLE=1`.

### U8. `abort()` on a paused channel brings no closed step
A handler had turned reading off, and the terminal had sent a second request. A due step called `abort()`, which is L10's way out.
The terminal was reset, but neither `channelInactive` nor the closed step had come 10 s later, in both runs. 0.3.0 does the same.
The second message's step is out, in `Input.unread`, and only the channel's own close or reset hands it back. A cure to try is to hand back such
steps whenever the connection can no longer send, and to commit them if it was aborted. Script: `abort_of_paused_channel.py`.

### U9. One lost race makes every terminal wait for one blocked handler
Two terminals hung up together, and their `channelInactive` raced for a row. A third terminal's handler was blocked for 8 s. A fourth's
pings, which the event loop answers by itself, then waited 7.9 s in four runs, against 0.16 s on 0.3.0 or without the race.
This breaks the promise that no step waits for another. The loser's pipeline is built again, its `channelActive` queues behind the blocked
handler, and no step is taken during any rebuild. A cure to try is to stop all steps only at a start. Script: `rebuild_stalls_everyone.py`.

### U11. A C loop that polls only for reading still hangs or spins after a half-close
The changelog tells a loop to poll the stream's descriptor always for reading. This one does, and asks `holdfast_stream_flags()` as
`tests/capi/echo.c` does. With `EPOLLONESHOT`, re-arming failed with `ENOENT`, and a terminal that had half-closed got 166 kB of 4 MB.
With `poll()`, the program made over 500,000 turns while the terminal waited 3 s to read. Each was seen in two runs of two.

`holdfast_stream_flags()` always asks `wants_write()`, so the fix of L4 swaps the descriptor for the socket in every such program.
The header mentions the swap, but not that this call causes it. A cure to try is to swap only under the symbol's old version, or when
`holdfast_stream_flags_of()` is asked for that flag. Script: `c_loop_that_only_reads.py`, also with `LOOP=poll`.

## What held
- The earlier scripts of L1, L2, L4, L6, L8, L9 and L12 pass. That of L3 shows no repeated payment, and only the reset that its entry admits.
  L5, L7, L10 and L11 are open, and were not run again.
- `chaos.py` is a switch with a checker of its own, under kills, stops, freezes, losses of the daemon and the table, and a cut link.
  It found no payment lost, repeated or out of order, and no approval that was neither delivered nor reversed. One run each carried 11,728 payments
  through Netty with blocking handlers and races, 23,873 through Python steps with TLS on both sides, and 23,940 while that program's library and package
  changed between this release and 0.3.0. Between 6 and 27 connections in each run failed before their first reply. They were not traced, and
  the known issues admit such resets for a table loss and for TLS handshakes.
- Earlier testers' checkers found nothing in one run each: 72,850 replies of the PostgreSQL example, and 11,422 lines through Streams inside TLS.
- The JDK's TLS 1.2 and 1.3 client outlasted 15 kills in each of three runs, with a KeyUpdate before every third line in TLS 1.3, and ended as finished
  (`java_tls_terminal.py`). An earlier run, which did not wait for the handshakes before the first kill, lost one connection. It gave no closed step, as for
  a crash in a handshake.
- Revocation lists gave the right verdict in nine kinds of file, which included a revoked intermediate authority (`revocation_lists.py`).

## Changed tests
These verdicts come from reading the tests. The Netty and TLS tests were themselves added after 7e9811e.

| Test | Verdict |
|---|---|
| `test_what_a_decoder_has_gathered_survives_crashes` | It was outdated when the replay was withdrawn. Its successors are strict for the weaker promise. The one for a saving decoder has one crash and no executor group, where the old one had three crashes and both kinds of thread. |
| `test_a_batch_that_cannot_be_kept_is_whole_without_a_crash_and_reset_by_one` | It was outdated, since its limit no longer exists. Both of its checks are in `test_a_crash_resets_only_the_session_whose_decoder_holds_input`, also for concurrent steps. Nothing of value was lost. |
| `test_a_batch_that_loses_a_race_is_read_again_whole` | It was outdated for an unsaved batch, and the test of that reset is strict. The test of a saved batch makes the same check as the old one, but only for one race on the pipeline that read the items, so it misses U1. |
| `AReplyWaitsForNoOtherStream` | It was right for 0.3.0, and K4 gave the property up on purpose. `AReplyDoesNotWaitForItsOwnStreamsNextSnapshot` is weaker, and is no successor. Deleting it is acceptable, since L7 lists the loss and has a test. |
| `skip_to_record`, in `test_what_was_sent_to_an_upstream_that_refuses_our_certificate_is_listed` | The old line was wrong: the handshake might have read the record already, and any bytes satisfied it. The new one waits for that very record and then forces its ACK. The verdict that it checks is unchanged, so it is stricter. |

## Leads that were not followed
- With `stepsPerConnection` above 1, a rebuild should drop the replies of that connection's other open steps, as in U2.
- `orTimeout()` or `cancel()` on a stage that runs on `hold()`, and `exceptionallyAsync()` on a source that succeeds, should hang as in U6.
- Timers that fail for four stored sessions get no notes either, so they may stop every start as in U5.
- An aggregator that is added to the pipeline while a message passes is not watched for that message.
- A Python handler that is `async` behind a plain decorator passes the new check, and would count as a success.
- A Python child that is forked inside a step rolls that step back when it exits, under a lock that it may have inherited locked.
- If the PostgreSQL example's stored link has a passing error when it is judged, it is never used for requests after its resume.
