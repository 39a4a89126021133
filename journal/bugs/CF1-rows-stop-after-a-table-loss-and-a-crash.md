# CF1. A table loss and then a crash make due rows 15 s late

Status: open

**Found by** an independent test of the release under load and faults, by a model that had not written it.

**Kind and promise.** A long wait after several faults (P-order-3). The manual says that a row waits 5 s at most for a terminal. Earlier reports count such late deadlines as untraced, and the known issues do not have them. Nothing was lost, and no time-out overtook an answer.

**How it shows.** Four programs on steps serve 3,800 terminals. One is killed, the disk is full for 1.5 s, and the table is lost in that time. All four are killed 4 s later, and are back after 2 s. Some stores then run no row until over 6 s after the restart, although they handle requests.
In five runs of five, 61 to 108 rows were over 6 s late with no fault on. In the four that were measured, the worst time-out was 13.9 to 15.4 s late in all. One of those had no uploading terminal, so this is not BP12. The random load showed it with seed 88109.

**Control.** No row was reported with only the last kill (3 runs). Nor was any with a plain table loss before it (3 runs), although one of those had a time-out that was 11.5 s late in all.

**Earlier builds.** At ef6499bb, four of six such runs had 67 to 145 late rows, so this is no regression. Release 0.5.0 was not run.

**Cause.** It has not been traced. Rows stop at the table loss, and most have not begun again when the kill comes. The wait for the terminals' backlogs seems to begin anew after the restart.

**Script.** `rows_stop_after_a_table_loss_and_a_crash.py`.
