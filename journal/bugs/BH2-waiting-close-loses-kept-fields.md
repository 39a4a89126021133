# BH2. A closed step that waited for another channel let a timer lose a kept sum

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** `channelInactive` needed the turn of an upstream that was in a slow step. A timer settled a kept sum meanwhile, and that sum was then lost in a race, or settled twice after a kill. No release had this.

**Cause.** A channel's state counted as over as soon as its closed step began, although that step might first wait for another channel.

**Fix.** It is over only once the step's own work starts.

**Test.** `test_a_step_is_undone_in_a_channel_whose_closed_step_waits_for_another` in `tests/java/test_netty_strains.py`.

**Cost.** None.
