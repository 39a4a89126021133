# BE4. A stale row's `unsent()` gives back a payment that was delivered, and it is paid twice

Status: partly fixed

**Found by** an independent test of the fixes to TLS and Streams, by a model that had not written them.

**Kind.** a wrong answer and duplicated data. It is new: 5c613f5 has no `unsent()`, and the same program pays once there.

**Promise.** `stream.hpp`: what `unsent()` gives "has not left this host. Send it on another Stream". Also P-stream-2 and P-stream-3.

**Trigger.** a program sends a payment during the handshake and saves the row. The handshake ends, and the payment arrives. The program is killed, and its database goes back to that row, as with a lagging replica or a restore.

**How it showed.** the Stream ends as `stale_store`, yet `unsent()` gives `pay 100`. The program does as the header says, and the upstream reads the payment twice (3 of 3).

**Control.** with the latest row it reads it once (3 of 3).

**Cause, by reading.** `Stream::unsent` asks only whether the phase is `ended`. Unlike `message()`, it does not ask whether a version record vouches for the row. By reading, it does the same after a reboot or the hold time, when nothing can vouch.

**Possible cure.** give it only for a row that its record vouches for. Otherwise say that it is in doubt and is for a person to settle, as `undelivered()` is.

**Script.** `stale_row_gives_unsent.py`.

**Fix.** A row that is known to be stale gives no text. One that nothing can judge, as after a reboot, still gives it, and only the header tells the program to doubt it.

**Test.** The case in `tests/tls/test_python.py` failed without the fix.
