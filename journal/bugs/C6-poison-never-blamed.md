# C6. A message that ended a stream's process was never blamed

Status: partly fixed

An independent test of streams found it, by a model that had not written them.
After 30 restarts the guilty session was still open, and no other was served. Suspicion ended at `snapshot()`, so a message that made the
COMMIT fail escaped it. In C and Python, asking for any flag also ended it.

Suspicion now lasts until the confirmation, if the snapshot consumed input and no other is outstanding. A save also fails when the database
does, so twelve such deaths only set the stream aside, and the process lives. It has a last try once another stream has saved something, or
after a minute. Python asks for one flag at a time, by the new `holdfast_stream_flags_of()`. `tests/python/test_blame.py` shows both.

A message that fails a transaction of several streams is still not blamed. The batch forms again after each restart, so striking all of them
would reset the innocent too. The manual tells such a program to save its streams one at a time after a failure, which the PostgreSQL example
does not do. A C program must change to the new call, since the old one has to keep ending the suspicion of a stream with half a message.
