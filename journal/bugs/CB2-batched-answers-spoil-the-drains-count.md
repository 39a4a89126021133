# CB2. Two answers in one call spoil the drain's count, so it first waits in vain and then cuts answers off

Status: fixed

**Found by** an independent test of the fixes to the engine after ef6499bb, by a model that had not written them.

**Kind and promise.** A lost answer and a long wait in plain use, with no fault. The manual says that a drain "waits until each message has had an answer, or the last has waited 30 s". The lost answer is a remainder of BZ2. The wait is a regression of its fix (1026ea37).

**How it shows.** The handler is that of BZ2. Each of 20 terminals writes two payments at once every 3 s, and the issuer approves both in one write.

- After 33 s of that the host is drained while a pair is out, whose approvals come after 1 s and 3 s. All 20 terminals got their FIN with no answer to the second payment, and the drain succeeded, in 3 of 3 runs. At ef6499bb they did too (one run).
- With `HOW=idle`, the drain comes 3 s after a single pair has been answered. Nothing is owed, but the terminals were closed only after 27 s, in 3 of 3 runs. At ef6499bb it took 0.4 s at most (2 runs).

**Control.** After only 6 s of the same traffic, all 20 get both answers (2 runs). Release 0.5.0 was not run.

**Cause.** One call of `on_input` now counts as several requests, but `note_late_output()` still counts one call as one answer. Each such pair therefore leaves one in `further_`, which never gets back to zero.
`Doubtful::add()` starts a wait only when the count is empty. So 30 s after the first pair the further requests hold nothing back, for as long as the terminal goes on pipelining.
By reading, a request that is forwarded as a header and a body leaves the same surplus. So does an answered message that is copied to an upstream, which would then undo the fix for interim replies (895d8945).

**Script.** `drain_cuts_a_pipelining_terminal.py`.

**Fix.** Each further send of one call of `on_input` to the same session answers one of its further requests.

**Test.** `Requests.OneCallOfAHandlerMayAnswerSeveral` in `tests/engine/requests_test.cpp` failed before.

**Cost.** If such a call sends one answer in two parts, that can be taken for the answers to two requests that came together, as it was before BZ2's fix.
