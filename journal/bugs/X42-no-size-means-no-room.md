# X42. A file system that reports no size allows a backlog of only 1 MiB

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it shows.** The store was on a tmpfs with `size=0`, which has no limit, and the back end was away. Input waited after under 2 MB of records, and not after 1 GiB. With `size=1g`, and in release 0.3.0, all
10 MB were answered. Nothing is lost.

**Cause.** Since the fix of [V26](V26-records-fill-the-disk.md), `Loop::backlog_limit` goes by `f_bavail`, which is zero there. By reading, the same holds for root on a disk of which only the reserved blocks are free.

**Fix.** A file system that reports no blocks at all sets no limit. Blocks that are reserved for root still count as taken.

**Test.** `test_records_can_wait_on_a_file_system_without_a_size` in `tests/known/test_server_fixes.py`, which failed without the fix.
