# KB37. A drain never closes a terminal with frequent unanswered heartbeats

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A drain never closes a terminal that sends frequent unanswered heartbeats, and short stalls of Stream programs can go unreported.

**Cause.** The drain takes input with no later output for a request that is still open.

**Fix.** Copies of one short message that does nothing but set a timer start the drain's wait only once. Any other message is still waited for, as [KB6](KB6-drain-guesses-the-end.md) describes.

**What was rejected.** Ignoring every message that has no durable effect would also ignore a request that the handler passes to another thread.

**What is left.** Heartbeats that differ from each other or change the session's state cannot be told from requests, so their terminal stays. Programs on Streams are as before, and so is the report of their stalls.

**Test.** `Requests.HeartbeatsAreWaitedForOnceAndHideNoRequest` in `tests/engine/requests_test.cpp`.
