# A test of the fixes of Y100 to Y103

This is an independent test, by a model that had not written the code. It ran small Netty gateways against the real daemon.
For comparison, the five changed classes were also compiled from the parent commit. The programs do not compile against 0.3.0.

## Finds

- **Y110.** A task debits a row and throws after 500 ms. `exceptionally()`, `handle()` or `whenComplete()` would refund it, and `orTimeout()` of 200 ms follows that stage.
  The JDK then never runs the stage, but the channel counts it as taking the exception. The terminal is declined, the debit is committed, and nothing is logged (6 of 6). The parent has it too.
- **Y111.** Y101 remains if an earlier stage or the handler made the debit, since only the throwing function's saves count (4 of 4). The parent has it too.
- **Y112, a regression.** A release's codec for the issuer throws. Twelve terminals are declined while the issuer is dialled again, and then hang up or stay idle. All ten others pay, fail and hear nothing.
  The gateway did not stop itself (3 of 3, once watched for 70 s). The parent does. Sessions never leave the count of those spared unless they fail.
- **Y113, a regression.** During a step of 45 s, a terminal that sends 40 lines a second gets a read time-out and is reset (2 of 2). The number of waiting steps stands still once input is paused.
  It holds at up to 10 lines a second, and with the parent.

## What held

Each find's control held. The Java tests gave 188 passed and 25 expected failures. The commit's six new cases gave five passed and one expected failure, five times.
Reading them showed one narrow race, which was not seen. If the time-out of 1 ms in `failTooLate` fires while `whenCompleteAsync()` is adding its stage, the spent stage can stay on the stack and count as a listener.

## Leads

By the code, the sessions of Y112 are reset after an hour. A spent stage may hide an exception in a real program in the same way as in that race.
