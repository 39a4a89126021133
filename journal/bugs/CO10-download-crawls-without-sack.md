# CO10. A download crawls after its slow start has overrun a queue

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** Without SACK, which is the default, a download that overruns a queue can take twenty times as long.
With no fault, 5 MB over 20 Mbit/s and 100 ms took 51 s with Reno, against 2.5 s with `sack = true`.

**Cause.** By reading, our socket repairs one lost segment in each round trip, and 495 were lost. The rules for long holes cover only input.

**To try.** After a few partial ACKs, lead our socket to one time-out.

**What is unsound.** That must wait for CO1's cure, since such a time-out is what CO1 needs. Turning SACK on loses uploaders instead.

**Test.** [`core/download_crawls_after_a_full_queue.py`](../../tests/finds/core/download_crawls_after_a_full_queue.py) shows it, and is expected to fail.
