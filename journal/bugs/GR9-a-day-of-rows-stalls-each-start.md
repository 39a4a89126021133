# GR9. A day's outcomes stalled the example switch at each start

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** With a million outcomes, which is a day at 12 payments a second, each crash stalled terminals for 2.0 to 4.7 s (3 runs, on busy cores). With 10,000 it was 0.1 to 0.2 s, and without the sweep 1.2 to 1.8 s.

**Cause.** The first step after a start swept all rows, and `rows()` copied them under the queue's lock.

**Fix.** `rows()` takes a start and a limit, in every language and behind the front. Rows that a layer hides never make a page short, so a short page is the last. The example sweeps on a thread of its own, 500 rows in a step and every 10 ms.
The sweep now also reads a row again before it takes it, since a listed row may have been put anew.

Three crashes then stalled the last of 50 terminals for 0.61, 0.87 and 0.68 s (one run, at a load of 70 on 32 cores). What is left is the loading of the rows. One payment waited 0.72 s in steady service, which was not traced.

**Tests.** `test_old_outcomes_are_swept_page_by_page` in `tests/steps/test_switch.py`, and the pages in `tests/steps/plain.py`, `tests/java/Binding.java` and `tests/front/test_commands.py`. They check the pages and not the time.

**Cost.** A sweep of a million rows takes 20 s, in the background.
