# B4. Four unknown messages kept `NettySwitch` down

Status: fixed

**Found by** an independent test of the clients, by a model that had not written the code.

**How it showed.** Any time after a restart, four quiet terminals each sent an unknown message. The switch exited with status 0,
and so at every later start.

**Cause.** The example let the exception through, so the channel took the release for unfit, and the same four messages waited for
each successor.

**Fix.** The example resets the sender of nonsense itself, as the switch on steps does, and exits with 1 when serving ends by
itself. For any program, the same messages stop only one process: see [K40](K40-bad-release-loses-sessions.md). The FIX
acceptor's worker exited every 2 s for the same reason. In the server layer only a process's first 5 s now count, and a session
counts against a release only once: see [S9](S9-bad-release-with-upstream.md).

**Tests.** `tests/java/test_switch.py`: `test_nonsense_just_after_a_restart_costs_only_its_senders`.
`tests/java/test_netty_life.py`: `test_a_few_bad_messages_stop_one_process_and_not_the_next`.

**Cost.** None.
