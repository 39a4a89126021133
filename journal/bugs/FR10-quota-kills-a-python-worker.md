# FR10. Under a CPU quota, a sound Python worker is killed as hung

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** Under a tight CPU quota, a sound Python worker with a busy second thread is killed as hung again and again.
With `CPUQuota=10%`, five workers were killed in 20 s.

**Cause.** By reading, the callback sleeps on the interpreter's lock while its holder is throttled, and `Stall::share` counts all of that sleep.

**To try.** Leave out the time for which the group was throttled, or in which any of the process's threads was waiting for a processor.

**Test.** [`field/quota_kills_python_worker.py`](../../tests/finds/field/quota_kills_python_worker.py) shows it, and is expected to fail.
