# AC2. A frozen file system is explained as a frozen worker

Status: partly fixed

**Found by** [an independent test](../reports/rollouts-packages-and-links.md), by a model that had not written that code.

**How it shows.** The store's file system was frozen for 6 s, as for a snapshot. `holdfast why` gave the stall's time and length, but its kind was `frozen` and not `slow_sync`. No worker was killed.

**Cause.** The loop itself blocks in a write, and so stops reporting.

**Fix.** The event's text now names a write among the causes. It still cannot say which it was.

**Test.** [`field/frozen_disk_is_called_a_frozen_worker.py`](../../tests/finds/field/frozen_disk_is_called_a_frozen_worker.py) shows it, and is expected to fail. The gate has none, since a test that is killed while its file system is frozen cannot clean up.
