# An independent test of the waits for input, the switch and the drain

A model that had not written them read the changes from 8d182c93 to b88a6d47 in these parts, and tested them for about 20 minutes. It used the unchanged daemon, reference gateway and Python package, as separate processes in network namespaces. `gateway-switch` ran on the tests' stand-in for systemd, with its folder and patience changed. No real systemd was used.

## Finds

Each was seen at least twice in its main form, passed with its trigger left out, and was still there at b88a6d47.

| Find | What happens | Release 0.5.0 |
|---|---|---|
| BK1 | A terminal that is switched off in an outage stops all of its store's time-outs, for over 300 s. | They are 5 s late. |
| BK2 | Closed connections that wait for their turn fill the worker, which then refuses every address. | It passes. |
| BK3 | After a take-back that failed, `gateway-switch` keeps the next bad release. | It passes with `HOW=back`, and cannot reach the main form. |
| BK4 | A reversal or a time-out overtakes input that a pause keeps in the peer's buffer, with no mark. | Not run. |
| BK5 | A heartbeat in one slow download stops all time-outs. | It passes. |
| BK6 | The marks are lost in a reboot, and a payment lacks its mark in two other cases. | It has no marks. |
| BK7 | After the hold time, a reversal overtakes a stored payment with no mark. One run showed the same after `holdfast reset`. | The order is the same. |
| BK8 | Half a message from a paused terminal shuts its address out. | It passes. |
| BK9 | A full backlog of records stops all time-outs. | They are 5 s late. |
| BK10 | Input after a handler's `close()` fills the memory and the store. | It passes. |
| BK11 | Half a message behind a pause from before a restart shuts its address out. | It passes. |

BK5 and BK9 follow from the manual's new rule, so they may be judged to be its cost. BK1, BK2, BK5, BK8, BK9 and BK11 are all waits that the default `order_limit` does not end.

## What held

- Four loads of 40 s ran on three processes, with 40 terminals at 20 addresses that were paused, paid, dialled again and reversed. Three had 35 faults in all: kills, stops, table losses and restarts of the daemon. Of 11,166 pairs, 3,535 were overtaken at an `order_limit` of 300 ms, and both halves of each were marked. None of the 2,449 pairs without a limit was overtaken. No terminal saw an error.
- The marks of stored steps survived kills, resets, table losses and a restart of the daemon in ten combinations.
- A reversal that dialled after a reboot waited for its stored payment.
- A due row waited for a paused upstream that had 836 kB in its buffer.
- `unacknowledged()` showed exactly the lost reply to each of 20 terminals, with no fault, after a kill, after a reset in an outage, and after a table loss.
- Three drains of 40 sessions went through kills, table losses and restarts of the daemon. No session was reset, and every dial was refused. A drain of a gateway of 0.4.0 was refused, also beside a new standby.
- A gateway started without one disk, which was then mounted over its new copy under load. All 20 terminals stayed exact in nine runs. If it is the store's disk, the gateway exits and says that a successor has taken over, although none has. So two more runs, in which nothing restarted it, left the terminals waiting. The units would restart it.

Five runs were not staged, through the scripts' own faults: two had wrong options for `holdfast reset`, one deleted the daemon's socket, one looked for a worker that had gone, and in one the stand-in for systemd failed on a deleted program.

## Leads

- Not run: an exception in the input of an issuer that dials in resets it and marks no time-out, since only an upstream's does.
- Not run: a step that is always rolled back stops all time-outs for good, even after its terminal has gone. The manual says so, but rule 4 still says that a failing event costs only its own session. No example sets `order_limit`.
- A failed return to `gateway.service` also leaves the link `proven`. By reading, the next good switch then deletes `previous`.
- A handler that broadcasts during a drain now leaves a row for each message to each closed session.
- The units under a real systemd, BI1, BI2, OP10, OP13, OP14, KB1, KB6, BB2, BG1 and EN5 were read but not tested on their own. Nor were TLS, Netty or Streams.
