# MI9. A gateway and its standby kept to the leases on a dead disk

Status: fixed

**Found by** an independent test of the mirror, by a model that had not written it.

This file is also the account of MI7, MI10, MI13, MI16 and MI18, and of BB5, which a test of the clients found.

**How it showed.** Once the directory's disk had died, a waiting standby exited when it was needed (MI9), and a new one never replaced a frozen gateway (MI10).
On XFS the gateway itself exited (MI7), and a dry run failed (MI18). A clean stop left card data in the mirror (MI13). When the disk was mended, a standby was
refused (MI16). A program that changed its working directory lost its store's path for the same steps (BB5).

**Cause.** The mirror takes the directory's role if that disk has failed, but only two entry points made that choice, and only when they began.

**Fix.** Every entry point calls `led_by_working_copy`, which also follows a server that already leads from the mirror, and makes the paths absolute. A
supervisor whose disk fails stops its workers and begins again from the mirror, with no acceptance of loss.

**What lost.** A first version made a nameless file twice a second to probe the disk. That writes to an idle disk and blocks on a frozen one, so the supervisor
now probes only once a log fails to open.

**Later forms.** A single `Server` that stands by now changes roles when it gets the lease, or fails to. A dead XFS that refuses a mapped page no longer ends
the process first ([MI12](MI12-dead-xfs-mirror-raises-sigbus.md)).

**Tests.** `tests/server/test_failed_directory.py`, in which the directory becomes read-only. The suite has no XFS, so MI7 and MI18 were checked there only with
the finder's scripts.

**Cost.** The workers restart once when the directory's disk dies.
