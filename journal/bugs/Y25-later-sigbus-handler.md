# Y25. A truncated file of version records still kills a program that blocks SIGBUS or handles it later

Status: open

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A program on streams that blocked all signals died when the file was cut short. So did one that called `faulthandler.enable()`
after it had opened its `Owner`.

**Cause.** This is what is left of [K28](K28-truncated-records-sigbus.md), whose account says why the library cannot prevent it.

**Test.** `test_a_program_survives_if_it_installs_its_handler_after_its_owner` in `tests/server/test_truncated_records.py` is expected to fail.
