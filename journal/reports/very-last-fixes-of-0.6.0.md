# A test of the last fixes before 0.6.0

A model that had not written them tested 7624bbd6, 8b4532e2, 476d6d0d, d32931f1 and b84e36d1 at f57bb7fe, beside ef6499bb. The test was short, and the machine was busy. Each result below is from one run of each build, unless an account says more.

## Finds

- CD1 and CD2 are regressions of the one line that makes unprotected connections wait for their turn.
- CD3 is a regression of the fix of CB2, though ef6499bb fails it too.
- CD4 is an older gap in `gateway-switch`.

## What held

- New unprotected connections were served at once after a detach, a table loss, a resize, a dead or frozen daemon, and a new daemon after a detach. A table loss with no daemon could not be staged.
- Dead terminals still timed out after a table loss or a resize. After a freeze with a table loss that took 4 s longer than before, which is the stated cost. Live ones survived a freeze with a table loss and a daemon's restart, where ef6499bb reset them.
- Five forms of a steady feed had timely rows with no marks. With 2% loss, ef6499bb ran none of its 12 rows in time, and the new build ran all. After a burst of full segments, both builds marked all 12 rows.
- Eight forms of a peer that is cut off for 7 s after a crash gave much the same delays and marks in both builds. In the four with an idle peer, a row was just over 5 s late.
- A gateway that was killed while it dialled got its links, with one worker or three. If three workers were frozen first, two links were reset in both builds, which is the rest of BX7.
- The scripts of BZ8, CC1, CC2, CC3, CC4 and BY4 passed in the new build. The Netty changes had no new test.

## Leads

- After an idle terminal was cut off for 7 s in a crash, its address's new connections were still marked some 14 s after the path was mended, in both builds. Rows were not. That was not traced.
- By reading, an old payment that is read together with later input again has a low age, since 8b4532e2 dates only reads that end within the repeated input.
- The fix of CB3 was only read. Nothing tested a lost ACK while our SEQ is ahead, or CD1 under a `canary`.
- The linter was not at hand, so the scripts were checked only for the length of their lines.
