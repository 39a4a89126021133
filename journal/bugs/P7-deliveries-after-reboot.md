# P7. `deliveries()` went on counting across a reboot

Status: fixed

**Found by** an independent test of power cuts and reboots, by a model that had not written the code.

**How it showed.** It was 11 for the first delivery after a reboot. Deaths and arrival times were inherited too.

**Cause.** The `deliveries` file is never synced, but usually reaches the disk, and named no boot.

**Fix.** Its first slot names the boot, and the notes are cleared if that differs. A file from 0.3.0 names none and is kept.

**Tests.** `tests/steps/test_ages.py`: `test_a_reboot_keeps_a_messages_age_and_starts_its_deliveries_again`.

**Cost.** None.
