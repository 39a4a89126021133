# BG3. A close that is tried again after the hold time and a restart calls a finished session lost

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**How it shows.** Ten terminals paid, read their approvals and closed in order, under a release whose `on_close` threw. It had been given `finished`. A mended release that started after the hold time was given `gone` for all ten, in 3 of 3 runs. A program that reverses the last payment of a session which did not finish then reverses good payments. Within the hold time the reason stays `finished`. A closed step that is rolled back shows the same, also at 5c613f5. Handlers meet it since the fix of [KB3](KB3-a-close-that-throws-is-lost.md). `server.hpp` promises "`Errc::finished`, or why it was reset".

**Cause.** By reading: the store does not have the reason. A successor takes it from the version record, which goes when the hold time is over, while the session now stays for as long as its close fails.

**Fix.** The session stores that it has ended in order.

**What is left.** The reason for a reset can still turn into `gone`, which is no less a reset.

**Test.** `Closes.KeepTheirReasonAfterTheWireHasForgottenIt` in `tests/engine/endings_test.cpp`.
