# FR10. Under a CPU quota, a sound Python worker was killed as hung

Status: fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it showed.** With `CPUQuota=10%` and a busy second thread, five workers were killed in 20 s.

**Cause.** The callback slept on the interpreter's lock while its holder was throttled, and all of that sleep counted.

**Fix.** While another thread of the process is runnable, a sleeping callback is charged only the processor time that the whole process gets.

**What lost.** The control group's count of throttled time would not cover a crowded host.

**Tests.** `StallTest.ACallbackBehindAnotherThreadIsChargedOnlyWhatTheProcessGot`.

**Cost.** A real hang beside a starved thread is found later. A watcher reads each thread's state once a loop has been silent for a quarter of its limit.
