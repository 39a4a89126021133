# BF1. A payment whose callback threw is carried out at the next start, after its reversal

Status: fixed

**Found by** an independent test of the engine's endings, by a model that had not written them.

**How it shows.** While a database was down, ten payments' callbacks threw, and so did their `on_close`. The terminals saw resets, and their reversals on a new connection found nothing. After an orderly restart with the database back, all ten payments were charged, in 4 of 4 runs. None is if `on_close` does not throw. This breaks rule 3, and rule 2's "close last". It is a regression from the fix of [KB3](KB3-a-close-that-throws-is-lost.md): 5c613f5 charged none, in 2 of 2 runs.

**Cause.** By reading: `Engine::fail` now keeps a session whose close throws in the store, with its input, for as long as it takes. That its input must not be offered again is known only in memory, in `Slot::halt_`. So the next process offers the message once more, and only then the close. `abort()` does not have this, since it stores `discards_input`.

**Fix.** When a close throws, the session is saved with `discards_input`, so a successor shows its input only to `on_close`. `Endings.AMessageThatThrewDoesNotComeAgainWithACloseThatThrew` failed without that. It costs one more save of such a session at each try.

**Test.** `refused_payment_runs_after_its_reversal.py`.
