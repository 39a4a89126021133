# A contract for Netty's handlers

## The problem

A Netty handler keeps state in its fields, which a crash loses and an undone step leaves ahead. Until 0.4.0, and in about sixty later fixes, the channel tried to infer
what that state meant. It compared a decoder's fields before and after each message, put probes between the handlers, matched package names, searched 48 stack frames for
`exceptionCaught`, read `CompletableFuture`'s private fields through JNI, and let the garbage collector say that a task would never come.

Every independent test of those rules found new cases, and 26 bugs were still open or partly fixed. [K11](bugs/K11-aggregator.md) shows why: three handlers can have the
same calls and the same fields, and need three different treatments. Only their author knows which.

## The decision

The author says it. A field that can change is `@Kept` or `transient`, and any other is refused by name. [The manual](../docs/java.md#what-handlers-keep) has the rules.

| Option | Result |
|---|---|
| Go on inferring | Each fix either lost input in some pipeline or reset sound sessions in another. |
| Save every field unasked | A prototype cured the known cases, at 23 µs a message against 21, and 36 µs when a field changed. It would give each channel its own copy of a map that they share. |
| Handlers implement `save()` and `load()` | Not built. A field that `save()` forgets is lost in silence, which is the bug itself. |
| **A word on each field** | Chosen. Forgetting one is an error at the first connection. |

Netty's own classes get the same rule, but for a list of safe ones (`Stock`). So compression is refused because it has a `Deflater` in a field, and not because of its package,
which is how WebSocket's deflate had been missed.

## The channel has its own pipeline

Netty's pipeline tells a channel nothing about calls or exceptions, and its methods are final. The probes and the search of the stack existed for that reason. So did the
prototype's replacement of a private logger, which [had failed](bugs/J8-exception-commits.md) once the JVM had compiled the code. `ChannelPipeline` and `ChannelHandlerContext` are public
interfaces, so the channel now implements them. It checks a handler as it is added, makes every promise, and catches every exception.

## One step has the turn

What a channel keeps belongs to one step at a time (`Turn`). No thread blocks for it. A step whose wait would close a circle is undone and comes again.

If a payment took the issuer link's turn at its first write, a slow payment would stop all others. So a write waits in front of an encoder that has state until the rest of
its step is done. Output is then in the order of commits, and no committed write waits in a row. `EarlierRelease` still sends the rows that 0.4.0 left.

Until [kept fields became values](netty-values.md), an undone step set objects back in place (`Snapshot`). Loading a new copy would have been less code, but a timer that had the old list would have kept it ([Y40](bugs/Y40-reload-splits-an-object.md)).
The same snapshot shows whether anything has changed, so an unchanged channel is not serialized, and a change outside any step is found.

## An exception that a handler takes

Committing the step keeps half a call's work. Undoing it and then giving only `exceptionCaught` would consume the message while a decoder's count of it is set back.
So the step runs again, without the one call that threw (`Thrown`). The handlers before that call therefore run twice, as they do after a lost race.

A future's stage hides its exception, so no asynchronous stage runs in a step. `CurrentStep.await()` takes a limit, which replaces the garbage collector. `hold()` and `carry()` are gone,
since nothing can tell that their task will not come. A stage that is added to a complete future runs inside the handler, and if the program drops the result, it has caught that exception. No library can see this: `CompletableFuture` keeps the exception in an object that only the program has, and calls nobody. To the channel,
that handler is the same as one with an empty `catch`. Only a debugger's agent, loaded with the JVM, hears of caught exceptions, and it could not tell this one from those that are caught on purpose.

## Timers

A channel's timers wait for the messages that came before them, whatever their class. That alone is not enough. If the last of those steps is slow and more input has come meanwhile,
a read time-out would still see silence. So while input waits, a timer runs only after a step that took less than half its delay. The price is that a heartbeat waits for a slow step too, unless it is set from `loop.begin()`.

## Going back to 0.4.0

That release would ignore kept fields, and a later upgrade would load stale ones. It has no version check, but it parses every key with one prefix before it serves. A short key under that prefix stops it,
with the sessions held. A start removes the key if no session has kept fields.

## Wrong guesses

- We expected far less code. The package went from 4,175 lines to 4,900. About 1,600 lines of inference and queueing went, but the pipeline is 1,000, much of it methods that Netty's interfaces demand, and keeping fields is as much again.
- An independent test of the first version found three silent wrong answers after a restart. Counting handlers by class missed one that was replaced with another key (`Fingerprint`). A `ChannelGroup` passed
  as a constant. Two channels could keep one map (`Owners`). Its 100,000 contended requests through 50 faults found nothing.
- The first cure of [Y102](bugs/Y102-good-release-stops-itself.md) repeated an attempt that the journal had recorded as failed. [Y112](bugs/Y112-old-declines-keep-a-bad-release.md) had no test to say so, and now has one.

## The cost

`bench/interfaces/run` gave these with 1,000 sessions, in three alternating rounds on a busy machine. All three ran on the same native library.

| Channel | CPU for a request, in µs | Requests a second |
|---|---|---|
| 0.4.0's | 31.8, 34.4, 32.7 | 24,400 to 25,800 |
| This one, with no kept field | 33.5, 33.7, 35.4 | 25,200 to 27,700 |
| This one, with a count that each message changes | 52.8, 61.8, 50.5 | 14,500 to 21,100 |

A changed field costs about 20 µs, for Java's serialization, a row and a new snapshot. We have not profiled their shares.

`Children.build()` needs only its own session's rows, and `server.channel()` already calls it on demand. Pipelines are still all built at the start, because a `ChannelGroup` and the timers that `channelActive` sets would otherwise miss idle sessions.
