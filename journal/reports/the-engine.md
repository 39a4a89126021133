# An independent test of the engine, and of the order of connections

The tester was a model that had written neither. The machine was busy, with a load of 50 to 65 on 32 cores, so trust counts more than times. The authors fixed findings while
the test ran, and the last round was on bca4588. It lost no session, and had no wrong, missing or repeated payment. AD6 and AD7 are what that round left.

## Method

[A payment switch](../experiments/clearing/README.md) ran as steps and as a handler, for 1,000 to 4,000 uneven terminals. Some pipeline, some close, and some reset as soon as they are acknowledged. The terminals, the issuer and the back end
recorded all that they sent and got, and the rows were read out at the end. The faults were kills, stops, freezes, standbys, takeovers, other numbers of workers, stalled steps and disks, a damaged copy,
a cut link, an absent back end, a killed daemon, a lost table and bad releases. The two longest runs had 70 faults and 692,709 payments, and the last two 36 faults and 130,014.

The project's audit, the earlier [chains](../experiments/chains/README.md), and the scripts that first showed the bugs of the server layer ran too.

## The promises

| Promise | What the record shows |
|---|---|
| Nothing is acknowledged before it is durable, and no byte is wrong. | It held in 19 kinds of the audit's trials, Java and TLS among them. Those ran before the last round. |
| An acknowledged message is handled once and in order, its rows and records agree, and the close comes last. | It held. |
| A time-out never overtakes an answer that came in time. | It held, unless the answer or its link was set aside, as the manual says. |
| A store of 0.4.0 opens whole under load. | It did after a kill, a stop and a hand-over, with up to 4,300 messages waiting for their steps. |
| Going back works, or is refused with the sessions held. | A handler went back. Release 0.4.0 refused a store of steps by its format, and the new release then resumed every session. |
| A frozen or hung loop is replaced within 3 s. | A standby took 1.7 to 2.7 s, after AD2. A request that hangs costs two such waits. |
| A stalled disk gets nothing killed. | It held for stalls of up to 5 s. A restart during one of 65 s lost none of 4,000. |
| Blocked steps show in `oldest_unhandled_seconds`. | They did. |
| A deadly request is set aside after two deaths, and a rollback saves it. | It was, and so were due rows and opened and closed events. Left alone, it was reset after 901 s and six deaths, and kept as a row. |
| An upstream's deadly message is kept, and its link goes on. | It held. That payment times out, so a rollback does not save it. |
| A deadly record pauses delivery, and none is skipped. | It took two or three deaths, and lost none of 4,000 sessions. |
| A release that crashes on 1% or 5% of requests loses nobody. | It lost none of 15,000. After the rollback the senders had replies within 1.3 s. Until then the others mostly wait too, since each sender costs two restarts. |
| Terminals that lose power and redial are all served. | All 6,000 were, with a tenth of the old limit on files. |
| A full or late worker leaves new terminals to the others. | None was reset. If every worker is full, a connection from an outage now waits for the hold time before its reset. |
| A stop is no slower than a kill, and the back end's return costs under 0.1 s. | Neither was shown: [AD6](../bugs/AD6-a-stop-and-a-backlog-still-stall.md). |
| A store is admitted or refused, and one copy repairs the other. | Four chains of 15 moves were clean, two on each server layer. |
| `accept_loss` lapses after 15 minutes. | It did in real time, and the refused start cost no session. |
| A later connection's input never overtakes waiting input from its address. | It held for handlers and steps, also through table losses, and for a handler with every terminal behind one address. Streams had AD4 and AD7. |

## Findings

| | What happened | Outcome |
|---|---|---|
| AD1 | After a rollback from a crashing release, its senders waited a full minute, in six of six runs. | Fixed: another release tries them at once. |
| AD2 | A standby replaced a frozen gateway in 3.1 to 3.4 s. | Fixed: the limit is now 1.5 s. |
| AD3 | A worker took an outage's connections beyond its limit, and the next restart reset 33 of 900 old sessions. The old layer did not. | Fixed. Its author already knew of it. |
| AD4 | With Streams, a table loss let a reset connection's input be overtaken, 35 times in two runs. | Fixed. |
| AD5 | A release that crashed in `on_resume` cost the issuer's link, with 20 committed payments unsent. The mended release did the reset. The old layer lost the terminals too. | Fixed. |
| AD6 | See above. | Partly fixed. |
| AD7 | [With Streams, a request was overtaken while its process started](../bugs/AD7-stream-overtaken-while-its-worker-starts.md), twice in 79,000. | See its file. |

Each fix was confirmed by repeating the case. Three of the audit's trials also had six long waits of the known kind K65, of up to 41 s, and five of those were of corked senders. The first of those trials was clean with the same seed on the old
layer and on a later engine. The waits were not traced.

Of 92 older scripts, 69 held on the engine. One was AD3, and one expects a deadly request to be reset at once, which is no longer the rule. Eleven fail or cannot start in the same way on the old layer.
One of those eleven has long replies wait 3.1 to 3.4 s after a restart, where it allows 1.9 s. Ten need a guest or the old TLS module, and did not run.

## Old tests that were changed

All of them were read against their earlier forms.

| Tests | Verdict |
|---|---|
| A deadly request, in `test_blame.py`, `test_features.py` and `test_steps.py` | They are as strict. They still count the deaths and see the final reset, and now see a rollback too. The final reset after kills from outside is now tested only for steps. |
| Left-over stores, in `test_supervision.py`, `test_missing_stores.py`, `test_upstreams.py`, `test_crashes.py`, `test_mishaps.py` and `test_limits_and_endings.py` | They are as strict, under the new rule. By that rule such a store keeps a link to each upstream for good. |
| The limit on files, in `test_gateway.py` | It is weaker in one point: it no longer checks what becomes of a connection that opens before the daemon sees that nobody listens. |
| The expected failures K29 and AA2 | Each became several tests that must pass. |
| A crowd behind one address, and Netty's first message | They are stricter. |
| The exported functions, in `test_old_programs.py` | It allows exactly the one function that was deleted. |

## Not tested

The main job's speed, more than 15,000 sessions, a million rows and a reboot were left to others or to the audit. Netty's first message and the mirror's wait for the daemon have only their author's tests.
The units ran under systemd with `WatchdogSec`, but nothing made that watchdog fire.
