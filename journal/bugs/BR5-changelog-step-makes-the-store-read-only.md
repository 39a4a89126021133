# BR5. The changelog's edit of the unit keeps the gateway from starting

Status: fixed

**Found by** an independent test of the operator's tools and procedures before 0.6.0, by a model that had not written them.

**How it shows.** The operator has the unit of 0.5.0, and does as the changelog offers: "take `StateDirectory=` and `RequiresMountsFor=` out of yours". The gateway later crashes or is restarted.
Every start failed with "open lease: Read-only file system", and 20 of 20 terminals were reset, in 2 of 2 runs under systemd 252.
If the new unit is copied instead, all 20 are answered.

**Cause.** That unit has `ProtectSystem=strict`, and `StateDirectory=` was what made the two folders writable. The new units add `ReadWritePaths=/var/lib` and an `ExecStartPre=`, which neither the changelog nor `docs/installing.md` mentions.

**Fix.** The changelog's step and the manual name both lines.

**Test.** There is none for the text. The finder's script makes the old edit, so it would still fail. `tests/qemu/test_systemd.py` runs the shipped units, which have those lines.

**Cost.** None.
