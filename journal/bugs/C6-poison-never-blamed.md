# C6. A message that ended a stream's process was never blamed

Status: fixed

An independent test of streams found it, by a model that had not written them.
After 30 restarts the guilty session was still open, and no other was served. Suspicion ended at `snapshot()`, so a message that made the
COMMIT fail escaped it. In C and Python, asking for any flag also ended it.

Suspicion now lasts until the confirmation, if the snapshot consumed input and no other is outstanding. A save also fails when the database
does, so twelve such deaths only set the stream aside, and the process lives. It has a last try once another stream has saved something. Python asks for one flag at a time, by the new `holdfast_stream_flags_of()`. `tests/python/test_blame.py` shows both.

A message that failed a transaction of several streams was at first still not blamed. The batch forms again after each restart, so striking all
of them would have reset the innocent too. Now twelve such deaths break the batch up instead. Each of its streams is shown its input at a random
time within 0.5 s of its resume, and that span grows by 0.5 s with each further death in its own save. The innocent get through and lose their
strikes. After six more deaths a stream is set aside as above. [Y22](Y22-outage-blames-a-batch.md) and [Y23](Y23-rollback-resets-a-batch.md) were mistakes in this.

Letting the suspects take turns would be exact, and was rejected on paper. After a bad release, thousands of them would each wait for a transaction
of their own, and a program that looks at a stream's input and leaves it would hold up all the others.

`test_a_message_that_fails_a_batch_costs_only_its_session` failed without this. `test_a_failure_of_every_batch_costs_no_session` guards the other side.

The cost is 19 deaths before such a session is reset, and up to 3.5 s for a stream of that batch. The rule is one of chance: an innocent stream is
reset if it falls into the guilty one's batch seven times running. By calculation that is about one in 10^9 for batches of 50 ms, and one in 100 for
batches of a second. A C program must change to the new call, since the old one has to keep ending the suspicion of a stream with half a message.
