# CB1. A drain never closes a terminal that is answered at once, if its handler also passes something on

Status: fixed

**Found by** an independent test of the fixes to the engine after ef6499bb, by a model that had not written them.

**Kind and promise.** A drain that fails in plain use, with no fault. It is a regression, which came with the fix of BZ2 (1026ea37) and reached programs with a framing in 895d8945.
Their accounts give the cost as a wait in "the first 30 s of such traffic". KB6 admits an endless wait only for a terminal that gets late answers, and this one gets none.

**How it shows.** A handler approves each payment at once, and puts a due row that would reverse it. A terminal pays every 2 s. With each payment it confirms the last approval, and that message has no answer.
`holdfast drain` closed 0 of 10 terminals and failed after 60 s, in 2 of 2 runs at ba1df36d. It did the same if the handler sends a copy of each payment to an upstream, from `on_input` (one run) or from `on_message` (2 runs).
So `holdfast drain && systemctl reboot` never reboots, and the operator has to reset the sessions. By reading, the form with a copy applies to steps too.

**Control.** With no due row and no copy, the drain took 1.2 s. At ef6499bb all three forms took under 2 s (one run each). Release 0.5.0 was not run.

**Cause.** `Requests::note_further()` sets `answers_late_`, which is never cleared. From then on `note_prompt_output()` no longer settles the count. Each confirmation adds to `open_` and starts another 30 s, and no late output ever takes one away.
Before, a transaction that had answered its own session returned before anything could set that flag.

**Script.** `drain_never_closes_a_confirming_terminal.py`. `HOW=copy` and `HOW=framed` have the other forms.

**Fix.** Such a message no longer makes the session one that is answered late. Only a late answer does.

**Test.** `Requests.WhatIsPassedOnBesideAPromptAnswerLeavesItTheAnswerToAll` in `tests/engine/requests_test.cpp` failed before.

**Cost.** The script's drain takes 26 s, since the first 30 s of such traffic are waited for.
