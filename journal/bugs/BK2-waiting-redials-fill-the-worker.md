# BK2. Closed connections that wait for their turn pile up, until the worker refuses every address

Status: fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**Kind and promise.** An outage of the whole service that one peer causes, brought by the fix of EN1. Rule 4 of the server layer. The manual says that such input delays only that address's new connections.

**How it shows.** One terminal asks for 2 MB, sends a heartbeat and stops reading, with its socket open. Its address then dials, asks and closes 600 times. The server keeps every one of those connections. At its file limit, which the script lowers to 512, it stops listening, and a terminal at another address is refused (3 of 3 dials, 10 s after the last redial). `status` shows 448 live and 153 held sessions, and an oldest unhandled message of 0.00 s. Behind a NAT or a balancer, the neighbours' ordinary retries supply those connections.

**Control.** Release 0.5.0 answers the other address, and has 28 files open. So does this build without the heartbeat.

**Cause.** By reading. With the default `order_limit`, input behind a reply holds its address back for as long as the peer answers probes of its window. A line in `Turn::waiting` is not read, so its FIN is never seen, and nothing bounds how many wait at one address.

**Fix.** If waiting connections have not moved for 5 s and take an eighth of a worker that has less than an eighth left, the oldest go ahead with the marks.

**What was tried or rejected.** Resetting them would lose requests, such as reversals, whose terminals have already closed. A fixed bound for each address would disorder a crowd that is only recovering from an outage.

**Test.** `test_connections_that_wait_do_not_fill_their_worker` in `tests/order/test_limit.py`.
