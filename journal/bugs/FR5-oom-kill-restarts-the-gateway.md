# FR5. An OOM kill of one worker restarts the whole gateway

Status: fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** A message that exhausts `MemoryMax=` restarts all workers repeatedly, and its sender is reset with no pause for a rollback.
All four workers restarted 16 times in 17 s, and other terminals waited up to 5.9 s.

**Cause.** The units leave `OOMPolicy=` at `stop`. By reading, each new supervisor then passes for an operator's restart, as in EN17.

**Fix.** The units set `OOMPolicy=continue`, and the cure of [EN7](EN7-blame-counts-deaths.md) gives the sender its 15 minutes.

**Tests.** `tests/install/test_units.py` checks the setting in both units. The finder's script, `field/oom_kill_skips_setting_aside.py` in `tests/finds/`, shows its effect and needs a guest.
