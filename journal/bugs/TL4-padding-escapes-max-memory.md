# TL4. Padded records escaped `max_memory`, and did not shut the window

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** Two clients that padded to 16 KiB and read no replies grew a worker to over 600 MiB.

**Cause.** The window and the count of memory followed clear text alone.

**Fix.** The window shuts while a session's records far outweigh their data, and they count as in [TL2](TL2-empty-records-fill-a-worker.md).

**Test.** `test_padding_counts_as_memory` in `tests/tls/test_floods.py` failed before. So did the next test.

**Cost.** That of TL2.
