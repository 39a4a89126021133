# BY1. A message whose COMMIT fails keeps a Stream program in a crash loop, if its row is saved in between

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** A lasting outage of the whole gateway, from one bad message. The manual says that a message that keeps crashing the process "costs only its own session. That includes one whose transaction keeps failing" (P-stream-7).

**How it shows.** The program is the manual's loop on SQLite. One terminal's payment breaks a deferred constraint, and that terminal goes on sending a heartbeat each second. In 3 of 3 runs the program died over 400 times in 120 s, and was still dying 107 to 121 times in the last 30 s. Five sound terminals got 25 to 43 answers in that time, of about 750.

In a second form, the program sends its upstream an echo test at each start, and the COMMIT of that upstream's answer fails. No terminal was answered at all in 90 s and about 300 deaths or more (2 of 2 runs).

**Control.** Without the heartbeats there were 39 deaths, none in the last 30 s, and 735 or more answers (two runs). Without the echo test, the terminals were answered after twelve deaths and 3 s (one run).

**Release 0.5.0.** It has both forms (two runs and one). In a third run of the first form it reset the bad terminal after about a minute.

**Cause.** `Suspect::admit()` clears a mark of `kSetAside` or `kStaggered` if the predecessor saved the row, since that save may have been the one in question. But any save counts, even one that consumed nothing. A staggered Stream still reads while it is hidden, so a heartbeat makes it `changed()` and its row is saved. The next start then clears its mark, and the twelve deaths begin again. An echo test does the same to a Stream that would be set aside. `strikes_if_it_dies()` allows for such a save only when the death is in a handler.

**Script.** `heartbeats_keep_a_failing_payment_from_blame.py` and `failing_commit_never_sets_a_link_aside.py`.

**Fix.** Only a save that has landed without its confirmation clears the mark, since the predecessor has itself accounted for any that it confirmed. The record's version shows which it was.

**Test.** `test_a_save_that_consumes_nothing_does_not_clear_a_suspect` in `tests/python/test_blame.py` failed before. In one run each, the first script then had 26 deaths and none in its last 30 s, and the second had its answers after twelve.

**Cost.** None.
