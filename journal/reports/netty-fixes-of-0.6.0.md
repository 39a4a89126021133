# The clients and connectors after the fixes for 0.6.0

This is an independent test of the Netty channel, Java and Python steps, Streams and the examples, by a model that had not written them. It read the changes since 5c613f5, and wrote small programs from the manual
that ran on the unchanged jar, library and daemon, with Netty 4.1.48. Each script also ran against 5c613f5, and with its trigger left out.

## Finds

There are twelve. Seven are regressions that a fix has brought: BH1, BH2, BH5 and BH7 to BH10. Each has an account of its own, with counts and cause.

| Name | What happens | Kind |
|---|---|---|
| BH1 | A Netty handler that closes the server channel at a fatal error now loses its messages, or stops nothing. | Lost data and sessions; a regression from the fix of NT29 (d6a27bf2). 5c613f5 does not have it. |
| BH2 | A CLOSED step that waits for another channel's turn lets a timer lose a kept sum, or settle it twice. | Lost data, with no fault; a regression from the fixes of NT13 and NT1 together (d6a27bf2). 5c613f5 does not have it. |
| BH3 | Netty's `close()` still drops acknowledged messages without a row. | Lost data, with no fault; a part of KB8 that is said to be fixed. 5c613f5 drops all ten. |
| BH4 | At a clean stop in Java or Python, a step is told that there is no upstream, and still commits. | Wrong answer and lost data, at an ordinary upgrade. 5c613f5 has it too. |
| BH5 | After a rollback, the example switch reverses every payment that its new form approved. | Wrong answer; a regression from the fix of CL5 (ebcd0063). |
| BH6 | The example switch reverses a payment whose terminal has its approval, if the answer to a repeat is lost. | Wrong answer; a remainder of CL5. 5c613f5 debits twice and reverses once, so its books were right by chance. |
| BH7 | A terminal's read time-out resets the upstream, if the upstream's step added that handler. | Lost session and answers, with no fault; a regression from the fix of NT28 (d6a27bf2). 5c613f5 does not have it. |
| BH8 | One session whose changed pipeline cannot be rebuilt stops every terminal's answers for a minute, and four stop them for longer. | Hang; a regression from the fix of NT5 (d6a27bf2), with the effect that NT12 had. 5c613f5 does not have it. |
| BH9 | A slow call that throws is repeated without limit if its step has read a busy row. | Hang; a regression from the fix of NT9 (d6a27bf2). The manual's new sentence allows it, but the account names no such cost. |
| BH10 | Terminals that reset during an outage make a sound Netty release stop as unfit. | The gateway stops; a regression from the fix of NT2 (d6a27bf2). 5c613f5 goes on serving, although by NT2 it drops those messages. |
| BH11 | A timer that the upstream's step sets in a terminal's handler is not undone. | Lost sessions, with no fault; a part of NT21 that is said to be fixed. 5c613f5 has it too. |
| BH12 | A shutdown message that also shuts the event loop down still stops later starts. | Crash loop; a remainder of NT29. 5c613f5 has it too. |

Each script failed in 3 of 3 runs, except that BH12 and the Java form of BH4 are races, and failed in 2 of 3. Every control passed, in at least two runs of each form.
Trial patches confirmed the causes of BH2 and BH3. The other causes come from reading.

## What was run, and what held

- The earlier scripts for NT1 to NT7, NT9 to NT13, NT22, NT23, NT28, NT29, CL1, CL2, CL5 and CL15 ran once each, and 29 of 31 held. Two forms of NT3 could not be staged, because their sessions are now reset before the trigger, which fits that fix's refusal of their classes.
- The earlier Netty load, in its three forms, made 26,258 payments through 50 faults with nothing wrong.
- The two ISO 8583 switches made 68,088 payments and 2,364 reversals through 20 faults and 11 dropped links, and the books agreed.
- The earlier load for the order of Streams booked 33,340 requests through 15 faults, and passed with three in doubt.
- **The earlier load on Java steps failed in 3 of 4 runs** of about 80,000 payments and 20 faults each. Each time a single payment or settlement never reached the issuer. That led to BH4, and the load was not run again with a cure.
- A new load, `endings_load.py`, runs the manual's loop for Streams in Python, with pauses beyond the hold time and rolled-back transactions. Its terminals end by a FIN, a reset, a malformed frame or half a message.
  With no fault, all 20,853 acknowledged lines of 2,154 sessions were handled once and in order. Through 17 kills, freezes, daemon restarts and table losses, none of 92,116 lines was lost or handled twice. Of those, 1,873 came from `undelivered()`, all with the ending `gone`, as KB7 allows.
- A Python `Server.run()` on a daemon thread ended cleanly with its main thread, under load, in one run.
- Heartbeats of an `IdleStateHandler` that the upstream's step had added went on after that upstream was dialled again, in one run.

## What was not run

BE1 and BE3 were only read, and no TLS was run. The C interface was used only through Python and Java. The fix of CL4 was only read. The PostgreSQL, Redis and FIX examples were not run.

## Leads

- A step that clears a `Future` field before it cancels that timer, or replaces it first, cancels for good even if it is undone, since `Timer.cancel` then finds no field.
- If two open steps resume one channel and the first is undone, `ChildConfig` pauses it again although the second has committed.
- A session that is spoiled because an undone step changed its pipeline should still block the upstream while it is set aside, as in BH8.
- The fix of NT9 checks rows, but not another channel's kept attribute that the step has read.
- Since the fix of NT10, one heartbeat under a release that adds a field bars the rollback (NT25). The account admits that, but the changelog has no step for it.
- `Stream::message()` does not note a malformed frame while the Stream waits to be resumed, so the manual's loop could consume it, and what follows, as a last fragment.
- In the example switch, a restored store may have a row "sent ID" for a payment that has since been reversed, and would approve its repeat with no debit.
