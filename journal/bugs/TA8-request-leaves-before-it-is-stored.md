# TA8. The server handled a request of which the front kept no trace

Status: fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** In one random run over HTTP with TLS, three terminals were reset by a kill while syncs were slow. The server had handled their first requests, and was never told of their close. Staged with a stalled sync, that happens with both back ends, and leaves no row. It also happens in clear text if the terminal gives up during the outage: over TCP on any connection, and over HTTP on a new one.

**Cause.** The front passes a request on before the store has it, or even its connection. If the session does not go on, nothing brings the request back.

**Fix.** With `StepOptions::store_first`, the engine gives out an `opened` step or a message only once a durable batch has it. Both back ends set that. It costs each request one sync before the server has it. Making rows from the log of sent requests would have cost nothing, but that log has no bytes, and HTTP has none.

The first version compared offsets, and took every message that is stored by itself for durable. A batch stores each waiting message so as it starts, so the session was never woken. `engine-simulation --store-first` failed 21 of 300 schedules with that.

**Test.** `StoreFirst.*`, `engine.store_first`, and `tests/finds/front/unstored_request_is_not_kept.py`.
