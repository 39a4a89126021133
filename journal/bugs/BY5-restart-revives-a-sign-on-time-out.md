# BY5. In Netty, a restart closes signed-on terminals whose time-out has captured an object that is no longer kept

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** Peers get a FIN because of one crash (P-brief-4). The manual says that a timer or listener from `channelActive` may capture a kept object, "and is given the stored object after a restart". [NT26's account](NT26-captured-object-is-empty.md) says that a replaced object is left alone, but neither the manual nor the known issues do.

**How it shows.** `channelActive` keeps a pending sign-on, and sets a time-out that captures it. The sign-on marks it as done and clears the field. After a kill, all five terminals were served for 4 s and then closed, with nothing in the log (2 of 2 runs). Likewise, a listener settled 0 for a batch of 300 that a message had replaced by a new one (one run).

**Control.** Nobody is closed without the kill, or if the field is not cleared (one run each).

**Release 0.5.0.** It does the same (one run).

**Cause.** `Origins.retain()` and `among()` forget an object once no kept field leads to it. The replay's timer then keeps the new object, which has none of the changes.

**Failed attempt.** The opening noted which kept objects its timers and listeners had captured, and those went on being stored after they had left their fields. That cured the script. But a program may do what it likes with an object that it no longer keeps,
and one that put a future into it was reset ([CC4](CC4-released-object-is-still-stored.md)). So it was undone. The manual now says that a time-out must read the field.

**Test.** `restart_revives_a_sign_on_time_out.py` is the expected failure.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
