# BE4. A stale row's `unsent()` gives back a payment that was delivered, and it is paid twice

Status: fixed

**Found by** an independent test of the fixes to TLS and Streams, by a model that had not written them.

**Kind.** a wrong answer and duplicated data. It is new: 5c613f5 has no `unsent()`, and the same program pays once there.

**Promise.** `stream.hpp`: what `unsent()` gives "has not left this host. Send it on another Stream". Also P-stream-2 and P-stream-3.

**Trigger.** a program sends a payment during the handshake and saves the row. The handshake ends, and the payment arrives. The program is killed, and its database goes back to that row, as with a lagging replica or a restore.

**How it showed.** the Stream ends as `stale_store`, yet `unsent()` gives `pay 100`. The program does as the header says, and the upstream reads the payment twice (3 of 3).

**Control.** with the latest row it reads it once (3 of 3).

**Cause.** `unsent()` did not ask whether a version record vouched for the row. A first fix withheld the text only of a row that was known to be stale. That left a row which nothing could judge, as after a reboot,
and a row that was restored after its text had been given back and sent again.

**Fix.** `unsent()` now follows [the rule for an ended Stream's messages](../ended-streams.md). It gives text only while the record vouches for the row, and the record stops doing so once the text has been given.
The text of any other row is in `unsent_in_doubt()`, for a person to settle.

**Test.** `test_a_stale_row_gives_back_nothing_to_send_again` and `test_a_confirmed_send_is_given_back_if_a_crash_ends_the_handshake` in `tests/tls/test_python.py`. The second used to expect the text from two loads of one row,
and now expects it from only the first.

**Cost.** A crash between `unsent()` and the end of its transaction leaves the text in doubt.
