# OP2. During a drain, any local user can take the port

Status: fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it shows.** A drain closes the gateway's listener and sends the terminals away. The user `nobody` then listened on the port, and read and answered all 20 requests of terminals that dialled again.

**Cause.** One flag, `vacant`, answered two questions: whether a SYN without a listener is refused, and whether the port still needs its guard. The drain set it for the first, and so did `holdfast reset`.
The filter also clears that flag when a connection opens, which caused [OP5](OP5-a-drain-holds-redials.md).

**Fix.** The filter asks the two questions apart, in `turns_away()` and `is_given_up()`. A drain has its own flag, which only the daemon writes, and the port stays guarded until the drain is cancelled. During a reset it stays guarded until the last session has gone.

**Failed attempt.** At first only the sweep noted that sessions were left. A reset that came before any sweep had seen them still opened the port, as the test showed. The reset now notes that itself.

**Test.** `test_a_strangers_listener_gets_no_terminal_that_an_operator_turns_away` in `tests/daemon/test_security.py`. Both of its cases fail at 5c613f5, so the hole in a slow reset, which the finder had only read, was real.

**Cost.** The table has two more bytes for each service. Another user's program cannot have the port of a drained service until `holdfast drain --cancel`.
