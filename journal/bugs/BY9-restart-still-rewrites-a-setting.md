# BY9. In Netty, a restart still writes a session's stored object into the program's settings, if they are of its own class

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** New connections get a wrong answer after a clean restart. It is a remainder of [BU2](BU2-restart-rewrites-a-services-table.md), and the known issues list only a table that a listener has captured. As there, the manual can be read to forbid the program, but nothing refuses it.

**How it shows.** A handler has its terminal's account in a transient field, and keeps that account's terms. The limit is lowered from 5,000 to 50 and the gateway restarted. Three terminals dialled again, and each had 1,000 approved under the old limit (2 of 2 runs, and two of an earlier form of the script). The program has no timer and no listener.

**Control.** If the terminals close before the restart, all three are declined (one run of each form).

**Release 0.5.0.** It declines all three (one run of each form), so this is new.

**Cause.** From a handler, the search still follows the program's own classes, through transient fields too, and overwrites even a final field of the shared account.

**Fix.** From a handler, a restart now sets only the fields of the handler itself, and of its records and lambdas (`Aliases`). Any other object is left alone, as in 0.5.0, and a warning names the field.

**What remains.** Settings that are a record are still rewritten. The script's `KIND=record` is the expected failure.

**Wrong turns.** Refusing such a field at the opening was built first. It reset this program, which 0.5.0 serves correctly, and would reset any whose `channelActive` gives a loaded object to a helper.
Giving the handler a new record in place of the shared one cured the rest, and was undone for [CC3](CC3-restart-swaps-a-registered-record.md).

**Test.** The rule `aliases` in `tests/java/test_netty_stored.py`, seen to fail without the fix, and `restart_still_rewrites_a_setting.py`.

**Cost.** A helper of an ordinary class in a transient field, which a constructor has given a kept object, has the new object after a restart and not the stored one. That is as in 0.5.0, whose manual requires such a field to be `@Kept`.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
