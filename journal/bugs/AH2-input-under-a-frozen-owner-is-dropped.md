# AH2. Input that comes between a table loss and its frozen owner's return waits for the peer's timer

Status: open

**Found by** the audit's trial `forgetful`, once pushes no longer hid its waits, by a model that wrote none of the product.

**How it shows.** The gateway is frozen, the table is lost, and a Linux peer then sends a request. After a freeze of 8 s, the reply came 5.7 s after the thaw. With a kill in place of the freeze, it came at once.
Release 0.4.0 does the same (6.0 s). Since 0.5.0, new connections from that peer's address also wait for it: 42 waited for up to 7.3 s in one trial.

**Cause.** On the wire, each retransmission gets a zero window from the refilled entry. After the adoption the filter pulses, as if it had none of that input, and a peer whose timer has
fired [does not answer a pulse with data](K33-backed-off-timer-stays.md). Why the adopted socket gets no copy was not read in the code.

**Test.** `test_a_request_that_follows_a_table_loss_under_a_frozen_gateway_is_answered_promptly` in `tests/known/test_waits.py`, which is expected to fail.
