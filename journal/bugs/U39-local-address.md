# U39. `localAddress()` gives the bound address, and not the one that the terminal dialled

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** With `alsoListen("0.0.0.0:7001")`, the channel of a terminal that had dialled port 7001 gave `0.0.0.0:7000`.

**Cause.** Steps told a program a connection's peer, and not its local address, so the channel gave the server channel's.

**Fix.** `holdfast_steps_local()`, in `steps_layer.h`, gives the address in the session's ticket, so it is the same after a restart. An upstream's channel now has its own address too, where it had null.

**Tests.** `tests/java/test_netty_life.py`: `test_a_channel_has_the_address_that_its_terminal_dialled`, whose first half was an expected failure before the fix.

**Cost.** One more call in the C interface, and one more address in memory for each connection.
