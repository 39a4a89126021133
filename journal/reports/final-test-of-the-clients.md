# A test of the last fixes in the Netty channel, the library and the daemon

This was an independent test, by a model that had not written the code. It took about twenty minutes. It read the changes from c1e536a to b6cfc7e,
which fix U39, U89, Y80, Y81, Y83, Y85, Y86 and Z83. It then ran small gateways, in Java and Python, with the real daemon and real sockets in network
namespaces. Each find was compared with builds of 82d184c and c1e536a. Release 0.3.0 was not run.

## The finders' cases, run again

| Fix | Result |
|---|---|
| U89 | It holds. All ten advices are handled. |
| Y80 | The release stops itself, and the rollback serves six of six terminals. The case still fails because the issuer is reset, which the fix's account names as a cost. |
| Y81 | Four of its five forms hold. The one with `applyToEither()` does not (Y104). |
| Y83 | It holds. The replies came after 1.2 s. |
| Y85 | It holds. The store grew to 12 MiB, and memory after a restart was unchanged. |
| Y86 | It holds with two links. The issuer was reset after 3.6 s, and all terminals were answered by 7.8 s. |
| Z83 | It holds. The redial is accepted. |
| U39 | A new case was written in place of the finder's. Terminals and an upstream have the right local IPv4 address before and after a crash, also on a plain server. |

## Finds

**Y100. An idle time-out never fires while a step is stuck and anything waits behind it.** A payment's step waits with `hold()` for an answer that is
lost, behind `ReadTimeoutHandler(2)`. If the terminal repeats its request or sends a FIN, the time-out does not come. After a FIN it had not come in 45 s.
U89's fix puts the check off for as long as anything waits, with no limit. For the same reason, `IdleStateHandler` sent no heartbeat during a step of 7 s
with one message behind it. Each form showed in two of two runs. All hold if nothing follows the request, and all hold at 82d184c.

**Y101. A task that throws after a time-out or `cancel()` commits half its step.** The task debits one row, waits, and throws before it credits another.
No stage is given the exception, and nothing is logged. The rows went from 100 and 0 to 90 and 0, in every run. If the chain declines after the time-out, the
terminal is both declined and debited, which Y81's account names as a cost. That fix takes any completed future as having heeded the exception, even if the task has
saved something. At 82d184c the step is undone in all three forms, and it is undone now if there is no time-out.

**Y102. Four bad lines stop a healthy gateway while its issuer is away.** After a restart the issuer sends one line that throws, is reset, and stays away.
Forty terminals get stand-in answers. Since Y80's fix those steps do not count as successes. When four other terminals each send a bad line, the server
closes, saying that pipelines "failed for 4 sessions and succeeded for 0". It showed in two of two runs. Without the issuer's bad line, and at both older commits, the
four are reset and the rest are served.

**Y103. `orTimeout()` itself counts as having taken an exception.** With the chain of Y101, a task that throws before the time-out also commits half its step,
with nothing logged. It showed in two of two runs, and at both older commits, so it is a remainder of U33. By reading, the cause is the stage that the JDK adds to
cancel its own timer, which the channel takes for one of the program's.

**Y104. Y81 remains with `applyToEither()`.** A stand-in's answer wins, and the slow stage throws later, having saved nothing. Four of four terminals were
reset, in two of two runs. The case holds if the stage throws first, and at 82d184c.

**Y105. An outage resets any number of Streams if their requests come some seconds apart.** A handler's posting failed for 80 s, while saves still worked.
Twelve terminals paid 7 s apart, and eleven were reset, in two of two runs. At 4 s apart, seven were reset in one run and none in another. Since Y86's fix each suspect
is reset before there are four of them. The known issues say that at most three are reset. None is reset if all pay at once, or at c1e536a. At 82d184c all twelve were, at 4 s apart.

## What held

- The idle time-out still fires if the terminal sends a RST during the stuck step, or if the stuck step is that of `channelActive`.
- With a lock that stopped saves as well as postings, twelve Streams that paid 3 s or 6 s apart all survived.

## Leads that were not followed

- The fixes of Y83, Y85 and Z83 were read, and their finders' cases were run, but no new case was aimed at them.
- Y85's fix does not cover `HoldfastChannel.reset()`, so a stranger whose junk leaves part of a message in a decoder may still fill the store.
- Since Y83's fix, a postponed watchdog does not wait for a step that only waits on `hold()`. U87 may be back for a handler that cancels it in such a callback.
- With several steps for a connection, a second message that throws while the first is open is treated as a stranger's, and nothing is kept.
- Local addresses were not tried with IPv6, link-local addresses, TLS or a second port.
