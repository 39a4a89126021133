# CD3. A drain cuts off a second answer if `on_input` sends the first in two parts

Status: open

**Found by** an independent test of the last fixes before 0.6.0, by a model that had not written them.

**Kind and promise.** A lost answer in plain use, since a drain is to close sessions between messages. It is a regression of 8b4532e2, the fix of CB2, which opens BZ2 again for such a handler. It is none from ef6499bb, which has all of BZ2 and fails the control too.

**How it shows.** Twenty terminals each write two payments at once, and the host is drained. The issuer approves them after 1 s and 3 s, and the handler sends each approval as a header and a body.
All twenty got their FIN with no answer to the second payment (3 of 3 runs).

**Control.** If the handler joins the two parts, all are answered (1 run). Release 0.5.0 was not run.

**Cause.** `Requests::note_late_output()` now takes each further `send()` of one `on_input` as the answer to a further request. That is right only if an answer has as many parts as the request that was passed on.

**To undo.** Without the line in that function which lowers `further_.count` for `may_be_several`, the script passed (1 run). That line is the fix of CB2, so this is a trade between the two.

**Why the line stays.** Without it, every handler whose upstream answers two payments in one write makes a drain wait 27 s, and loses answers after 30 s of pipelining. The engine cannot tell two answers from two parts of one, and the lost answer is kept as a row.

**Script.** `drain_miscounts_an_answer_in_parts.py`.
