# FR5. An OOM kill of one worker restarts the whole gateway

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** A message that exhausts `MemoryMax=` restarts all workers repeatedly, and its sender is reset with no pause for a rollback.
All four workers restarted 16 times in 17 s, and other terminals waited up to 5.9 s.

**Cause.** The units leave `OOMPolicy=` at `stop`. By reading, each new supervisor then passes for an operator's restart, as in EN17.

**To try.** Set `OOMPolicy=continue`, which passed the script, and cure EN7.

**Test.** [`field/oom_kill_skips_setting_aside.py`](../../tests/finds/field/oom_kill_skips_setting_aside.py) shows it, and is expected to fail.
