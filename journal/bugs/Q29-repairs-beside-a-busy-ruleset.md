# Q29. The rules were repaired over and over beside a busy user of nftables

Status: fixed

**Found by** an independent test of the guards and the later fixes, by a model that had not written them.

**How it showed.** One flushed chain, while another program added 200 set elements a second, led to 134 repairs in 10 s, each with its line in the log. No session was harmed.

**Cause.** The fix of [N14](N14-damage-taken-for-the-original.md) distrusted its listing after any other transaction, and each repair met another.

**Fix.** The daemon then reads the notifications of those transactions, and distrusts the listing only if one names a table of Holdfast's, or some were lost.

**Test.** `test_changes_to_anothers_table_do_not_repeat_a_repair` in `tests/daemon/test_hooks.py`, which failed without the fix.

**Cost.** None. At first a daemon that was stalled in a repair lost notifications, and repaired again. Its socket now has room for some thousands.
