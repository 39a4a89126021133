# RG1. A reply of 20 kB crawls in a paced recovery

Status: open

**Found by** an independent test of the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** In a paced recovery on a long path, a reply of 20 kB takes several times as long as at 0.4.0.
Beside 150 card terminals at 300 ms, such replies took up to 2.6 s, where 1.9 s is allowed and 0.4.0 took 0.5 s. So R4 is not cured below 64 KiB.

**Cause.** The sockets leave the queue with a congestion window of two segments. Linux takes each refusal of `defers_output` for congestion. In a capture, the first flight has five segments, and each later one two.

**An attempt** [released a whole first reply in one turn](../experiments/long-reply-in-one-turn/README.md). It cut the late replies from about 20 to 2, at an unmeasured cost on narrow links, and was left out.

**To try.** Hold the socket back with a zero window instead of a refusal, which would leave its congestion window alone.

**Test.** [`again/paced_long_reply_crawls.py`](../../tests/finds/again/paced_long_reply_crawls.py) shows it, and is expected to fail.
