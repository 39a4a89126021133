# S4. One poison message crashed the worker for ever if `on_resume` sent anything

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written the code.

**How it showed.** There were over 120 crashes in 35 s, and no other terminal was served.

**Cause.** Strikes started again whenever the session had made progress, and output counted as progress.

**Fix.** Strikes belong to one callback of a session. Those of `on_input` last while the stored input begins at the same place.
Those of any other callback last until it returns.

**Wrong turns.** Counting only consumed input as progress would convict a long download that twelve unrelated kills happen to hit
in `on_drain`, and would never convict a timer whose peer sends heartbeats.

**Tests.** `tests/server/test_blame.py`: `test_a_session_that_crashes_the_worker_is_found_although_each_life_greets_it`, for input
and for a timer.

**Cost.** None.
