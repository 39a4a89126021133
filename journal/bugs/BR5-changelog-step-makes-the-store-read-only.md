# BR5. The changelog's edit of the unit keeps the gateway from starting

Status: fixed

**Found by** an independent test of the operator's tools and procedures before 0.6.0, by a model that had not written them.

**How it shows.** The operator has the unit of 0.5.0, and does as the changelog offers: "take `StateDirectory=` and `RequiresMountsFor=` out of yours". The gateway later crashes or is restarted.
Every start failed with "open lease: Read-only file system", and 20 of 20 terminals were reset, in 2 of 2 runs under systemd 252.
If the new unit is copied instead, all 20 are answered.

**Cause.** That unit has `ProtectSystem=strict`, and `StateDirectory=` was what made the two folders writable. The new units add `ReadWritePaths=/var/lib` and an `ExecStartPre=`, which neither the changelog nor `docs/installing.md` mentions.

**Fix.** The changelog's step and the manual name both lines.

**Test.** `test_advice_to_drop_the_state_directory_names_what_replaces_it` in `tests/install/test_units.py` reads both texts.
[`field/edited_unit_cannot_write.py`](../../tests/finds/field/edited_unit_cannot_write.py) edits the unit of 0.5.0 under systemd. With the changelog's edit all 20 terminals were answered after a crash, and with the former one all were reset (one run each).

**Cost.** None.
