# V31. A stray session in a 0.3.0 store bars an upgrade by standby

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it shows.** Release 0.3.0 was once started for another service, and keeps that session's ticket for good. This release's standby then says that it could not resume it, and exits. Nothing is lost, and a restart works.

**Cause.** A standby excuses such a ticket only by a note that 0.3.0 never writes ([V4](V4-foreign-session-bars-standby.md)).

**Options that lost.** Letting the majority of the tickets decide is a guess, and a wrong one hands the store to the wrong service.

**To try.** Have the daemon tell an observer whether that store has a live owner in its own service.

**Since [stores are admitted or refused](../admission.md).** The verdict is on the store, and not on each ticket. The majority does decide now, but only for a store that no
mark ties to this service and that an earlier release wrote. The test is `test_a_stray_session_bars_no_upgrade_by_standby` in `tests/releases/test_from_0_3_0.py`.
