# SP4. After a table loss, an echo can still undo our socket's time-out in mid-flight

Status: open

**Found by** the simulation, twice in 2 million schedules from seed 7,000,000. The protocol of 0.6.0 fails the same seeds.

**How it shows.** The checker reports "an echo undoes a time-out with a retransmission in flight", which is what began [CO1](CO1-own-socket-gives-up.md). It ends the
schedule there, so nothing shows whether the session would have been lost.

**Cause.** It has not been traced. In seed 8076497 the filter defers each retransmission of a new socket, behind a pulsed window, and then an ACK arrives that was 570 ms on its way.

**Tests.** None is in the suite. That seed shrinks to this scenario:

```json
{"input": {"piece":100}, "output": {"piece":5000,"total":15000},
 "kernel": {"burst":16,"rto":280,"undoes_by_echo":true},
 "path": {"jitter":600,"loss_percent":25},
 "peer": {"buffer":2048,"rto":1480,"timestamps":true},
 "faults": [{"duration":11716,"kind":"daemon_absent","within_steps":20},
            {"damage":"last_save_lost","duration":13894,"kind":"table_loss_and_crash","within_steps":20}]}
```
