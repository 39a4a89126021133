# BY9. In Netty, a restart still writes a session's stored object into the program's settings, if they are of its own class

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** New connections get a wrong answer after a clean restart. It is a remainder of [BU2](BU2-restart-rewrites-a-services-table.md), and the known issues list only a table that a listener has captured. As there, the manual can be read to forbid the program, but nothing refuses it.

**How it shows.** A handler has its terminal's account in a transient field, and keeps that account's terms. The limit is lowered from 5,000 to 50 and the gateway restarted. Three terminals dialled again, and each had 1,000 approved under the old limit (2 of 2 runs, and two of an earlier form of the script). The program has no timer and no listener.

**Control.** If the terminals close before the restart, all three are declined (one run of each form).

**Release 0.5.0.** It declines all three (one run of each form), so this is new.

**Cause.** From a handler, the search still follows the program's own classes, through transient fields too, and overwrites even a final field of the shared account.

**Fix.** From a handler, a restart now sets only the handler's own fields (`Aliases`). A record or lambda in one is made again around the stored object, so whoever shares the old one sees no change. Any other object is left alone, as in 0.5.0, and a warning names the field.

**Wrong turns.** Refusing such a field at the opening was built first. It reset this program, which 0.5.0 serves correctly, and would reset any whose `channelActive` gives a loaded object to a helper.

**Test.** The rule `aliases` in `tests/java/test_netty_stored.py`, seen to fail without the fix, and `restart_still_rewrites_a_setting.py`.

**Cost.** A helper of an ordinary class in a transient field, which a constructor has given a kept object, has the new object after a restart and not the stored one. That is as in 0.5.0, whose manual requires such a field to be `@Kept`.
