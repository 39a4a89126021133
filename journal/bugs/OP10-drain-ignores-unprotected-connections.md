# OP10. `holdfast drain` succeeds while terminals are still connected

Status: open

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** `holdfast drain` reports success while unprotected connections are still open on the port.
It said that no session was left while an old gateway had 50. The manual's next command is a reboot.

**Cause.** By reading, `describe_drain` leaves out ordinary connections, and a drain is refused only for programs that are owners.

**To try.** Count every connection on the port, and refuse a drain while a plain listener has it.

**Test.** [`tools/drain_succeeds_with_sessions_open.py`](../../tests/finds/tools/drain_succeeds_with_sessions_open.py) shows it, and is expected to fail.
