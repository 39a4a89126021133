# An independent test of the last changes to order and the mirror

This was a test of the changes after 7d42e7f7 to the order of events, the wait for a peer's backlog, the pacer, a handler's close, absent terminals' timers and the mirror, by a model that had not written them.
It lasted about 25 minutes and followed the code from ef30f5e6 to 5cb3efe2. It used the product's own programs and stock Linux peers. Up to 14 cases shared seven cores of a busy machine.

## Finds

| Find | What happens | Came with a fix | Runs |
|---|---|---|---|
| BW1 | After a resize, a repeated SYN-ACK lets a reversal pass a new connection's payment, unmarked. | No, it is a remainder of BT6. | 5 of 5 with several resizes on a long path |
| BW2 | A time-out passes an upstream's backlog of short segments, unmarked. | 0cb3c34f, for BT9 | 7 of 7 with `MSG_EOR`, and 4 of 4 without |
| BW3 | After a crash of 2 or 3 s, a steady upstream stops every row for up to 30 s. | 5cb3efe2, for BW2, brought it back. | 3 of 4 |

Three scripts in `tests/finds/engine` test nothing, because they set their variables and end. They are those of BJ5, BJ6 and BJ8. That of BJ6 was run three times, and printed nothing.

At 5cb3efe2, BW1 held in three runs. BW2 held after an outage of 2.6 s (three runs), and still broke after one of 0.6 s (3 of 3), where ef30f5e6 held (two runs). The rest of this report is of earlier builds.

## What held

- In 12 runs over round trips of up to 0.2 s, 1,400 to 2,500 terminals each paid, dialled again and reversed. The faults were resizes, table losses, kills, a freeze, the daemon's death and its upgrade from 5c613f5. In seven of them each session was closed by its handler or its terminal. No reversal ran first, every reply was exact, and nothing was reset.
- In 11 stories on two loop devices, the directory or the mirror was unmounted, filled, hung, replaced or broken, with restarts, standbys and takeovers in between. Each confirmed 1,400 to 5,900 payments. All were booked and no session was lost.
- A mirror that had missed payments was refused when it alone was mounted after a reboot, and nothing was lost once the directory returned (two runs).
- A terminal with no route had its timer run every 2 s from the eleventh second, marked, with or without a table loss. Its payment then had `overtaken()`. A timer's reply and close reached it when it returned, and its payment was in `on_close` (two runs).
- At d775f9ee, a steady upstream made rows at most 1.2 s late after a resize, a table loss, a kill or a freeze (five runs). An unprotected one made them at most 0.7 s late after a freeze (three runs).
- The scripts of BT8, BL5, BP2, BP5, BP8 and BP9 held once each, and that of BP4 twice. That of BP6 still broke.

## The random load

An earlier test's load and checker ran five times with 1,500 terminals, and reported no lost or damaged data and no early acknowledgment. Seeds 991001 and 991003 had no breach.
Seed 991002, with steps of 3 ms and upgrades of the daemon, had 29 deadlines that were over 6 s late, two ages that were too low and one long wait. With a fixed plan of freezes and an upgrade it had four low ages and one long wait. That plan at 253af765 had 36 late deadlines and one low age. None of those was traced.

## Faults of the harness

- Three first runs with an unprotected upstream hung, since a service that does not name an upstream did not have it dialled. They were repeated with `drain = true`.
- One handler sent after its own close, and the session was reset. The case held once that was mended.
- The survey of absent peers drops their output inside their own host, so their TCP may not count it as sent. Unmarked timers that ran after the route's return and before such a payment were therefore not taken for a find.

## Leads

- With `MSG_EOR`, a table loss during the outage also let the time-out pass unmarked, before and after 0cb3c34f (one run each). So did a sender that is limited by its own interface, which BJ6's account admits.
- Ages of 1 to 4 ms were given to input that had waited 1.3 to 2.6 s around an upgrade of the daemon, for terminals without timestamps.
- An upstream with no route after a crash stopped every timer and row for the 20 s that it was away, as at 253af765.
- By reading, a terminal that `awaits_writer` and has been idle for 30 s is never counted as unheard, even for a later stall.
- The drain, Streams and TLS were not run.
