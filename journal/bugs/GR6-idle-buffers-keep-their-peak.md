# GR6. One byte of leftover input kept a session's largest buffer

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** 2,000 terminals each sent 400 kB once, and ended each message with a spare line feed. With `max_memory` at 32 MiB, 776 to 786 MiB stayed in use, on handlers and on steps (3 runs). Without the line feed it was 12 MiB.

**Cause.** `StreamWindow` freed its buffer only once it was empty, and the limit counts sizes and not capacities.

**Fix.** A window moves what is left to a new buffer once the old one is over eight times as large, and 512 bytes more. That covers input, output and the clear text of TLS, for Streams too.

**Rejected.** Counting capacities would reset sessions for memory that they do not need. The first trial allowed 16 times and 4 KiB, which is 240 MB of slack at 60,000 sessions. A factor of four would copy a third of every long reply once more, where eight copies a seventh.

**Test.** `tests/base/stream_window_test.cpp`.

**Cost.** That copy. A buffer that is more than an eighth full is still counted by its size.
