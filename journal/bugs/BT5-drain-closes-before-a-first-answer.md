# BT5. A drain closes a terminal just before its first answer

Status: fixed

**Found by** an independent test of the latest changes to the engine, the order of events and the pacer, by a model that had not written them.

**Kind and promise.** A payment is carried out and its answer is not sent, in plain use. It is a remainder of KB6, and 253af765 does the same. The manual now says that a drain "waits until each message has had an answer, or the last has waited 30 s". Only the journal says that a session with no output waits once.

**How it shows.** Five terminals each send a greeting that needs no answer. After 31 s each sends its first payment, which a due row answers 3 s later. A drain that began half a second after the payments closed all five at once (3 of 3 runs at c4a47038, one of them with one terminal).

**Control.** Without the greeting, all five were approved before the FIN.

**Cause.** `Requests::note()` renews `open_until_` only if the session has had output. It does so even for a message that `is_passed_on` to a due row or to another session.

**Fix.** Each of the first 16 messages of a session with no output starts the wait anew.

**What was rejected.** Renewing it for every message that is passed on would never close a one-way stream that is forwarded.

**Test.** `Requests.AFirstAnswerIsWaitedForButNotThatOfAnEndlessStream` in `tests/engine/requests_test.cpp` failed before.

**Script.** `drain_closes_before_a_first_answer.py`.
