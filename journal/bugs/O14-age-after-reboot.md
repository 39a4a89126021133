# O14. After a reboot, a waiting message had `age()` 0

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written the code.

**How it showed.** It had waited 11 s, so a switch that refuses old requests forwarded it.

**Cause.** Its row had only the last boot's monotonic time.

**Fix.** A new section has the boot and the time of day too, as a row's due time always had. `Moment` now does that for both. The
head of the row's value could not grow without 0.3.0 misreading it.

**Tests.** `tests/steps/test_ages.py`: `test_a_reboot_keeps_a_messages_age_and_starts_its_deliveries_again`, which also checks an
upper bound.

**Cost.** That of [E8](E8-wrong-age.md).
