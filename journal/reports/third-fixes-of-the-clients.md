# The Netty channel's reading and setting back of decoders' fields

This is an independent test, by a model that had not written the code. It took about twenty minutes.

## What was tried

The channel now copies a decoder's fields before and after each message. It uses the copies to decide whether a restart must
reset the session, and to set the decoder back when a step loses a race. Before, it built the whole pipeline again.

I read those changes and wrote small Netty servers of the kinds that seemed at risk. Each ran as a process of its own, with the real daemon and
three or four terminals (one or two for Y41, Y48 and the HTTP case), in private network namespaces. The only faults were a kill with a restart, and two steps that change the same row.
Each find showed in two runs of two on the new code, and passed once with its trigger left out. Each case also ran once on commit 6fc8108, which is
before the changes. Some ran once on release 0.3.0. The causes come from reading the code, and I patched nothing to confirm them.

## Finds

| ID | What happened | 6fc8108 | 0.3.0 |
|---|---|---|---|
| Y40 | After a lost race, `channelActive` runs again on the decoder alone and makes a new object. The next handler, or a timer, kept the old one and reported 10 where 30 was saved. A `channelActive` that cancels its timer and sets a new one was left with none. | Holds | Only the last form was run. It keeps the timer, but bills 0. |
| Y41 | Setting a codec back also undid another connection's committed change to it. The output was numbered 1, 3, 2, 3, 4. | Holds | Not run |
| Y42 | A decoder kept its batch in a service in its own static field. After a kill, bills of 35 were charged 5. Only a static field that is declared as a `Map` is noticed. | Resets, as it should | The same |
| Y43 | A decoder kept the name from `BEGIN` after its batch had ended. A restart reset the idle sessions. The manual's rule implies this. | Holds | Holds |
| Y44 | A decoder that saves a request's number had a `Gson` of its own, whose cache filled. Each loser of a race was reset. The manual's cure is `transient`. | Holds | Holds |
| Y45 | After a slow restart, a watchdog timer waited for the input that had piled up. That input cancelled it, but it ran and closed the terminals. | The same | Holds |
| Y46 | After a kill, bills of 35 were charged 5 in three forms: a heartbeat changed and saved another member of the object that had the batch; a task on a pool added the items; or an `EmbeddedChannel` gathered them. | Resets, as it should | Not run |
| Y47 | After a lost race, a handler behind a saving decoder counted a payment more than once, which the new manual admits. A codec that answered from a pool skipped sequence numbers. A decoder that loaded a `BitSet` in `handlerAdded` dropped the repeated payment as a duplicate. | Holds, but for the `BitSet` | Not run |
| Y48 | With several steps for a connection, two messages passed two saving decoders in opposite orders. Neither was answered in 15 s, since each step waits for the other. | Holds | Holds |
| Y49 | `HttpObjectAggregator`, with whole requests and several steps for a connection, had its session reset by a lost race. `JsonObjectDecoder` had idle sessions reset by a restart after an empty line. | The same | Holds |

## What held

Idle sessions survived a kill after a whole request that had come line by line through `HttpRequestDecoder` or `HttpServerCodec` with
`HttpObjectAggregator`, or through `RedisDecoder` with both of its aggregators. So did the decoder of Y43, once it cleared its name.

## Leads that were not followed

- I ran no load with random kills and a checker, and did not measure what the copies cost.
- The early `channelInactive` after a slow close, the changes to probation, and exceptions in `supplyAsync()` were read but not run.
- A shared object is recognised only if two successive decoders of a class have it, and only the last such object is remembered. So the first connection,
  or two tenants' services, may have a shared object copied as if it were the decoder's own.
- A heartbeat timer that changes a saving decoder's field seems to wait for a slow message's step, which would delay the heartbeat.
- A timer's step might close the same circle as in Y48 with one step for a connection.
- Netty's MQTT, STOMP, SMTP and WebSocket codecs were not run.
