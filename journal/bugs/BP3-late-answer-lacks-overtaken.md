# BP3. An answer that a marked row has passed in a terminal's buffer lacks `overtaken()`

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** A missing mark, after one stall. The manual says of a wait that ends unfinished: "That input has `overtaken()`".

**How it showed.** The set-up is that of BP1, with a freeze of 13 s. The time-out waits 5 s and runs with `may_overtake`. The answer comes 3 s later, with `overtaken()` false (2 of 2 runs, and one more over 1 Mbit/s).

**Control.** If the issuer is an upstream, the answer comes first.

**Cause.** Only an upstream's input was dated back to its backlog when it was compared with the last marked deadline.

**Fix.** A terminal's is too, for as long as the roll call or its own timer has found it behind.

**Test.** `SlowIssuers.ARowThatGivesOneUpAfterACrashIsMarkedAndSoIsTheAnswer`. The finder's script is `late_answer_lacks_its_mark.py`.
