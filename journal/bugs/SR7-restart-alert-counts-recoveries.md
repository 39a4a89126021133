# SR7. `HoldfastRestartingOften` counts recoveries, not restarts

Status: open

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** `HoldfastRestartingOften` misses a crash loop while one terminal is unreachable, and fires for one hand-over of many workers.
Ten deaths counted as no recovery, and one hand-over of 16 workers as 15.

**Cause.** By reading, the metric counts the times that the number of held sessions returns to zero.

**To try.** Export the starts of the most restarted store, and alert on that.

**Test.** [`sources/absent_terminal_hides_a_crash_loop.py`](../../tests/finds/sources/absent_terminal_hides_a_crash_loop.py) and [`sources/one_hand_over_raises_restarting_often.py`](../../tests/finds/sources/one_hand_over_raises_restarting_often.py) show it, and are expected to fail.
