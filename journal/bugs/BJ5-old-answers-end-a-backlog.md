# BJ5. Late answers to earlier probes end a backlog, and time-outs overtake the rest

Status: fixed

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** This is EN15's case, with an issuer that uses BBR on a narrow link with a deep queue, and no loss. After a crash, 800 to 843 of 2,000 payments that it had approved in time were declined (600 kbit/s, MSS 536). With a full MSS it was 2,417 of 6,000 at 1 Mbit/s, and 483 of 2,000 after a freeze at 300 kbit/s. None was declined with CUBIC, or in the first two cases without the fault. Release 0.5.0 declined 1,394 of the 2,000.

**Cause.** A capture shows that the issuer stopped for a second with its flight in the link's queue, and answered three probes meanwhile. Those empty segments arrive behind the flight, so they lie at our latest ACK. Their echoes show that the issuer had not yet had that ACK, and so `was_told` is false.
But `weigh_silence()` takes any empty segment for an answer once `asks` is above zero, and two of those end the backlog. The journal says that this rule is wrong only if the path has lost every copy of our ACK. It is also wrong whenever the answers are older than that ACK.

**Script.** `old_answers_end_a_backlog.py`.

**Fix.** The engine's simulation had found the same. Without an echo that shows our ACK, an answer counts only a second after the last probe from before that ACK. The script then declined none of 2,000.

**Test.** `Backlogs.AnswersToProbesFromBeforeTheLatestAckShowNothing` and `engine.senders`.

**Cost.** A peer without timestamps can be waited for a second longer. An answer that takes over a second can still mislead.
