# The fixes to closes, drains and ages after ef6499bb

An independent test, by a model that had not written them. It read the changes to the engine, the server layer and steps up to ba1df36d. The runs were at 49987c48 and at ba1df36d, and each find was repeated at the latter.

## Finds

| ID | What goes wrong | A regression |
|---|---|---|
| CB1 | A drain never closes a terminal that is answered at once and also sends unanswered messages, if its handler puts a due row or sends a copy to an upstream. | Yes |
| CB2 | Two answers in one call make a drain wait 30 s in vain, and later cut a second answer off. | The wait is |
| CB3 | A handler that closes stalled uploads keeps them all as rows, and their address is then refused. | Yes |

The first form of CB1's script sent each confirmation just after the approval. Its drain failed at 49987c48, but did not end within 100 s at ef6499bb or in the control either, so those runs were not counted.

## What else was run

- **The load of paired faults** held at 49987c48 on steps, on a handler and on a handler without `on_close` (seeds 71 to 73, 56 faults, 35,932 acknowledged messages). No message was cut by a close. It excused 32 resets as K41, 16 as untaken at a drain, and 3 sessions whose RST the link had lost.
- **The same load with over 8 MiB of undelivered rows** and five times as many closes held at ba1df36d (seeds 81 to 83, 60 faults, 48,575 acknowledged messages). It had 2,636 resets for `message_too_long`, and no acknowledged input was lost. It excused 45 resets as K41 and 27 as untaken at a drain.
- **Input that is refused behind a close** stayed unacknowledged through a kill, a stop, a takeover, a resize, a table loss, and a table loss with a kill in either order. All 64 terminals read their reply. With an `on_close`, whatever was acknowledged was shown or kept.
- **Sends that came too late** were listed whole and in order through three kills (20 sessions with 1,500 sends each, and 300 with 3,000). Release 0.5.0 took such a store over and closed its sessions in order.
- **The date of repeated input** did not spread to a fresh payment. After a resize, a lost heartbeat had an age of 25.0 s for a true 26.5 s, where ef6499bb gave zero. The payment behind it was not too old. After a mere restart, a lost heartbeat still had an age of zero.
- **The scripts of BX1, BX2, BX3 (its form for an upstream), BX8 (with `detect` and `drop`) and BT4** passed once each.

## Leads

- The limit of 256 KiB on late sends starts anew with each process. After restarts, `on_close` listed 316,890 bytes.
- Broadcasting 3,000 lines to 300 sessions whose output had ended took 33 s in place of 15, and the store took 398 MiB in place of 13 (one run each, on a loaded machine).
- A session whose input is refused behind a close is reset as `message_too_long`, even for 12 bytes. The table of reasons says only that the input broke its framing's limit.
- With a link that lost every FIN of ours, a new connection from the address of eight closed sessions waited over 15 s after a table loss with a kill. It did so at ef6499bb too. After a kill alone it waited 3 s, but only with an `on_close` and over 8 MiB of rows.
- A read is dated by its first byte, so a fresh payment that shares a read with a repeated segment may be too old. That could not be staged.
- Nothing was tried with TLS, with several workers or through Netty. The saved mark of BT4 was only read, and not taken through a second crash.
