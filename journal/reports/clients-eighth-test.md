# An independent test of the clients and connectors after their last cures

This test was made by a model that had not written them. It read the cures of BU1 to BU4, the treatment of Streams that keep ending their program, and the passing of a deaf peer. It then ran Python and Netty programs of its own under the real daemon at ef6499bb, and compared them with release 0.5.0. The machine was busy. Streams were driven only from Python, which calls the same C++ library. No cause was traced in a debugger.

## Finds

| Find | What happens | Runs that showed it | Control | 0.5.0 |
| --- | --- | --- | --- | --- |
| BY1 | A message whose COMMIT fails keeps a Stream program in a crash loop, if its row is saved in between. | 6 of 8 after two minutes with heartbeats, and 3 of 3 with an echo test | Passed 3 times | Has it |
| BY2 | Under the manual's loop, a deaf terminal still shuts its address out. | 2 of 2 | Passed once | Passes |
| BY3 | A payment that a deaf terminal's TCP still has is passed, and lacks `overtaken()`. | 2 of 2 | Passed once | Has no marks |
| BY4 | A captured kept record is the replay's, so the wrong shift is closed. | 2 of 2 | Passed once | Has it |
| BY5 | A restart closes signed-on terminals whose time-out captured an object that is no longer kept. | 2 of 2 | Passed twice | Has it |
| BY6 | A capture that cannot be restored is not refused in a handler that a message adds. | 2 of 2 | Passed once | Has it |
| BY7 | A capture in an array of over 1,024, or in a shared map, is empty after a restart. | 2 of 2 for each | Passed 3 times | Has the first; the second was not run |
| BY8 | A listener gets the wrong stored object if `channelActive` takes the next of several. | 2 of 2 | Passed once | Has it |
| BY9 | A restart still rewrites the program's settings, if they are of its own class. | 2 of 2 | Passed once | Passes |
| BY10 | With a `Framing` for each Stream or call, a bad release resets all stored sessions after a minute. | 3 of 3 | Passed once | Resets them too |

BY1 and BY2 need only the manual's loop, and matter most. The manuals can be read to forbid the program of BY9 and the shared map of BY7, and the header can be read to allow BY3. BY4 to BY9 all come from matching a replay's objects with stored ones, so a narrower promise in the manual may serve better than six cures.

## What held

- The scripts of BU1 to BU4, BM8, BQ1, BQ3, BQ4, BQ5, BQ9 and BQ10 passed, once each.
- `survey_load.py` is a switch on Streams, with TLS 1.2 and 1.3 terminals, a TLS upstream, messages of up to 40 kB, and a roll-back of every tenth transaction. In six runs, its checker found each of 108,018 payments answered, posted and forwarded exactly once. The runs had kills, freezes, table losses, restarts of the daemon, 2% loss, outages of 20 to 70 s, and up to three messages that ended the process in a handler. No sound session was reset. After an outage, the longest wait was 12 s more than the outage.
- One of those runs lasted 17 minutes. Its two bad terminals were reset, and no others.
- `survey_netty_load.py` has kept totals, a numbering encoder and captured batches. In two runs, one with rehearsal, all 15,354 lines reached the upstream once and with no gap, through 31 kills, 10 stops and 7 restarts of the daemon.
- `survey_deaf.py` passed a deaf terminal whose payment had reached the host, in 15 runs. The wait ended after 24 to 30 s with both marks. That held through a half-close, a reset, a kill or a table loss before or after the passing, and without the daemon. In one more run the payment was simply handled first. The output of another was lost, and it was repeated. Three further runs led to BY2 and BY3.
- In `survey_captures.py`, captures through a view, a linked queue, a future, a promise and a listener that is also a handler were restored. So were two in a handler that a message had added. Its other results led to BY5, BY6 and BY7.

## Runs that gave no verdict

Two runs of the first script of BY1 ended early, because the bad terminal was reset and the script did not yet allow for that. One was on 0.5.0, and the other was the run of 16 minutes. The account has both. The scripts pass flake8 at 100 columns, but for imports that follow the module path. 

## Leads that were not tried

- The PostgreSQL example may have BY1, if a COMMIT that keeps failing ends its process.
- A loop that gathers the messages of all Streams before it handles any would charge each death to the last Stream that it looked at.
- A convicted Stream that is paused for 2 s counts as having passed its try.
- The mark of BY3 may be missing in the server layer too, after `order_limit`.
- Certificates, revocation and handshakes under faults were not tested, and nor was BQ2's own script.
