# BH1. A Netty handler that closed the server channel at a fatal error lost its messages

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** A program closed the server channel because its database was down. If `exceptionCaught` did so, five acknowledged payments were neither booked nor kept. If the handler did so and threw, nothing stopped, and five terminals were reset. No release had this.

**Cause.** The fix of [NT29](NT29-shutdown-message-repeats.md) put the stop off until the step was over. An attempt that had thrown was repeated without its close, and one with `exceptionCaught` committed.

**Fix.** A close in a step that has caught an exception stops at once, so that step does not commit. An attempt that throws after its close stops the server as it is undone. No further step is taken in between.

**Test.** `test_a_message_whose_exception_stops_the_server_is_left_for_the_successor` in `tests/java/test_netty_strains.py`.

**Cost.** A handler that closes the server channel and returns has consumed its message, so it must throw to leave that for a successor.
