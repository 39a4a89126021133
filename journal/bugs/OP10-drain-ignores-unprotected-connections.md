# OP10. `holdfast drain` succeeds while terminals are still connected

Status: fixed

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** `holdfast drain` reports success while unprotected connections are still open on the port.
It said that no session was left while an old gateway had 50. The manual's next command is a reboot.

**Cause.** By reading, `describe_drain` leaves out ordinary connections, and a drain is refused only for programs that are owners.

**Fix.** A drain counts the ordinary connections on the port too, so it fails when its patience ends. An ordinary listener that has no connection does not make it fail.

**Test.** `test_a_drain_counts_the_connections_of_a_program_that_does_not_use_holdfast` in `tests/daemon/test_health.py`.
