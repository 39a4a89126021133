# SR7. `HoldfastRestartingOften` counts recoveries, not restarts

Status: fixed

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** `HoldfastRestartingOften` misses a crash loop while one terminal is unreachable, and fires for one hand-over of many workers.
Ten deaths counted as no recovery, and one hand-over of 16 workers as 15.

**Cause.** By reading, the metric counts the times that the number of held sessions returns to zero.

**Fix.** The alert uses `holdfast_restarts_total`. That grows when a store starts which has already started since it last grew, so one hand-over of all the stores counts once.

**What was rejected.** The count of the most restarted store would hide another store's loop until that had caught up.

**Test.** `test_a_hand_over_of_all_stores_is_one_restart` in `tests/daemon/test_metrics.py`.
