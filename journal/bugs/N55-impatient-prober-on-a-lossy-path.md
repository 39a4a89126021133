# N55. A peer with three retries gives up probing a zero window on a lossy path

Status: partly fixed

**Found by** the simulation, twice in 20 million schedules.

**How it shows.** On a path that loses a quarter of its packets, the peer gives up although two of its probes met no loss. The checker allows only one.

**Cause.** In one case the second probe left before the first one's answer could be back. In the other it came 0.4 s after the first, and the socket did not answer it,
because Linux answers only two a second. The path lost the remaining answers.

A later run of 6 million schedules had one more, in an outage. The filter answered each of the peer's three probes at once, and the path lost all three answers.

A plain server would probably lose both peers too, so the checker may be counting too strictly. That was not shown with a control, and no excuse was added.

**Fixed.** The filter now answers each probe itself ([AM3](AM3-sockets-answer-to-a-probe-is-lost.md)), which cures the second case.

**Tests.** `simulation.probes_outrun_the_sockets_limit` has that case. `simulation.gives_up_probing_a_slow_path` has the first, and is expected to fail.
