# An independent test of rollouts, the packages and poor links

A model that wrote none of that code tested it while it was being written. The machine had a load of 60 to 100 on 32 cores, and every figure is from one run unless it says otherwise.
[`experiments/operators-day`](../experiments/operators-day/README.md) has the programs.

## Installing, rolling out and explaining

An emulated Debian 13 guest had the packages and no checkout. Its commands came from the manual, although the tester had also read `gateway-switch`, and took the Python calls from their source. Sixty uneven terminals each sent one request at a time
to a Python gateway under the shipped units, and recorded every wrong reply, end and wait. No reply was wrong.

| Promise | What was seen |
|---|---|
| `apt` installs the packages, and `check` names what is missing. | It held. A host whose configured user did not exist could not remove the package, which was fixed and not tried again. |
| A good release is kept, and loses nobody. | It held in all six guests. |
| A release that throws for everyone is taken back with no loss. | It held before the engine. On the engine all 60 sessions were reset ([AC4](../bugs/AC4-throwing-release-loses-every-session.md), fixed). |
| One whose replies stop is taken back. | One that answered nothing was called well ([AC1](../bugs/AC1-silent-release-passes.md)). After the fix, that and one that answered half were taken back. |
| One that hangs or keeps crashing after 10 s is taken back. | Both were, with no loss. In one of two runs the crashing one was kept, since no store's worker died three times within the watch. |
| `why` explains a stall. | It named a stopped worker and a killed one, with their times. A frozen file system is called a frozen worker ([AC2](../bugs/AC2-frozen-disk-is-called-a-frozen-worker.md)). |
| A drain closes sessions in order at its rate. | All 60 got a FIN within 12 s at a rate of 10, redials were refused, and `--cancel` let them back. |
| A table loss and a reinstallation lose nobody, and a purge is refused while sessions live. | It held. |
| A bad argument gets a clear error. | It held for a peer, two moments, a service and a rate. |

Two bad releases are kept, within the manual's rules. One closed each session in order after its first reply. The other threw for new connections, of which none came during the watch.

## Links

| Scenario | Promise | What was seen |
|---|---|---|
| `lossy.toml`, twice | With no fault, no class is worse off than on plain TCP without SACK. | Each class's p99 was 0.68 to 1.12 times plain's. The median was 9 to 15 ms higher. |
| `shops.toml` | No session is lost, and resume p99.9 is within the bound. | It held for 2,320 sessions through two kills: 1.8 and 1.2 s at a round trip of 650 ms. A freeze, an upgrade and a table loss lost none either. |
| The same | The second reply's p99 is within 5 s. | **Missed** after an outage of 17 s: 10.9 s for terminals without TCP options, and 5.6 s over a satellite. |
| `cut-off.toml` | A blackout, or the daemon's death or freeze in a recovery, costs only time. | It held. |
| `short-queue.toml` | No session is lost. | **Missed** ([AC3](../bugs/AC3-short-queue-loses-sessions-after-the-return.md)). |
| The audit's `table`, `paced` and `streams` | The four promises | They held. `paced` had five waits of over 3 s, and `streams` up to 37 s for corked peers. `streams` also showed a fault in the tester's own ordering of Streams, which was fixed. |

## Replaced tests

The tester read the changes to older tests that came with the health page, `verify`, the end of SACK, the rebuild's silence, fragments and the pacer. Each is as strict, with these remarks.

- A peer that left unheard before a table loss is now found at the next output, as on plain TCP, and its test writes first.
- The narrow link's test no longer requires that packets were dropped, so it no longer shows that a recovery survives drops. It requires more waiting sessions instead.
- The simulation offers SACK in 25% of its schedules, down from 80%, which follows the new default.
- The tests of the live upgrade from 0.2.0 went with that feature.

Commit 6e0ec95 lets the harness pass over only a thread or process that has ended. Commit b30d8ca still requires that the closed step counts exactly once, and fails if it never does.

## Not tested

The RPM packages, the image, arm64, the alerts under Prometheus, a rollout over several hosts, and any peer but Linux.
