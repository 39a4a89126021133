# Java, and a Netty channel that cannot read ahead

This describes 0.3.0. [J2](bugs/J2-inactive-twice.md) and [the contract for handlers](netty-contract.md) say how the life cycle, writes and fields have changed since.

## The problem

Most payment switches are Java, on a framework. Earlier trials put three frameworks on 0.2.0 through
socket-shaped glue. All passed without kills, and all failed with them, with no error:

| Earlier trial | Kills | Result |
|---|---|---|
| Netty with its length-field decoder, on streams | 3 | 159 of 300 terminals hung |
| Thrift's buffered transport | 3 | 183 of 300 hung |
| jPOS on drop-in sockets | 10 | 1,200 payments unanswered, 975 of them charged |
| jPOS with a reply for each connection | 10 | 2,681 of 23,390 reached the issuer twice |
| jPOS on steps | 70 | 295,081 payments, each exactly once |

A framework reads more than it has handled, and the glue takes "read" for "done". The Netty glue
also needed reflection and two descriptors a session. A thread for each session took 12 to 25 s to
resume 10,000, and a pool took under 3 s for 19,000.

So Java gets no socket and no stream. It gets steps, and the Netty channel is a client of their
public Java interface. The second aim follows from the table: a misuse must fail without a crash,
since that is the only kind of test that most teams run.

## When is a pipeline done with a message?

This is the one hard question, because Netty has no such notion. These were weighed against the
source of Netty 4.1.48. Only the last was built.

| Commit when | Why not |
|---|---|
| `fireChannelRead` returns | A handler on an executor group has not run yet. A crash then loses the request, and the terminal hangs. |
| The message's buffer is released | A decoder releases it as soon as it has made an object of it. |
| The channel is next flushed | A message with no reply never commits, and a reply cannot be matched to one of several requests. A forwarded payment goes to another channel, and must commit before its answer exists. |
| A marker event reaches the tail | Handlers swallow `channelReadComplete` and user events as a matter of course. |
| **Every task that the message caused has run** | Chosen. |

`Scope` counts those tasks. Netty moves work between threads only through `execute()` and
`lazyExecute()`, so an executor that overrides those two can hand the step on. That takes in a write
from an executor group, listeners, and the `channelInactive` that follows a close.

A `DefaultEventExecutorGroup` cannot be made to do that from outside: the pipeline picks its member
in a private method. Hidden handlers on both sides of each such handler would work until someone
edits the pipeline. One changed class name, `StepExecutorGroup`, is the smaller price. An executor
that does not carry the step is found by one rule: **a write with no step is refused.** Giving such a
write a step of its own would have been friendlier, and would have brought the silent hang back.

Timers needed a distinction. `IdleStateHandler`'s heartbeat is harmless, since a rebuilt pipeline sets
it again. A delayed reply is not, since its message has been consumed. So a timer may write only if
`channelActive` or `begin()` led to it. Holding the step until the timer fires was rejected: the common timer is
a time-out, and the request that it guards would not be sent before it.

## The rest of the channel

- **One event loop for a store.** A payment is read from one channel and written to another in one
  step. On one thread that write is a plain call whose result is known at once, which a switch needs in
  order to decline. The library's own loop is one thread for each store anyway. Blocking work goes to
  a group, and more cores take more stores.
- **The loop waits in `next()` itself.** A thread that took steps and passed them to an ordinary loop
  would add a wake-up to each request, and wake-ups are most of what steps cost. This is why the C
  interface has `holdfast_steps_wake()`.
- **The framing is stated twice**, in the options and in the decoder. Letting the decoder frame would
  mean guessing what it has consumed. The channel checks instead that the decoder has let go of the
  whole message before it commits.
- **Every resumed session gets its pipeline**, a few at each turn of the loop, after those with a
  message. Building them only on demand was the first plan. Idle sessions would then have had no
  time-out and no place in a `ChannelGroup`, and only after a crash. This is why the C interface has
  `holdfast_steps_connections()`.
- **A rebuilt pipeline's `channelActive` runs in a step that is always rolled back.** Handlers need the
  event, and a greeting or a sign-on must not be sent twice.
- **Netty closes a channel at once, and a step may still lose a race.** The channel is then left
  closed, and the connection gets a new one as after a crash.
- **A flush is one message.** `LengthFieldPrepender` writes the header and the body apart, and a
  closed step must list them as one.

## A rebuilt pipeline could lose every session

The replay of `channelActive` ran in a begun step, which had no connection. So a handler that set its
state there, as the manual advises, passed every test without a restart. After one, `setState()` threw,
and each stored session was reset: 1,868 in the independent check's trial.

Ignoring `setState()` in Java would have left `state()` empty, so that no handler could rebuild its
fields. `begin()` now takes a connection, in all four languages. Such a step does not queue behind that
connection's steps. The version of the state, which the commit already checks, settles any race.

The same loss followed from any release whose pipelines throw, and from a failing `ChannelInitializer`,
which Netty answers by closing the channel. The channel now has the server layer's rule. A stored
session that fails waits 2 s. If by then more than three have failed, and more than have succeeded,
serving stops with the sessions held. A handler that catches an exception from a message and closes
the channel itself is beyond that rule, since it looks like any other close.

## The JNI layer

- Java 17's foreign function interface is an incubator module, and JNA is reflection. So it is JNI,
  with `javac -h` checking every signature at compile time.
- A step's fields and bytes are copied into one Java object when it is taken. They stay valid after
  the commit, and no Java object points into native memory. The one exception is the buffer that a
  framing rule sees, since copying would be quadratic in a long message.
- Arrays are copied and never pinned. The JNI forbids blocking in a critical region, and the
  library's calls take a lock.
- Text crosses as UTF-8 in arrays. JNI's strings are in a modified UTF-8, which would mangle a path
  with a character outside the basic plane.
- The tests run under AddressSanitizer too, with its runtime preloaded and `handle_segv=0`, since the
  JVM takes `SIGSEGV` in the normal course of things.

## Wrong guesses

- `delayNanos()` takes `System.nanoTime()`, although the executor has a `nanoTime()` of its own, which
  counts from another origin. With the wrong one, no timer fired on an idle loop.
- The first full-size run kept every promise, but the Netty switch reversed 15,877 payments where the
  issuer's silence explained about 1,300. A connection had one step out at a time, so the issuer's link
  got one turn for each lap of a queue of 15,000 terminals, and rows fell due before their answers
  were read. That belonged to steps, and not to Java.

## At full size again

Once upstreams' steps went first, `bench/java/switch` took 60,000 sessions in four processes through two
kills, an upgrade and five full collections. The machine was running other work, at a load of about 100
on 32 cores, so the times are no measurement of the goal of 3 s.

| Switch | Payments | Faults | Timed out although the issuer answered | p99.9 from the exec, after outages of 1 and 10 s |
|---|---|---|---|---|
| Steps | 1,348,289 | 0 | 0 | 2.6 and 6.3 s |
| Netty | 1,307,548 | 0 | 0 | 6.8 and 5.2 s |

So the issuer's link no longer starves. After the longer outage every terminal is waiting, with 90,000
payments between them.

One run of the steps' switch on the idle machine, with 0500d5c's code, made 1,263,018 payments with no fault. Its p99.9 from the exec
was 1.88 s after the outage of 1 s, and 3.41 s after that of 10 s, which misses the goal. The upgrade took 0.48 s.
