# G11. A resize on a host with 400 interfaces outlasted the watchdog

Status: partly fixed

An independent test of permissions and limits, by a model that had not written them, measured 35 s, in
which the watchdog was not fed and, at a start, no gateway was admitted.

Each change of a hook waits for the kernel. The daemon now feeds the watchdog after each one, and at a
start it opens the control socket before it takes the old programs off.
`test_a_slow_move_feeds_the_watchdog_and_admits_owners_before_it_tidies_up` in
`tests/daemon/test_upkeep.py` shows both.

Gateways still wait while the new programs are attached, which should be half of that time. It was not
measured again with 400 interfaces.

The kernel attaches one program at a time, and after an upgrade the new daemon cannot serve on the old table.
It could attach first only where sessions are, and do the rest after admitting the gateways. New connections
on the other interfaces would then stall for that long although their gateway is up, so that was not built.
`test_a_daemon_that_moves_the_table_admits_gateways_meanwhile` in `tests/known/test_daemon.py` is expected to fail.
