# AC3. Impatient terminals behind a short queue are lost after the gateway's return

Status: open

**Found by** [an independent test](../reports/rollouts-packages-and-links.md), by a model that had not written that code.

**How it shows.** 1,800 Linux terminals with `tcp_retries2 = 5` and 30 uploaders shared a link of 8 Mbit/s with a queue of 35 packets and some loss. The outage lasted 19 s. The machine was overloaded.

| Server | Sessions lost |
|---|---|
| 0.5.0 | 59 and 87, many of them about 20 s after the return |
| 0.5.0, and terminals without keep-alives | 175 |
| 0.4.0 | 15. The first of them were lost in the outage. |
| A plain server that is stopped for as long | 474 |

The uploaders' resume p99.9 was 13 to 14 s, and 16 s at 0.4.0, against a required 2.1 s.

**Cause.** It is inferred from four victims' sockets. Each had been reopened and had sent a request from its backlog, of which no transmission arrived. The reopenings seem to overflow the inbound queue. The drill's terminals share one
timer wheel, so their retries then come in bursts that overflow it again. Without SACK they also have no tail loss probe.

**An attempt, which is in the product.** Captures of [BL5](BL5-end-of-pacing-loses-terminals.md) showed that reopenings did overflow the inbound queue, and they now have a slow start. That did not cure this scenario.
In two pairs of runs side by side, on a badly overloaded machine, it lost 0 and 55 sessions, and 0.5.0 lost 11 and 17. The slow start cannot restrain an uploader once its window is open.

**Test.** [`left/short_queue_loses_terminals.py`](../../tests/finds/left/short_queue_loses_terminals.py) runs [`short-queue.toml`](../experiments/operators-day/short-queue.toml) in the drill, and is expected to fail. On an overloaded machine that scenario lost 192 sessions. It also lost 26 with its faults left out, so the link alone accounts for a part of these losses.
