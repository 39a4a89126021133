# OP7. A release whose `on_records` or `on_due` always throws is called well

Status: fixed

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** `verify` and `gateway-switch` pass a release whose `on_records` or `on_due` always throws.
The back end lacked 330 of 390 payments, and in the other form 340 time-outs never ran.

**Cause.** By reading, such an event is only retried, and `Engine::health` does not count retries.

**Fix.** A due row or a call for records counts as set aside from its first exception, or its eighth roll-back, until it succeeds.

**Test.** `Turns.ADueRowAndARecordThatKeepFailingShowInTheHealth`.

**Cost.** A reader that throws because its back end is away also makes `verify` fail.
