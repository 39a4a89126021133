# LG5. After a table loss, a session never gets its close

Status: fixed

**Found by** an independent test of switches under load, by a model that had not written them.

**How it shows.** A terminal paid and closed, and its RST for our approval and FIN came while the table was being replaced. Dozens of such sessions had no closed step, so their approvals were never listed or reversed.

**Cause.** When a session cannot be put into the new table, the shim disconnects its socket and relies on the next read to fail. But nothing reads a socket whose input has ended, and Linux sets no error when it disconnects one in LAST-ACK.

**Fix.** A hang-up after the end of the input makes the library ask whether the session has ended. Streams share that code.

**Test.** `test_a_reset_in_a_table_loss_ends_a_connection_that_is_no_longer_read` in `tests/steps/test_endings.py`.

**Cost.** An orderly close makes one or two more calls to the filter.
