# A third test of the clients, and of the fixes Y2 to Y8

This is an independent test, by a model that had not written the code, at commit 6fc8108. It covers the Netty channel, Python, Streams, TLS and the examples.
The C interface, Session and Owner were read, and run only through Python, Java and the examples. Each find repeated in at least two runs on the unchanged programs, and passed with its
trigger left out (`CONTROL=1`). The causes come from reading the code. U23, U24, U25, U29, U31, U32, U34, U37 and U42 pass on 0.3.0, so later changes brought them about.

The project's tests of Y2 to Y8 pass, but all of those bugs except Y4 can still be shown in a form close to their own. Eighteen of the 23 finds are in the Netty channel.
A step "loses a race" when its commit fails because another step has changed a row or state that it used. It then runs again, sometimes on a new pipeline.

## Lost data and wrong answers in the Netty channel

| Find | What happened | Cause | Script |
|---|---|---|---|
| U20 | A sign-on handler removed itself and lost a race for a one-time token. That terminal's payment was then accepted with no sign-on. | An undone step's changes to its pipeline stay. | `sign_on_handler_removed.py` |
| U21 | A timer ended a saved bill of 30. The next item came while that step was open, and the 30 was never charged. So it was with several steps for each connection. | A step commits a decoder's fields that another open step has changed. | `item_overtakes_saved_batch.py` |
| U22 | Three of four saved bills were charged as 0, or never, after a race. The decoder loaded on a pool or in `handlerAdded`, or its timer booked the bill itself. | `Probes` sees none of these, so the pipeline is not built again. | `saved_batch_variants.py` |
| U23 | The upstream's step fired an approval as an event into a pipeline that had just been replaced, and committed. If it asked for a handler instead, the upstream was reset. | For other connections' steps, the pipeline's inbound side is not guarded. | `event_lost_in_rebuild.py` |
| U24 | A bad release's `channelActive` threw. Before it gave up, it reversed ten approvals, and the terminals that the rollback resumed got no answer. | `server.channel()` is null for a session that is set aside. | `answers_dropped_for_unbuilt_pipeline.py` |
| U26 | A payment was booked with no reply when an outbound handler threw an `IOException`, or an encoder that `channelActive` had added threw. A handler that emptied its queue in `channelReadComplete` had a payment sent twice across a kill. | The probes excuse the first, and do not see the others. | `encoder_failure_commits.py`, `queue_drained_by_a_read.py` |
| U28 | `channelActive` took 12 s to load after a restart. Five terminals with a sum of 30 added 5, and got 5. | After 10 s, a connection's steps no longer wait for its own pipeline. | `message_overtakes_loading.py` |
| U29 | The upstream was unpaused while a terminal's pipeline was being replaced. Its approval found no channel, and was reversed. | Waiting input is read without regard to a rebuild. | `live_channel_is_null.py` |
| U30 | After a trial with `plain` and a rollback, a committed write was never sent, and a bill of 35 was charged as 5. | `loadNotes()` deletes the rows of sessions that are only left unjudged. | `notes_deleted_for_unjudged.py` |
| U33 | A task of `supplyAsync()` on a `StepExecutorGroup` put a debit and threw. The debit was committed without its credit. | Only `hold()` looks at a future's exception. | `future_on_group_commits.py` |

U20 to U23, U29 and U33 need no fault, except for the restart in two forms of U22.

## Lost and hung sessions in the Netty channel

| Find | What happened | Cause | Script |
|---|---|---|---|
| U25 | With `halfClose(true)`, a health check's hang-ups made a bad release reset all ten sessions. | A FIN counts as a message that has worked. | `half_close_acquits_bad_release.py` |
| U32 | With default options, a health check did the same for a release whose `channelActive` throws. | Discarding a failed new channel counts as a pipeline that was built again. | `new_connections_acquit_bad_release.py` |
| U37 | A bad release that was started again kept ten sessions aside, and its idle timers closed them all. | Their timers run, although their input is not read. | `set_aside_closed_as_idle.py` |
| U31 | Pipelines took 4 s to load after a restart, and `ReadTimeoutHandler(3)` closed 141 and 153 of 400 talking terminals. One slow rebuild closed 6 and 84. | Postponed timers run before most of the waiting input. | `own_wait_looks_like_silence.py` |
| U34 | A message that took 1.2 s ran 17 times in 20 s and never committed, since a 1 s heartbeat also set the state. | A timer does not wait for its connection's open step. | `heartbeat_starves_message.py` |
| U38 | A heartbeat lost a race while its connection was still opening, and never ran again. | A channel that is not yet published is taken to have ended. | `timer_dropped_while_opening.py` |
| U42 | Four sign-ons raced, and three terminals were reset. Their `channelInactive` throws before a sign-on. | The old pipeline's exception in a rebuild is blamed on the live session. | `inactive_throws_in_rebuild.py` |

A freeze of 4 s closed all 400 terminals of U31, but Netty's own NIO channel lost 64 in that case too.

## Other finds

| Find | What happened | Cause | Script |
|---|---|---|---|
| U27 | In Python, an `async` handler behind a decorator had its message acknowledged and never handled. | The check of B17 looks at the function, and not at its result. | `python_decorated_async.py` |
| U35 | A Python child that was forked inside a step hung at `sys.exit()`, within ten forks under load. | It rolls the step back, under a lock that it has inherited. | `python_child_in_step.py` |
| U36 | Two terminals sent the C++ example switch the same payment ID. It debited twice, answered once, and reversed nothing. | It overwrites the open payment's row. | `switch_same_id.py` |
| U39 | Netty's `localAddress()` gave port 7000 for a terminal that had dialled 7001. | It gives the bound address. | `local_address.py` |
| U40 | `ss -K` ran during a burst of 400 accepts. Three or four connections stayed held beside a running gateway, and were reset a minute later. | A socket that dies just after its claim is dropped, and its session is offered to nobody. | `socket_lost_before_accept.py` |
| U41 | A TLS client accepted a certificate that had the server's name only as its common name, although the manual asks for a dNSName. | The libraries fall back to the subject if there is no alternative name. | `tls_name_from_subject.py` |

## What held

- `stream_chaos.py` runs Python Streams on SQLite with random roll-backs, pauses and several snapshots in flight, in the clear and inside TLS. Its terminals check every byte.
  It ran through kills, freezes, cuts, destroyed sockets, and losses of the daemon and the table. Over 250,000 requests gave no wrong byte, and none was booked twice or lost.
  Besides U40, there were three hangs. In the two that were traced, the test's own program had missed a stream's `error()`. None recurred once it also checked after `pause_input()`.
- Some connections of those runs failed before their first reply. With kills alone there were none in the clear, and inside TLS as many as ended with `tls_unfinished`.
  With a kill and a table loss together, all 24 of the traced run had no byte acknowledged, which fits K41.
- `netty_chaos.py` carried 79,250 payments through races that replace pipelines, with kills and upgrades. None was lost or repeated, and each logoff came once.
- `examples_chaos.py` ran the FIX acceptor, the echo server, both counters and the Redis counter for a minute each under faults. All 429,823 replies were right.
- An earlier tester's checker found nothing in 106,382 replies of the PostgreSQL example. The test that runs the manual's commands as printed passes.
- Eleven kinds of OpenSSL client and ten kinds of OpenSSL upstream outlasted kills. They included small fragments, padding, CBC, key updates, 40 tickets and a HelloRequest.
- A Python server whose pool of forked workers outlived its `kill -9` was replaced within 0.3 s.

## Leads that were not followed

- The ISO 8583 switches were only read, and nothing was run from installed packages.
- A start for another service should delete the Netty channel's notes, as in U30.
- A timer that is queued again on a busy executor can start during a rebuild, and should then meet U29.
- After a restart, one bad first message from an upstream should leave it set aside in Netty for a minute, while payments are still sent to it.
- A forked child that does get the lock of U35 should change its parent's note of that step. A C++ `Step` should behave alike.
- Python's `Stream.set_option()` and `socket_options` should wrap a number that does not fit.
