# The last fixes of the server layer and the store

This is an independent test, by a model that had not written the code. It lasted about ten minutes. I read the changes since 6fc8108, and tried the likeliest faults on the
real daemon and library, as separate processes in network namespaces. Where a case failed I repeated it, and ran it without its trigger.

## Finds

- **X40.** A store that is moved out of its directory, to be served by a second gateway, is refused, because the first gateway has made an empty store with the same id. Its sessions are not served. 6fc8108 and 0.3.0 serve them.
- **X41.** If the route to a terminal comes 2 s after a restart, an idle timer closes the session although its request from the outage is waiting. V22 names this as its cost. 6fc8108 and 0.3.0 answer the request.
- **X42.** On a file system that reports no size, input waits after about 1 MiB of records. 6fc8108 and 0.3.0 go on.
- **X43.** V26 still shows. With 100 terminals that stream records while the back end is away, the disk fills and stays full. It did so in seven of nine runs, on disks of 60 to 300 MiB.

## What held, in one run for each variant

- A reader of records that returns once and then crashes is paused, and 899 other terminals are served.
- Due rows of up to 900 kB and a timer were set around freezes of the worker. Each row came once and whole after a crash, a hand-over and a rollback to 0.3.0.
- After a change to `plain`, a handler had no upstream for one hold time, and restarts did not prolong that. A plain server's first start needs no daemon.
- An empty left-over store was deleted, and the workers were raised again by standby, crash and takeover, with no session lost. The log calls the new store an old copy, which may mislead.
- Up to 100 terminals that wait for each answer did not wedge a small disk.

## Leads that I had no time for

- An upstream may add an eighth of `max_record_backlog`, which is 128 MiB, although only 64 MiB are kept free.
- A reader that exits whenever its back end is down is paused for a minute after twelve deaths, even if the back end is back.
- I only read the changes for V23, V24, V28, V29, Q28, X8, X21 to X23 and K10.
