# BT8. One unrelated download makes a paced recovery four times as long

Status: fixed

**Found by** an independent test of the pacer's slow start, by a model that had not written it.

**How it showed.** 900 terminals shared a link of 20 Mbit/s with one plain download, which kept 200 ms of queue. After a crash half of them waited about 10 s for their second reply, against 2.4 s before the fix of [BL5](BL5-end-of-pacing-loses-terminals.md).

**Cause.** The limit on reopenings in flight starts at a quarter of the rate's worth, and grows only while the queue is short. Another flow's queue never was.

**Fix.** A queue that was there before the first reopening, and still has not drained a round trip later, is not of their making. The limit then follows the rate. The median was 2.4 and 2.5 s, and BL5's script lost nobody in four runs beside those.

**Failed attempts,** all in the pacer's model. Letting the limit grow faster behind a standing queue overshot, and made the rate swing on a longer route. So did dropping the limit altogether. Asking the law whether the queue had drained never worked, because it takes a steady queue for the route's from time to time.

**Limit.** Other traffic that begins only after the reopenings have still stops the limit's growth.

**Tests.** `Pacer.NorAreTheyHeldBackByAQueueThatWasThereBeforeThem`, in which the reopenings took up to 8.7 s and now take 3.9 s. [`core/download_stalls_reopenings.py`](../../tests/finds/core/download_stalls_reopenings.py) is the finder's script.
