# B11. After three kills, one paused Netty channel blocked the others

Status: fixed

**Found by** an independent test of the clients, by a model that had not written the code.

**How it showed.** Six channels were paused with `setAutoRead(false)`, each with a message waiting, and the idle gateway was
killed three times. Three were then unpaused, and none was answered. Twelve kills reset a session whose message no handler had
seen.

**Cause.** A paused channel kept its step, which the library counted as out at each death. Such suspects are given out one at a
time, and the one that was out belonged to a channel that stayed paused.

**Fix.** A paused channel keeps a step only on its first delivery, and rolls back any later one until it reads. So one death at
most counts against it, unless a kill falls between a delivery and its roll-back.

**Wrong turns.** Rolling back every such step would add up to a second to each `read()` of a pipeline that controls its own flow.

**Tests.** `tests/java/test_netty_life.py`: `test_kills_do_not_count_against_the_message_of_a_paused_channel`.

**Cost.** After a restart, a message that was already waiting comes up to a second after its channel is unpaused, and the log says
once that it keeps being rolled back.
