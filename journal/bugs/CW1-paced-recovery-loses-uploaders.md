# CW1. A paced recovery loses uploaders on a lossy link

Status: partly fixed

**Found by** an independent search for the causes of bugs in the pacer, by a model that had not written it.

**How it shows.** On a lossy link, uploading terminals with few retries can give up in the recovery from one crash.
At 2% loss, 1 to 11 of 150 terminals with `tcp_retries2=5` gave up after an outage of 14 s.

**Cause.** `end_request` shuts a reopened window from a SEQ that the peer ignores, and `can_spare_answer` then leaves its retry unanswered. Linux still counts from the outage's first retransmission.

**What is unsound.** Without any pacing, `wan.toml` took 22.8 s to resume and lost two sessions.

**Fix.** `end_request` and `can_spare_answer` are gone. Pacing never shuts an open window and never withholds an answer.

**Left.** The simulation now has Linux's clock for giving up, and shows what remains, with or without pacing. If the path lost a part of what the peer sent in the outage, the first ACK does not end its recovery, and so does not restart that clock. Two lost tries in a row then end the connection, where a fresh allowance has five. A stopped plain server would have acknowledged the whole flight during the outage.

**A failed attempt** [shut the window again](../experiments/borrowed-time/README.md) while such a hole stood still. It saved up to half of those peers, and hung another. The finder's script lost none of 150 in one run without it.

**Tests.** `Queue.TheReplyToSuchARequestLeavesTheWindowOpen`, and `Queue.AnyPeerMayHaveLostEveryAnswerAndGetsThemAll`. `simulation.paced_uploader_goes_by_the_clock` requires that such a peer gives up only if the path hindered its last try, but it passed before the fix too. [`core/paced_recovery_loses_uploaders.py`](../../tests/finds/core/paced_recovery_loses_uploaders.py) is the finder's script.

**Cost.** A session that has had room for its first request can send up to 14,600 bytes of backlog before its turn. First replies come later on a full link. In `wan.toml` at 4% of its size, on four busy cores, resume p99.9 after outages of 4 and 20 s was 1.1 to 1.3 s and 2.1 to 2.4 s in two runs, against 0.7 and 1.0 s in one run of 0.5.0. No session was lost. Those runs had all the other changes since 0.5.0 too.
A capture at a quarter of its size shows why. While first replies waited, about 620 left in 0.1 s, against 830 with 0.5.0. The rest of the link went to the 500 sessions with split requests, for their backlogs and the repeats of their windows, and not to the answers to retries.
Those repeats now wait for credit, and the ACKs of those sessions' replies are counted again ([BP15](BP15-redials-slow-the-recovery.md)).
